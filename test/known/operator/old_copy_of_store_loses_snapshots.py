# Known issue (Images): A stored snapshot is lost for good if anyone asks for it while collectors are on an old copy of the store.

"""A stored snapshot is lost for good if anyone asks for it while collectors are on an old copy of the store.

Trigger: a store is moved with two copies, and the collector is started on the new place before the last copy. Results then get 503, as promised.
The operator sees that, stops the collector, makes the last copy and starts it again. No object was ever deleted or damaged.
With --control the last copy comes first.
Promise (R2, N3): a store that is old gives 503, and a stored snapshot outlives every node.
"""

import time

from rig import CONTROL, Cluster, need, sh, until, verdict
from rig.images import serve_image

import _ops

image = serve_image()
c = Cluster().up()
collector, old, new = c.of("collector")[0], c.dir / "store", c.dir / "new-store"
need(c.api.run(image=image, command=["true"], within_s=60, **_ops.SMALL).succeeded, "the image does not run")
sh(f"cp -a {old} {new}")

box, snapshot = _ops.take_snapshot(c.api, image, "precious")
need(_ops.snapshot_state(c.api, snapshot, 20) == "stored", "the snapshot was not stored")
c.api.call("DELETE", f"/v1/sandboxes/{box}")
c.api.outcome(box)


def result_status():
    return c.api.call("GET", f"/v1/sandboxes/{box}/result")[0]


_ops.stop(collector)
_ops.set_flag(collector, "--store", new)
if CONTROL:
    sh(f"cp -a {old}/. {new}")
c.start(collector)
time.sleep(5)
early = f"the result got {result_status()} and the snapshot read {_ops.snapshot_state(c.api, snapshot)}"

_ops.stop(collector)
sh(f"cp -a {old}/. {new}")
c.start(collector)
need(until(lambda: result_status() == 200, 30), "the result did not come back")
until(lambda: _ops.snapshot_state(c.api, snapshot) == "stored", 20, 1)
state, fork = _ops.snapshot_state(c.api, snapshot), _ops.read_state(c.api, snapshot)
verdict(
    state != "stored" or fork.stdout != "precious" or early.endswith("lost"),
    f"at first {early}; with the whole store in place the result is back, the snapshot reads {state}, and a fork gets {fork}",
)
