"""On a slow link, the statuses of a worker that has many new sandboxes to publish are over 5 s behind. They do say `stale`.

Every packet between the worker and its ledgers takes 0.95 s. Then it starts 400 sandboxes, with 700 bytes of labels each.
--control starts only 5.
"""
from _slow import *

cell = Cell(workers=1, slots=500)
cell.worker("w0", on="m1")
cell.up()
slow_links(["m1"], cell.ledgers, 0.95)
time.sleep(4)
count = 400 if FAULT else 5
ids = cell.create("batch", range(count), ("sleep", "600"), labels={"task": "x" * 700})
if len(ids) < count: broken("the sandboxes were not accepted")
time.sleep(5.5)
late = list(cell.states(ids.values())).count("accepted")
heal()
verdict(late, f"{late} of {count} sandboxes read accepted over 5.5 s after their creates")
