# Known issue (Verdicts): A sandbox with no image is not `lost` if it only finds missing a file that the host has just removed from its root.
# A worker without root notices no change of its root at all. Drain a worker before you remove packages from its host.

"""A file of a named root is removed while a sandbox runs in it, before its first read.

Promise: a failure of the platform never looks like a program's. With --control the file is
written instead.
"""

import shutil
import time

from rig import CONTROL, small_cluster, verdict

cluster = small_cluster()
root = cluster.dir / "root"
(root / "bin").mkdir(parents=True)
shutil.copy("/usr/bin/busybox", root / "bin/sh")
(root / "bin/sleep").symlink_to("sh")
(root / "bin/version").write_text("1")
cluster.worker.flags += ["--root", f"r={root}"]
cluster.up()
script = '/bin/sleep 2; read a </bin/version; [ "$a" = 1 ]'
box = cluster.api.create_running(root="r", command=["/bin/sh", "-c", script])
time.sleep(0.5)
if CONTROL:
    (root / "bin/version").write_text("2")
else:
    (root / "bin/version").unlink()
seen = cluster.api.outcome(box)
verdict(not seen.succeeded and not seen.blames_platform, f"the program ends with {seen}")
