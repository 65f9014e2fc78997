"""While a ledger has no quorum, nothing says that its cell's sandboxes are lost.

Trigger: two ledger nodes of three are killed, so no worker can publish. The control kills the workers in their place.
Promise 6: "The system reports them lost within 15 seconds".
"""
from rig import *

cell = Cell().up()
live = cell.live(10)
stop(*(cell.ledgers[:2] if FAULT else cell.workers))
time.sleep(15)
states = set(cell.states(live))
verdict(states != {"lost"}, f"15 s after their workers last published, the sandboxes read {states}")
