"""A ledger that is restored from backups serves its old state, if neither a worker nor the store can show that it is old.

Trigger: the ledger's disks are copied. Sandboxes start, and none exits. The workers are lost for good, the copies are put back,
and a new worker joins. The control restarts the ledger on its own disks.
Promise 8: "Every accepted ID reaches its run's feed".
"""
from rig import *

cell = Cell().up()
for name in cell.ledgers: nodes[name].send_signal(signal.SIGSTOP)
for name in cell.ledgers: sh(f"cp -a {cell.disk(name)} {cell.disk(name)}.backup")
for name in cell.ledgers: nodes[name].send_signal(signal.SIGCONT)
live = cell.live(10)

stop(*cell.workers, *cell.ledgers)
for name in cell.ledgers:
    if FAULT: sh(f"rm -r {cell.disk(name)}; mv {cell.disk(name)}.backup {cell.disk(name)}")
    start(name)
cell.worker("w3")
if not until(lambda: set(cell.states(live)) == {"lost"}, 40): broken(f"the sandboxes read {set(cell.states(live))}")
status, page = cell.call("GET", "/v1/runs/live/results?wait_s=2")
verdict(status == 200 and len(page["lost"]) < len(live), f"10 sandboxes read lost. Their feed answers {status}, with {len(page.get('lost', []))} of them")
