"""On a slow link, the statuses of a worker that has many changes to publish are over 5 s behind. They do say `stale`.

Every packet between the worker and its ledgers takes 0.95 s. Then 400 of its sandboxes, with 700 bytes of labels each, end together.
A sandbox that begins just afterwards is published only once those have been.
"""
from _slow import *

cell = Cell(workers=1, slots=500)
cell.worker("w0", on="m1")
cell.up()
ends_at = time.monotonic() + 16
batch = cell.create("batch", range(400), ("sleep", "16"), labels={"task": "x" * 700} if FAULT else {})
if len(batch) < 400 or not until(lambda: set(cell.states(batch.values())) == {"running"}, 10): broken("the sandboxes did not start in time")

slow_links(["m1"], cell.ledgers, 0.95)
time.sleep(ends_at - time.monotonic())
born, late = {}, set()
for n in range(14):
    born |= {id: time.monotonic() for id in cell.create("later", [f"later-{n}"], ("sleep", "600")).values()}
    old = [id for id, at in born.items() if time.monotonic() - at > 5.5]
    late |= {id for id, state in zip(old, cell.states(old) if old else []) if state == "accepted"}
    time.sleep(1)
heal()
verdict(late, f"{len(late)} of {len(born)} later sandboxes read accepted over 5.5 s after their creates")
