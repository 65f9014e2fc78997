# Known issue (Stalls): While workers on a host make or remove thousands of cgroups, as many do when they start or stop together, its other workers' starts wait for the kernel's lock. Under cgroup v1, those whose init has stayed do not.
# With 144 workers on one host, accepted sandboxes started up to 18 s late or were `lost`, and creates were refused, with most cores idle. Workers now take turns at that work, which has not been shown to be enough. Start and stop a host's workers a few at a time.

# Runs only by name, because it slows the whole host.
"""Eight workers of 500 slots are replaced by new ones, while a neighbour runs one sandbox at a time.

Promise 4: nothing is silently queued. Each must be accepted, and have exited within 2 s.
--control gives them 5 slots.
"""

import shutil
import time

from rig import CONTROL, Cluster, until, verdict

SLOTS = 5 if CONTROL else 500

cluster = Cluster(replicas=1, workers=3, worker_flags=("--memory-mib", 1024))
cluster.slots = SLOTS
cluster.worker_flags = ("--memory-mib", 256, "--spare-slots", SLOTS, "--spare-wait", "60s")
cluster.up()  # so that the first three are the witnesses
crowd = [cluster.add_worker() for _ in range(8)]
cluster.up()

cluster.kill(*crowd)
for worker in crowd:
    shutil.rmtree(cluster.worker_disk / worker.name)
    worker.name += "-new"
cluster.start(*crowd)

slowest, refused, end = 0.0, 0, time.monotonic() + 30
while (began := time.monotonic()) < end:
    status, box = cluster.api.try_create(within_s=0, command=["true"], memory_mib=512)
    refused += status != 200
    if status == 200:
        until(lambda box=box: cluster.api.state(box["id"]) in ("exited", "lost"), 30, 0.05)
        slowest = max(slowest, time.monotonic() - began)
    time.sleep(0.1)
verdict(slowest > 2 or refused, f"the slowest took {slowest:.1f} s, and {refused} were refused")
