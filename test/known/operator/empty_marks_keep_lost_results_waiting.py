# Known issue (Repairs): In S3, results that were stored while the `id-` object was empty cannot be given up as the repair table says.
# They get 503 until they expire.

"""In S3, results that were stored while the `id-` object was empty cannot be given up as the repair table says. They get 503 until they expire.

Trigger: the operator empties `id-` to give up an old copy's results, and later writes text to it again, as operations.md says. One segment of the time between is then deleted,
"but not its .written mark". With --control `id-` is never empty.
Promise (O6, R2): the results of such a segment read result_lost.
"""

import os
import time

from rig import CONTROL, Cluster, need, until, verdict

import _ops
import s3

objects = s3.S3(("127.0.0.1", 9000)).objects
os.environ.update(AWS_ACCESS_KEY_ID="test", AWS_SECRET_ACCESS_KEY="test")
c = Cluster(runtime="simulated")
collector = c.of("collector")[0]
_ops.set_flag(collector, "--store", "s3://results?endpoint=http://127.0.0.1:9000&region=here")
c.up()

[cell_id] = [name for name in list(objects) if "/id-" in name]
if not CONTROL:
    objects[cell_id] = b""
box = c.api.create(run="r", command=["true"])
need(c.api.outcome(box).succeeded, "the result was not stored")
objects[cell_id] = b"any text"

for name in [name for name in list(objects) if name.endswith(".segment")]:
    del objects[name]
_ops.stop(collector)  # which empties its cache
c.start(collector)
time.sleep(3)
until(lambda: c.api.call("GET", f"/v1/sandboxes/{box}/result")[0] == 410, 20, 1)
status, answer = c.api.call("GET", f"/v1/sandboxes/{box}/result")
verdict(status != 410, f"the result of a deleted segment whose mark is there gets {status}: {answer.get('message', '')[-260:]}")
