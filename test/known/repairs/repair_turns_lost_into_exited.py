"""Results come after their sandboxes have read `lost`. After a rebuild those read `exited`: only the lost disks knew that the results were late."""
from _results import *

with Cluster() as c:
    ids = c.create(c.keys(0, 10, "late"), ["sleep", "3"])
    need(until(lambda: set(c.states(ids.values())) == {"running"}, 2.5), "the sandboxes did not read running")
    c.cut(c.named("worker"), c.named("ledger") + c.named("collector"))
    need(until(lambda: set(c.states(ids.values())) == {"lost"}, 30), "the sandboxes did not read lost")
    heal()
    need(until(lambda: len(c.feed()[0]) == 10, 60), "the late results did not come")
    c.rebuild(0)
    c.await_repair()
    states = c.states(ids.values())
    verdict("exited" in states, f"10 sandboxes had read lost, and now: {tally(states)}")
