"""On a slow link, the exits of a worker that has many new sandboxes to publish are read over 5 s late. They do say `stale`.

Every packet between the worker and its ledgers takes 0.95 s. Then it starts 400 sandboxes that exit at once, with 700 bytes of labels each.
--control starts only 5.
"""
from _slow import *

cell = Cell(workers=1, slots=500)
cell.worker("w0", on="m1")
cell.up()
stop("collector")  # or the results would bring the exits
slow_links(["m1"], cell.ledgers, 0.95)
time.sleep(4)
count = 400 if FAULT else 5
ids = cell.create("batch", range(count), ("true",), labels={"task": "x" * 700})
if len(ids) < count: broken("the sandboxes were not accepted")
time.sleep(6)
late = count - list(cell.states(ids.values())).count("exited")
heal()
verdict(late, f"{late} of {count} sandboxes did not read exited 6 s after their creates")
