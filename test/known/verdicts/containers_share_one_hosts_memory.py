# Known issue (Verdicts): Workers of different clusters, or in containers with no limits of their own, each promise all of the memory or the `pids`
# limit that they share. Programs within their own limits can then get themselves and their neighbours `lost`.

"""Two workers share a host, but not /dev/shm. Each is asked for a sandbox with all of its memory.

Promise: a host's workers promise no more than it has, so one create must be refused.
--control lets them share /dev/shm.
"""

from rig import CONTROL, small_cluster, verdict

OWN_SHM = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs none /dev/shm; exec "$@"', "sh"]

cluster = small_cluster(slots=2000, worker_flags=("--spare-slots", 1)).up()
second = cluster.add_worker()
if not CONTROL:
    second.launcher = OWN_SHM + second.launcher
cluster.start(second)
memory_mib = int(cluster.api.fleet()["workers"][0]["capacity"]["memory_mib"])
answers = [cluster.api.try_create(idle=True, memory_mib=memory_mib, within_s=3)[0] for _ in range(2)]
verdict(answers == [200, 200], f"two creates of {memory_mib} MiB got {answers}")
