# Known issue (Images): While collectors are on an old copy of the store, a create in build:TAG silently runs the image that the tag
# had before.

"""While collectors are on an old copy of the store, a create in build:TAG silently runs the image that the tag had before.

Trigger: a store is moved with two copies, and the collector is started on the new place before the last copy. The tag was built again between the two.
Results of that time get 503, as promised. With --control the last copy comes first.
Promise (D5, R2): a create that is sent after a tagged build has returned gets the new image, and a store that is old gives 503.
"""

import time

from rig import CONTROL, Cluster, need, sh, verdict
from rig.images import serve_image

import _ops

image = serve_image()
c = Cluster().up()
collector, old, new, context = c.of("collector")[0], c.dir / "store", c.dir / "new-store", c.dir / "context"
context.mkdir()
(context / "Dockerfile").write_text(f"FROM {image}\nCOPY state /state\n")


def build(text):
    (context / "state").write_text(text)
    built = _ops.cli(c, "build", "--tag", "grader", context)
    need(built.returncode == 0, f"the build failed: {built.stderr}")
    need(_ops.read_state(c.api, "build:grader").stdout == text, "the tag did not move")


build("faulty")
sh(f"cp -a {old} {new}")
build("mended")

_ops.stop(collector)
_ops.set_flag(collector, "--store", new)
if CONTROL:
    sh(f"cp -a {old}/. {new}")
c.start(collector)
time.sleep(5)
outcome = _ops.read_state(c.api, "build:grader", within_s=5)
verdict(outcome.stdout == "faulty", f"the tag was last built with 'mended', and a create in it gave {outcome}, with {outcome.stdout!r}")
