# Known issue (Repairs): `swarmbox status` calls a draining cell `drained` when its last workers are only down or cut off.
# Their disks may still hold results, so keep each disk unless its worker exited with code 0.

"""A draining cell's only worker is killed while it has a result that no collector has taken. The control does not kill it.

docs/operations.md: "`swarmbox status` says `drained` once they have all exited".
"""

import os
import subprocess

from rig import CONTROL, need, small_cluster, until, verdict
from rig.cluster import BINARY

cluster = small_cluster(cells=2).up()
api, worker = cluster.api, cluster.of("worker", 1)[0]
ledgers = "/".join(",".join(node.address for node in cluster.of("ledger", cell)) for cell in (0, 1))


def swarmbox(*words: str) -> str:
    return subprocess.check_output([BINARY, *words], env=os.environ | {"SWARMBOX_URL": api.url}, text=True)


def end_one_in_cell_1() -> bool:
    box = api.create_running(run="r", idle=True, memory_mib=32)
    api.call("DELETE", f"/v1/sandboxes/{box}")
    return api.call("GET", f"/v1/sandboxes/{box}")[1]["worker"] == worker.name


cluster.kill(*cluster.of("collector", 1))
need(until(end_one_in_cell_1, 40), "no sandbox was placed in cell 1")
swarmbox("cell", "drain", "1", "--ledgers", ledgers)
if not CONTROL:
    cluster.kill(worker)
drained = until(lambda: "drained" in swarmbox("status"), 20)
verdict(drained, f"with a result only on its worker's disk, the cell {'reads' if drained else 'does not read'} drained")
