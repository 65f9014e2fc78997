# Known issue (Stalls): A scheduler that is cut from all workers holds creates for seconds, so a plain HTTP caller waits out the cut, unless
# it tries another scheduler with the same key.

"""One of two schedulers cannot reach any worker for 4.5 s. A plain HTTP caller tries that one
first, and the other after any error.

Promise 10: in "a network cut of up to 5 s ... at least 95% of each second's creates still start".
--control makes no cut.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, need, network, until, verdict
from rig.api import API

cluster = Cluster(workers=3, slots=64, runtime="simulated", worker_flags=("--spare-slots", 4))
other = API(cluster.add("scheduler", cell=None).address)
cluster.up()
need(until(lambda: cluster.api.runs_once(run="probe", command=["true"]), 120), "nothing runs")


def create(n):
    """Returns how long it took."""
    time.sleep(n / 20)
    began = time.monotonic()
    request = {"run": "r", "key": f"k{n}", "command": ["true"]}
    for api in cluster.api, other:
        if api.call("POST", "/v1/sandboxes", request, timeout_s=10)[0] == 200:
            return time.monotonic() - began
    return float("inf")


if not CONTROL:
    network.cut([cluster.scheduler], cluster.of("worker"))
with ThreadPoolExecutor(100) as pool:
    creates = pool.map(create, range(80))
    time.sleep(4.5)
    network.heal()
    took = list(creates)
late = sum(seconds > 1 for seconds in took)
verdict(late > 4, f"{late} of 80 creates took over 1 s, and the slowest {max(took):.1f} s")
