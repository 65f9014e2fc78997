"""A rebuild after the retention has passed. Only the ledger's disks knew that these sandboxes had expired, and which had been lost.
So expired sandboxes read `exited` again, and a reader that is behind is never told of the losses."""
from _results import *

with Cluster(workers=4, start=False) as c:
    for name in c.named("ledger"):
        c.args[name] += ["--retention", "15s"]
    c.start(*c.args)
    need(until(c.ready, NEW_LIFE_S), "the cluster did not start")
    exited = store_results(c, 10, "exits")
    c.create(c.keys(0, 20, "runs"), ["sleep", "600"])
    time.sleep(2)
    for name in c.named("worker")[:2]:
        c.stop(name)
        c.start(name)
        time.sleep(3)
    lost = set(until(lambda: c.feed()[1], 20))
    need(lost and until(lambda: set(c.states([*exited.values(), *lost])) == {"expired"}, 60, 1), "no sandbox was lost, or they did not expire")
    time.sleep(25)  # for the witnesses to free the keys
    c.rebuild(0)
    until(lambda: not missing(c, exited), 30)
    back = [state for state in c.states(exited.values()) if state not in ("expired", "unavailable")]
    c.await_repair()
    until(lambda: lost <= set(c.feed()[1]), 20)
    gone = lost - set(c.feed()[1])
    verdict(back or gone, f"{len(back)} of 10 expired sandboxes came back, and {len(gone)} of {len(lost)} losses left the feed")
