# Known issue (Ledgers): While all of a ledger is down, a scheduler that has started meanwhile cannot ask the workers.
# It gives 503 for their fenced sandboxes until the ledger is back, though they are reachable and other schedulers say `lost`.

"""With no quorum, fenced sandboxes never read `lost` through a scheduler that has restarted.

Trigger: all three ledger nodes are killed, and the scheduler restarts. Its worker stays up. The control does not restart it.

Promises B9 and S3: "With no quorum they read `lost` by ID from 15 s, if the worker is reachable."
"""

import time

from rig import CONTROL, Cluster, until, verdict

cluster = Cluster(slots=4).up()
api = cluster.api
boxes = [api.create_running(idle=True, memory_mib=32) for _ in range(3)]
cluster.kill(*cluster.of("ledger"))
began = time.monotonic()
if not CONTROL:
    cluster.kill(cluster.scheduler)
    cluster.start(cluster.scheduler)
time.sleep(15)
until(lambda: set(api.states(boxes)) == {"lost"}, 15)
states = set(api.states(boxes))
verdict(states != {"lost"}, f"{time.monotonic() - began:.0f} s after the quorum went, the sandboxes read {states}")
