"""No command waits over 5 s while each of two schedulers is cut from another worker. --control makes only one of the cuts.

It judges times, so it is run by hand, on quiet cores:

    PYTHONPATH=test/known .venv/bin/python test/starved/crossed_cuts.py
"""

import time
from concurrent.futures import ThreadPoolExecutor

from rig import CONTROL, Cluster, network, verdict
from swarmbox import Client


def longest_wait_s(box):
    waits, end = [], time.monotonic() + 20
    while (began := time.monotonic()) < end:
        box.exec(["sleep", "1"])
        waits.append(time.monotonic() - began - 1)
        time.sleep(0.5)
    return max(waits)


cluster = Cluster(replicas=1, workers=2, slots=4, gomaxprocs=4, worker_flags=("--memory-mib", 3000))
cluster.add("scheduler", cell=None)
schedulers = cluster.up().of("scheduler")
client = Client([node.address for node in schedulers])
waits = ThreadPoolExecutor(6).map(longest_wait_s, [client.start() for _ in range(6)])
time.sleep(2)
for scheduler, worker in zip(schedulers[CONTROL:], cluster.of("worker")):
    network.cut([scheduler], [worker], answers_too=True)
longest_s = max(waits)
verdict(longest_s > 5, f"the longest that a command waited was {longest_s:.1f} s")
