# Known issue (Ledgers): If a cell's ledger disks and its store are missing together, and more new workers join than old ones are heard, the
# cell begins again with empty feeds. Nothing tells that from a first start.

"""The ledger's disks and the store are missing together, no old worker is up, and a new worker
joins. A feed must not read as empty.
"""

from _cell import start_cell
from rig import CONTROL, need, until, verdict


def read_feed(api):
    """Reads to the feed's end. Returns the last page's status, and the number of results."""
    count, cursor = 0, ""
    while True:
        path = f"/v1/runs/step/results?cursor={cursor}&catch_up=true"
        status, page = api.call("GET", path, timeout_s=10)
        if status != 200:
            return status, count
        count += len(page["results"])
        cursor = page["cursor"]
        if page["caught_up"]:
            return status, count


cluster = start_cell()
api = cluster.api
api.create_batch(range(5), run="step", command=["echo", "hi"])
need(until(lambda: read_feed(api)[1] >= 5, 20), "the results were not stored")
cluster.kill(*cluster.nodes)
if not CONTROL:
    for name in [*(ledger.name for ledger in cluster.of("ledger")), "store"]:
        (cluster.dir / name).rename(cluster.dir / f"{name}.away")
cluster.start(*cluster.of("ledger"), *cluster.of("collector"), cluster.scheduler)
cluster.start(cluster.add_worker())
until(lambda: read_feed(api)[0] == 200, 20)
status, count = read_feed(api)
verdict(status == 200 and count < 5, f"the feed answers {status}, with {count} of its 5 results")
