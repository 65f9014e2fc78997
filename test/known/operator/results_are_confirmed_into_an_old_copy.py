# Known issue (Repairs): Collectors confirm new results into an old copy of the store, even while they give 503 because it "may be an
# old copy". Those results are gone once the right store is back.

"""Collectors confirm new results into an old copy of the store, even while they give 503 because it "may be an old copy". Those results are gone once the right store is back.

Trigger: an old copy is mounted in the store's place for a few seconds, with no balancer. The operator then does as the error says, and brings the right store back.
With --control the wrong mount is an empty one. This is close to K10 of the known bugs.
Promise (R1, R2, O6): a recorded result is stored, and a store that is old gives 503.
"""

import time

from rig import CONTROL, Cluster, need, sh, until, verdict

import _ops

c = Cluster(runtime="simulated").up()
collector, store, copy = c.of("collector")[0], c.dir / "store", c.dir / "copy"
sh(f"mkdir {copy}" if CONTROL else f"cp -a {store} {copy}")
earlier = c.api.create(command=["true"])
need(c.api.outcome(earlier).succeeded, "the first sandbox failed")
time.sleep(8)


def remount(command):
    _ops.stop(collector)
    sh(command)
    c.start(collector)
    time.sleep(3)


remount(f"mount --bind {copy} {store}")
status, refusal = c.api.call("GET", f"/v1/sandboxes/{earlier}/result")
need(status == 503, f"the earlier result got {status}")
ids = c.api.create_batch(range(10), run="r", command=["true"])
time.sleep(6)
remount(f"umount {store}")


def readable():
    return sum(c.api.call("GET", f"/v1/sandboxes/{box}/result")[0] == 200 for box in ids)


until(lambda: readable() == len(ids), 60, 2)
verdict(readable() < len(ids), f"with the right store back, {readable()} of {len(ids)} results can be read; before they were made, a read had said: {refusal['message'][-230:]}")
