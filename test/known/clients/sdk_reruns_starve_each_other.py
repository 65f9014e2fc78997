# Known issue (Verdicts): On workers that offer far more CPU than they have, a burst of failing jobs can starve each other on every try,
# since the Python SDK runs them again all at once. They end as `Lost`, and not as failed.

"""256 jobs each compute for a moment and exit with 1, on four cores. --control has 4 jobs."""

import os

from rig import CONTROL, Cluster, verdict
from swarmbox import Client, Job, Lost

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
cluster = Cluster(replicas=1, workers=4, slots=64, gomaxprocs=4, worker_flags=("--cpu-millis", 1000000, "--memory-mib", 2048)).up()
program = "import time\nwhile time.process_time() < 0.06: pass\nraise SystemExit(1)"
with Client(cluster.api.url) as client, client.run() as run:
    run.submit([Job(["python3", "-c", program], memory_mib=24)] * (4 if CONTROL else 256))
    causes = [outcome.cause for outcome in run.results() if isinstance(outcome, Lost)]
verdict("starved" in causes, f"{causes.count('starved')} jobs were starved on every try")
