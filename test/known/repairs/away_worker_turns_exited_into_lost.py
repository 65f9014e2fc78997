"""Sandboxes read `exited`, and their results are still in the spools. The ledger is rebuilt while the workers stay away for over 90 s.
The results are delivered when the workers are back, but the sandboxes read `lost`."""
from _results import *

with Cluster() as c:
    c.stop("collector-0")
    ids = c.create(c.keys(0, 10, "spooled"), echo)
    need(until(lambda: set(c.states(ids.values())) == {"exited"}, 10), "the sandboxes did not exit")
    c.stop(*c.named("worker"))
    c.rebuild(0)
    c.start("collector-0")
    until(lambda: "lost" in c.states(ids.values()), 110, 1)
    c.start(*c.named("worker"))
    need(until(lambda: not missing(c, ids), 60), "the results did not come")
    states = c.states(ids.values())
    verdict("lost" in states, f"10 sandboxes had read exited, and now: {tally(states)}")
