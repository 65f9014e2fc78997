# Known issue (Ledgers): While a ledger has no quorum, its statuses get 503. So its sandboxes are killed on time, but read `lost` only once it
# is back, and up to about 12 s later.

"""While a ledger has no quorum, nothing says that its cell's sandboxes are lost.

Trigger: two ledger nodes of three are killed, so no worker can publish. The control kills the
workers in their place.

Promise 6: "The system reports them lost within 15 seconds".
"""

import time

from _cell import start_cell, start_sleepers
from rig import CONTROL, verdict

cluster = start_cell()
live = start_sleepers(cluster.api, 10)
cluster.kill(*(cluster.of("worker") if CONTROL else cluster.of("ledger")[:2]))
time.sleep(15)
states = set(cluster.api.states(live))
verdict(states != {"lost"}, f"15 s after their workers last published, the sandboxes read {states}")
