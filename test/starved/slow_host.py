"""A cluster is sent 1,000 creates at once, while its workers may use only a thirty-second of their cores.

Promise 4: nothing is silently queued. Each that is accepted must start within 3 s.
With --stolen they cannot see that quota, and /proc/stat says that a hypervisor has the rest.
--control leaves them their cores.
"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import CONTROL, background, need, sh, small_cluster, verdict

PERIOD_US = 100_000
STOLEN = "--stolen" in sys.argv

own = [line.split(":")[2] for line in Path("/proc/self/cgroup").read_text().splitlines() if "cpu" in line.split(":")[1].split(",")]
need(own, "this needs cgroup v1")
cgroup = Path(f"/sys/fs/cgroup/cpu{own[0]}/slow-host-{time.time_ns()}")
cgroup.mkdir()
quota = (cgroup / "cpu.cfs_quota_us").open("wb", buffering=0)
if not CONTROL:
    quota.write(b"%d" % (PERIOD_US * len(os.sched_getaffinity(0)) // 32))


def report_theft(stat: Path) -> None:
    with stat.open("r+b", buffering=0) as file:
        for worked in range(10**9):
            times = f"{worked:9} 0 0 0 0 0 0 {31 * worked:12} 0 0"
            os.pwrite(file.fileno(), f"cpu  {times}\ncpu0 {times}\n".encode(), 0)
            time.sleep(0.32)


cluster = small_cluster(workers=4, slots=250)
for worker in cluster.of("worker"):
    worker.launcher = ["sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', str(cgroup), *worker.launcher]
if STOLEN:
    stat, no_quota = cluster.dir / "stat", cluster.dir / "no-quota"
    stat.touch()
    no_quota.write_text("-1\n")
    background(report_theft, stat)
    sh(f"mount --bind {stat} /proc/stat; mount --bind {no_quota} {quota.name}")  # in this test's own mounts
api = cluster.up().api
if STOLEN:
    time.sleep(3)  # a worker measures as it renews its lease


def create(_):
    status, box = api.try_create(within_s=0, command=["true"], cpu_millis=100, cpu_request_millis=10, memory_mib=16)
    return (box["id"], time.time()) if status == 200 else None


with ThreadPoolExecutor(500) as pool:
    accepted = [box for box in pool.map(create, range(1000)) if box]
time.sleep(8)
quota.write(b"-1")
need(accepted, "nothing was accepted")


def wait_s(box, accepted_at):
    result = api.call("GET", f"/v1/sandboxes/{box}/result?wait_s=20")[1]
    return int(result["started_us"]) / 1e6 - accepted_at if "started_us" in result else float("inf")


waits = [wait_s(*box) for box in accepted]
late = sum(wait > 3 for wait in waits)
verdict(late, f"{late} of {len(waits)} that were accepted started late or never, and the slowest waited {max(waits):.1f} s")
