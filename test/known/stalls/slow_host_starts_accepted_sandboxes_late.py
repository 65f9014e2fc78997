# Known issue (Stalls): A host that has far less CPU than its cores suggest, as under a hypervisor that steals, can accept more than it can start in time.
# When it is offered several times what it can start, most creates are refused, but some that were accepted start over 3 s late, or are `lost`.

"""A cluster is sent 1,000 creates at once, while its workers may use only a thirty-second of their cores.

Promise 4: nothing is silently queued. Each that is accepted must start within 3 s.
--control leaves them their cores.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import CONTROL, need, small_cluster, verdict

PERIOD_US = 100_000

own = [line.split(":")[2] for line in Path("/proc/self/cgroup").read_text().splitlines() if "cpu" in line.split(":")[1].split(",")]
need(own, "this needs cgroup v1")
cgroup = Path(f"/sys/fs/cgroup/cpu{own[0]}/slow-host-{time.time_ns()}")
cgroup.mkdir()
if not CONTROL:
    (cgroup / "cpu.cfs_quota_us").write_text(str(PERIOD_US * len(os.sched_getaffinity(0)) // 32))

cluster = small_cluster(workers=4, slots=250)
for worker in cluster.of("worker"):
    worker.launcher = ["sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', str(cgroup), *worker.launcher]
api = cluster.up().api


def create(_):
    status, box = api.try_create(within_s=0, command=["true"], cpu_millis=100, cpu_request_millis=10, memory_mib=16)
    return (box["id"], time.time()) if status == 200 else None


with ThreadPoolExecutor(500) as pool:
    accepted = [box for box in pool.map(create, range(1000)) if box]
time.sleep(8)
(cgroup / "cpu.cfs_quota_us").write_text("-1")
need(accepted, "nothing was accepted")


def wait_s(box, accepted_at):
    result = api.call("GET", f"/v1/sandboxes/{box}/result?wait_s=20")[1]
    return int(result["started_us"]) / 1e6 - accepted_at if "started_us" in result else float("inf")


waits = [wait_s(*box) for box in accepted]
late = sum(wait > 3 for wait in waits)
verdict(late, f"{late} of {len(waits)} that were accepted started late or never, and the slowest waited {max(waits):.1f} s")
