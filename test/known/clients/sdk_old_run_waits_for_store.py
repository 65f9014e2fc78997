"""A trainer resumes a run that is older than the retention, while the store is down, and submits a job with a new key.
Promise 9: "Creation keeps working while the result store is down". With --control the store stays up."""
from rig import *
from swarmbox import Client, Job

c = Cluster(env={"SWARMBOX_RETENTION": "2s"})
first = c.create(["true"], run="step")
need(soon(lambda: c.call("GET", f"/v1/sandboxes/{first}")[0] == 410, 20), "the first sandbox did not expire")
if not CONTROL:
    c.kill("collector")  # which, unlike a missing store, leaves no result in a cache
run = Client(c.url).run("step")
run.submit([Job(["sleep", "600"], key="new")])
background(run.flush)
started = soon(lambda: c.running("step"), 12)
verdict(not started, "the job has started" if started else "the job has not started after 12 s")
