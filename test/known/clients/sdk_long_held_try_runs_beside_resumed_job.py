# Known issue (Clients): If a dead trainer's create for a job's later try is held up for over a third of the retention, which is 5 minutes by
# default, a trainer that resumes can have the job in two sandboxes. It gets one outcome. A shorter delay can do that only if the worker that
# took the try's announcement died before publishing it.

"""A proxy holds a trainer's create for a job's second try, and the trainer dies. The try's
announcement and the job's first key expire. Another trainer resumes the job, and the create arrives.

Promise (sdk/python/README.md): no job runs twice. With --control the create never arrives.
"""

import os
import subprocess
import sys
import time

from rig import CONTROL, Cluster, need, sh, spawn, until, verdict
from rig.cluster import BINARY
from rig.proxy import Proxy

from swarmbox import Client, Job

RETENTION_S = 5
KEY_IS_FREE_S = 2 * RETENTION_S + 30  # docs/limits.md
TRAINER = f"""
import sys, swarmbox
run = swarmbox.Client(sys.argv[1]).run("step", key_retention_s={RETENTION_S})
run.submit([swarmbox.Job(["sleep", "600.25"], key="k")])
run.flush()
print(flush=True)
list(run.results())
"""

os.environ["SWARMBOX_RETENTION"] = f"{RETENTION_S}s"
cluster = Cluster(slots=32, gomaxprocs=4).up()
api, proxy = cluster.api, Proxy(cluster.scheduler)
trainer = spawn([sys.executable, "-c", TRAINER, proxy.url], stdout=subprocess.PIPE)
trainer.stdout.readline()
need(until(lambda: api.count_running("step"), 10), "the first try did not start")
time.sleep(RETENTION_S)  # so that the run is old enough for its tries to be announced
proxy.trap(b"600.25")
[first] = api.call("GET", "/v1/runs/step/sandboxes?state=running")[1]["sandboxes"]
sh(f"{BINARY} kill --url {api.url} {first['id']}")
proxy.wait_until_trapped()
trainer.kill()
time.sleep(KEY_IS_FREE_S)

run = Client(api.url).run("step", key_retention_s=RETENTION_S)
run.submit([Job(["sleep", "600.25"], key="k")])
run.flush()
need(until(lambda: api.count_running("step"), 10), "the resumed job did not start")
if not CONTROL:
    proxy.release()
twice = until(lambda: api.count_running("step") > 1, 3)
verdict(twice, f"the job is running in {'two sandboxes' if twice else 'one sandbox'}")
