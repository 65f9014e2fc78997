"""The ledger's disks, the store and every worker's directory are all restored from one backup, so no receipt shows it. A reader's cursor must not skip results."""
from _rollback import *

cell = Cell().up()
stop(*list(nodes))
everything = [*cell.ledgers, *cell.workers, "store"]
for name in everything: sh(f"cp -a {cell.disk(name)} {cell.disk(name)}.copy")
for name in commands: start(name)
judge(cell, lambda: restore(cell, *everything) if FAULT else None)
