# Known issue (Repairs): Lists and other calls about a whole run can get 503 for a moment during `swarmbox cell add`, with no fault.
# If the new cell's only worker dies just then, that lasts until one joins it.

"""A run is listed again and again while a cell is added. The control starts the new nodes, and does not add them."""

import subprocess
import time

from rig import CONTROL, need, small_cluster, verdict
from rig.cluster import BINARY

cluster = small_cluster().up()
before = len(cluster.nodes)
for replica in range(cluster.replicas):
    ledger = cluster.add("ledger", "--replica", replica, cell=1)
    ledger.flags += ["--dir", cluster.dir / ledger.name]
cluster.add("collector", "--store", cluster.dir / "store", cell=1)
cluster.add_worker(cell=1)
first, added = (",".join(node.address for node in cluster.of("ledger", cell)) for cell in (0, 1))
for node in cluster.nodes[before:]:
    node.flags += ["--added-ledgers", added]
cluster.start(*cluster.nodes[before:])

adding = subprocess.Popen(["sleep", "10"] if CONTROL else [BINARY, "cell", "add", added, "--ledgers", first])
refusals = []
while adding.poll() is None:
    status, answer = cluster.api.call("GET", "/v1/runs/r/sandboxes")
    if status != 200:
        refusals.append(answer)
    time.sleep(0.01)
need(adding.returncode == 0, "the cell was not added")
verdict(refusals, f"{len(refusals)} lists were refused {refusals[:1]}")
