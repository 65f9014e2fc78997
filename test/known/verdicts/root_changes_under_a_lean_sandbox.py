# Known issue (Verdicts): Lean sandboxes, and those of a worker without root, share the inodes of their root. One can wait for a neighbour's lock on a file there,
# and is not `lost` if the host changes that file while it runs. Drain such a worker before you upgrade its host.

"""A file of a named root is written while a lean sandbox runs in it.

Promise: a failure of the platform never looks like a program's. With --control the worker is not
lean.
"""

import shutil
import time

from rig import CONTROL, small_cluster, verdict

cluster = small_cluster()
root = cluster.dir / "root"
(root / "bin").mkdir(parents=True)
shutil.copy("/usr/bin/busybox", root / "bin/sh")
(root / "bin/sleep").symlink_to("sh")
(root / "version").write_text("1")
cluster.worker.flags += ["--root", f"r={root}"] + ([] if CONTROL else ["--lean"])
cluster.up()
script = 'read a </version; /bin/sleep 2; read b </version; [ "$a" = "$b" ]'
box = cluster.api.create_running(root="r", command=["/bin/sh", "-c", script])
time.sleep(0.5)
(root / "version").write_text("2")
seen = cluster.api.outcome(box)
verdict(not seen.succeeded and not seen.blames_platform, f"the program ends with {seen}")
