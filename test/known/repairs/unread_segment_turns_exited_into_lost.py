"""One segment gives I/O errors throughout a rebuild. The cell goes on without it after 30 s, and takes its results once it can be read.
But their sandboxes, which had read `exited`, then read `lost`."""
from _results import *

with Cluster() as c:
    ids = store_results(c, 10, "early")
    time.sleep(2)
    path = min(segments(c))
    away = path.rename(c.dir / path.name)
    path.symlink_to("/proc/self/mem")  # whose first bytes give EIO
    c.rebuild(0)
    need(until(lambda: "unavailable" not in c.states(ids.values()), 60, 1), "the cell waited for the segment for 60 s")
    away.rename(path)
    need(until(lambda: not missing(c, ids), 45, 1), "the results did not come once their segment could be read")
    states = c.states(ids.values())
    verdict("lost" in states, f"10 sandboxes had read exited, and now: {tally(states)}")
