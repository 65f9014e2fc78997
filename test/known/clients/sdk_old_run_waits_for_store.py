# Known issue (Stalls): While the store is down, the Python SDK starts no job with a key in a run that is resumed after its retention.

"""A trainer resumes a run that is older than the retention, while the store is down, and submits a
job with a new key.

Promise 9: "Creation keeps working while the result store is down". With --control the store stays
up.
"""

import os

from rig import CONTROL, Cluster, background, need, until, verdict

from swarmbox import Client, Job

os.environ["SWARMBOX_RETENTION"] = "2s"
cluster = Cluster(collectors=2, slots=32, gomaxprocs=4).up()
api = cluster.api
first = api.create(run="step", command=["true"])
expired = until(lambda: api.call("GET", f"/v1/sandboxes/{first}")[0] == 410, 20)
need(expired, "the first sandbox did not expire")
if not CONTROL:
    cluster.kill(*cluster.of("collector"))  # unlike a missing store, this leaves no cached result
run = Client(api.url).run("step")
run.submit([Job(["sleep", "600"], key="new")])
background(run.flush)
started = until(lambda: api.count_running("step"), 12)
verdict(not started, "the job has started" if started else "the job has not started after 12 s")
