# Known issue (Ledgers): After a partial `KillRun` has returned, an attempt of it that was given up on can still kill the run's later sandboxes
# in the cell that was left out. That takes a scheduler that then reaches this cell, while neither of them reaches the cell that keeps the kill. Use a new name for the next run.

"""A late attempt of a partial kill cannot learn that its call has returned.

Trigger: the two ledgers are cut from each other throughout. The call is made through a scheduler that is cut from cell 1,
and its first attempt arrives at last at one that is cut from cell 0. The control lacks that last cut.

docs/operations.md: "Later ones are spared, since they may have been created after the call returned."
"""

from rig import CONTROL, background, need, network, small_cluster, until, verdict
from rig.api import API
from rig.proxy import Proxy

KILL = "/v1/runs/r?key=call&partial=true"

cluster = small_cluster(cells=2)
other = cluster.add("scheduler", cell=None)
api, other_api = cluster.up().api, API(other.address)


def create_in_cell_1() -> str | None:
    box = api.create_running(run="r", idle=True, memory_mib=32)
    if api.call("GET", f"/v1/sandboxes/{box}")[1]["worker"] == cluster.of("worker", 1)[0].name:
        return box
    api.call("DELETE", f"/v1/sandboxes/{box}")
    return None


proxy = Proxy(cluster.scheduler)
proxy.trap(b"key=call")
background(API(proxy.url.removeprefix("http://")).call, "DELETE", KILL)
proxy.cut()

network.cut([other, *cluster.of("ledger", 0)], cluster.of("ledger", 1), answers_too=True)
network.cut(cluster.of("ledger", 1), cluster.of("ledger", 0), answers_too=True)
need(until(lambda: not other_api.fleet()["cells"][1]["reachable"], 20), "cell 1 was not missed")
status, answer = other_api.call("DELETE", KILL)
need(status == 200 and answer.get("missing"), f"the kill got {status} {answer}")
later = need(until(create_in_cell_1, 40), "no sandbox was placed in cell 1")

if not CONTROL:
    network.cut([cluster.scheduler], cluster.of("ledger", 0), answers_too=True)
proxy.release()
killed = until(lambda: api.state(later) == "exited", 10)
verdict(killed, f"a sandbox that was created after the kill returned reads {api.state(later)}")
