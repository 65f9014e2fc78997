"""The ledger's disks and the store are missing together, no old worker is up, and a new worker joins. A feed must not read as empty."""
from rig import *

cell = Cell().up()
cell.stored("step", 5)
stop(*list(nodes))
for name in [*cell.ledgers, "store"] if FAULT else []: os.rename(cell.disk(name), cell.disk(name) + ".away")
for name in commands.keys() - set(cell.workers): start(name)
cell.worker("w9")
until(lambda: cell.feed("step")[0] == 200, 20)
status, results, _ = cell.feed("step")
verdict(status == 200 and len(results) < 5, f"the feed answers {status}, with {len(results)} of its 5 stored results")
