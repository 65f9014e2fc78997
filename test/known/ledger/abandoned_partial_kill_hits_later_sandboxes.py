# Known issue (Ledgers): After a partial `KillRun` has returned, an attempt of it that was given up on can still kill the run's later sandboxes on a worker of the cell that was left out.
# That takes an attempt that comes within 8 s to a scheduler that reaches only this cell, and a worker that is cut from its own ledger from then until after the return.

"""A late attempt of a partial kill is logged before it expires, but a worker hears of it only after the call has returned.

Trigger: the two ledgers are cut from each other throughout. The call is made through a scheduler that is cut from cell 1,
and its first attempt arrives at one that is cut from cell 0, just as cell 1's worker is cut from its ledger. The control lacks that last cut.

docs/guarantees.md, 14: KillRun kills none that is created after it returned.
"""

import time

from rig import CONTROL, background, need, network, small_cluster, until, verdict
from rig.api import API
from rig.proxy import Proxy

cluster = small_cluster(cells=2)
other = cluster.add("scheduler", cell=None)
api, other_api = cluster.up().api, API(other.address)
network.cut([other, *cluster.of("ledger", 0)], cluster.of("ledger", 1), answers_too=True)
network.cut([cluster.scheduler, *cluster.of("ledger", 1)], cluster.of("ledger", 0), answers_too=True)
time.sleep(10)  # until each scheduler leaves a cell out at once

began = time.time()
KILL = f"/v1/runs/r?key=call&partial=true&began_us={int(began * 1e6)}"
proxy = Proxy(cluster.scheduler)
proxy.trap(b"key=call")
background(API(proxy.url.removeprefix("http://")).call, "DELETE", KILL)
proxy.cut()


def arrive_late() -> None:
    time.sleep(began + 7.5 - time.time())
    if not CONTROL:
        network.cut(cluster.of("worker", 1), cluster.of("ledger", 1), answers_too=True)
    proxy.release()


background(arrive_late)
status, answer = other_api.call("DELETE", KILL)
need(status == 200 and answer.get("missing"), f"the kill got {status} {answer}")
status, later = api.call("POST", "/v1/sandboxes", {"run": "r", "idle": True, "memory_mib": 32})
need(status == 200, f"the create got {status} {later}")
network.heal()
killed = until(lambda: api.state(later["id"]) == "exited", 10)
verdict(killed, f"a sandbox that was created after the kill returned reads {api.state(later['id'])}")
