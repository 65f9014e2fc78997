# Known issue (Repairs): A late copy of a `KillRun` that has no `began_us` kills the run's later sandboxes, if every cell that had the call
# has been repaired since. The clients and the command line send `began_us`, and plain HTTP callers should.

"""A keyed kill succeeds, the only cell is rebuilt, the run is used anew, and a copy of the call arrives. The control's ledger keeps its disks.

docs/pausing.md: "A copy of a call then never undoes a later call."
"""

import shutil

from rig import CONTROL, need, small_cluster, until, verdict

KILL = "/v1/runs/r?key=call"

cluster = small_cluster().up()
api, ledgers = cluster.api, cluster.of("ledger")


def start_one() -> str | None:
    status, answer = api.call("POST", "/v1/sandboxes", {"run": "r", "idle": True, "memory_mib": 32})
    if status == 200 and until(lambda: api.state(answer["id"]) == "running", 3):  # the last life's worker may take it
        return answer["id"]
    return None


need(until(lambda: api.call("DELETE", KILL)[0] == 200, 40), "the kill did not succeed")
cluster.kill(*ledgers)
if not CONTROL:
    for ledger in ledgers:
        shutil.rmtree(cluster.dir / ledger.name)
cluster.start(*ledgers)
if not CONTROL:
    asked = need(until(lambda: list(cluster.dir.glob("ledger-*/loss-found")), 60), "no replica asked for consent")
    asked[0].rename(asked[0].with_name("accept-loss"))

later = need(until(start_one, 180, 1), "no later sandbox started")
api.call("DELETE", KILL)
killed = until(lambda: api.state(later) == "exited", 8)
verdict(killed, f"a sandbox that was created after the kill returned reads {api.state(later)}")
