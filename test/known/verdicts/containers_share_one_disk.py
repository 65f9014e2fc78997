# Known issue (Verdicts): Workers of different clusters, or in different containers, each promise all of a disk, a host's memory or a `pids`
# limit that they share. Programs within their own limits can then get themselves and their neighbours `lost`.

"""Two workers share a disk of 1,400 MiB, but not /dev/shm. Each admits a sandbox with a quota of
1,000. Both programs write 900 MiB, and then fail.

Promise: a program cannot get itself lost. Each must read completed, 1, or its create must be
refused. --control writes nothing.
"""

from rig import CONTROL, small_cluster, verdict
from rig.images import serve_image

OWN_SHM = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm; exec "$@"', "sh"]
SCRIPT = f"""
until [ -e /dev/shm/go ]; do sleep 0.1; done
dd if=/dev/zero of=/log bs=1M count={0 if CONTROL else 900}
sleep 3
exit 1
"""

cluster = small_cluster(slots=1, disk_mib=1400).up()
second = cluster.add_worker()
second.launcher = OWN_SHM + second.launcher
cluster.start(second)
image = serve_image()
boxes = []
for _ in range(2):
    status, answer = cluster.api.try_create(
        image=image, memory_mib=32, disk_mib=1000, command=["sh", "-c", SCRIPT]
    )
    if status == 200:
        boxes.append(answer["id"])
for box in boxes:
    cluster.api.exec(box, "touch", "/dev/shm/go")
seen = [cluster.api.outcome(box) for box in boxes]
lost = any(outcome.reason == "lost" for outcome in seen)
verdict(lost, "the programs read " + "; ".join(map(str, seen)))
