# Known issue (Ledgers): If most of a ledger's disks are restored from backups, and neither a worker nor the store is newer, nothing shows it.
# The cell forgets what came after the backup, so those sandboxes can be missing from their feeds.

"""A ledger that is restored from backups serves its old state, if neither a worker nor the store
can show that it is old.

Trigger: the ledger's disks are copied. Sandboxes start, and none exits. The workers are lost for
good, the copies are put back, and a new worker joins. The control restarts the ledger on its own
disks.

Promise 8: "Every accepted ID reaches its run's feed".
"""

from _cell import start_cell, start_sleepers
from rig import CONTROL, host, need, sh, until, verdict

cluster = start_cell()
api, ledgers = cluster.api, cluster.of("ledger")
disks = [cluster.dir / ledger.name for ledger in ledgers]
with host.stopped([ledger.process.pid for ledger in ledgers]):
    for disk in disks:
        sh(f"cp -a {disk} {disk}.backup")
live = start_sleepers(api, 10)

cluster.kill(*cluster.of("worker"), *ledgers)
for ledger, disk in zip(ledgers, disks, strict=True):
    if not CONTROL:
        sh(f"rm -r {disk}; mv {disk}.backup {disk}")
    cluster.start(ledger)
cluster.start(cluster.add_worker())
need(until(lambda: set(api.states(live)) == {"lost"}, 40), "the sandboxes did not read lost")
status, page = api.call("GET", "/v1/runs/live/results?wait_s=2", timeout_s=10)
in_feed = len(page.get("lost", []))
verdict(
    status == 200 and in_feed < len(live),
    f"10 sandboxes read lost. Their feed answers {status}, with {in_feed} of them",
)
