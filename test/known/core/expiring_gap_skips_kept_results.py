# Known issue (Results): A feed gives up a result that is still kept and readable, because an older one in the same unreadable stretch
# has expired.

"""A feed gives up a result that is still kept and readable, because an older one in the same unreadable stretch has expired.

Trigger: two results are stored 25 s apart, and the store fails both their objects while a reader passes. Once the first has
expired the store is mended. The reader's cursor gets 410, and the cursor in that answer never gives the second.
In the control only the second object fails.

Promise R3: "No store error loses a result", and the cursor gives it later.
"""

import os
import time

from rig import CONTROL, need, small_cluster, until, verdict
from s3 import S3

os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test", AWS_EC2_METADATA_DISABLED="true")
store = S3(("127.0.0.1", 8333))
cluster = small_cluster(runtime="simulated")
(ledger,), (collector,) = cluster.of("ledger"), cluster.of("collector")
ledger.flags += ["--retention", "50s", "--result-retention", "50s"]
collector.flags[1] = "s3://results?endpoint=http://127.0.0.1:8333"
api = cluster.up().api


def segments():
    return {name for name in list(store.objects) if name.endswith(".segment")}


def stored():
    before, box = segments(), api.create(run="r", command=["true"])
    need(api.outcome(box).succeeded, "a job failed")
    return box, segments() - before


def read(cursor=""):
    return api.call("GET", f"/v1/runs/r/results?with_unreadable=true&catch_up=true&cursor={cursor}")


def ids_in(page):
    return [result["id"] for result in page.get("results", [])]


def read_all(cursor=""):
    """Returns the results' IDs, the unreadable IDs and the last cursor. It takes the cursor that an error offers."""
    found = []
    for _ in range(40):
        status, page = read(cursor)
        found, cursor = found + ids_in(page), page.get("cursor") or cursor
        if page.get("caught_up"):
            break
        time.sleep(0.2)
    return found, page.get("unreadable", []), cursor


older, of_older = stored()
time.sleep(25)
newer, of_newer = stored()
store.failing |= of_newer if CONTROL else of_older | of_newer
cluster.kill(collector)  # which has both in memory
cluster.up()
_, unreadable, cursor = need(until(lambda: newer in (got := read_all())[1] and got, 15), "the result was not listed as unreadable")

need(until(lambda: read_all()[:2] == ([], [newer]), 45, 1), "the older result did not expire")
store.failing.clear()
need(until(lambda: read_all()[0] == [newer], 10), "a new reader does not get the newer result")
status, answer = read(cursor)
found, _, _ = read_all(cursor)
need(read_all()[0] == [newer], "the newer result has expired too")
verdict(newer not in found, f"the cursor got {status}, and then gave {len(found)} results; a new reader still gets the one that it was owed")
