"""When a crowded host's programs all end at one moment, its workers keep their leases, and no sandbox is lost.

This is a quarter of one machine of kestrel-singles, which is 96 lean workers on 2 cores. They have up to 5,500 sandboxes, of which a twelfth
sleep on. The others exit with 0 at the same moment. The host has little idle time, as under a busy hypervisor, but no node is down,
paused or cut off. The control has the same host, and spreads those exits over 2 minutes.

Promises S5 (a lease survives saturated CPUs and a backlog of results) and B13.
"""

import os
import random
import signal
import time

from _crowd import Crowd
from rig import CONTROL, need, until, verdict

WORKERS, CORES, SANDBOXES = 96, 2, 5500
FILL_S, REST_S, SPREAD_S = 90, 15, 120 if CONTROL else 0

signal.alarm(560)
need(len(os.sched_getaffinity(0)) >= 2 * CORES, "it needs 4 cores")
host = Crowd(WORKERS, CORES, slots=66)
host.cluster.start(*host.workers)
time.sleep(3)  # so that each has counted its cores
host.move_to(host.other_cores + host.cores)
host.cluster.up()
host.move_to(host.other_cores + host.cores)

end = time.monotonic() + FILL_S + REST_S


def request():
    if random.randrange(12) == 0:
        return host.request("bystander", 3000)
    return host.request("together", end + random.uniform(0, SPREAD_S) - time.monotonic())


while time.monotonic() < end - REST_S and host.answers[200] < SANDBOXES:
    host.create(min(500, SANDBOXES - host.answers[200]), 250, request)
host.move_to(host.cores)
print("filled:", host)
host.take_slack(400)
time.sleep(max(0, end - 1 - time.monotonic()))
print("at rest:", host)
before = host.counts()
need(before.get("running", 0) > SANDBOXES / 2 and not before.get("lost"), f"before the exits, the sandboxes read {before}")


def is_over():
    print(f"{time.monotonic() - end:.0f} s:", host)
    return set(host.states("together")) <= {"exited", "lost"}


until(is_over, SPREAD_S + 200, 5)
time.sleep(13)  # by when a fenced worker's sandboxes read lost
ended, others = host.states("together"), host.states("bystander")
print(host.troubles())
verdict(ended["lost"] or others["lost"], f"the sandboxes that ended read {dict(ended)}, and another run's {dict(others)}")
