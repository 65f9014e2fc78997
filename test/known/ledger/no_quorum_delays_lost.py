# Known issue (Ledgers): While a ledger has no quorum, only a worker can say that its sandboxes are lost. If it is down or cut off too, their
# statuses get 503 until the ledger is back, and for up to about 12 s more. Lists and feeds wait for the ledger in any case.

"""While a ledger has no quorum and its workers are down, nothing says that their sandboxes are lost.

Trigger: two ledger nodes of three are killed, and so are the workers. The control spares the workers.

Promise 6: "The system reports them lost within 15 seconds".
"""

import time

from _cell import start_cell, start_sleepers
from rig import CONTROL, verdict

cluster = start_cell()
live = start_sleepers(cluster.api, 10)
cluster.kill(*cluster.of("ledger")[:2], *([] if CONTROL else cluster.of("worker")))
time.sleep(15)
states = set(cluster.api.states(live))
verdict(states != {"lost"}, f"15 s after their workers last published, the sandboxes read {states}")
