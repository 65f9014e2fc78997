# Known issue (Verdicts): A sandbox with `writable_root`, a lean one, or one of a worker without root is not `lost` if its root changes on the
# host while it runs. Its program can then fail for having seen two versions of a file. Drain such a worker before you upgrade its host.

"""A file of a named root is written while a sandbox with `writable_root` runs in it.

Promise: a failure of the platform never looks like a program's. With --control the root is
read-only.
"""

import shutil
import time

from rig import CONTROL, small_cluster, verdict

cluster = small_cluster()
root = cluster.dir / "root"
(root / "bin").mkdir(parents=True)
shutil.copy("/usr/bin/busybox", root / "bin/sh")
(root / "version").write_text("1")
cluster.worker.flags += ["--root", f"r={root}"]
cluster.up()
script = 'read a </version; sleep 2; read b </version; [ "$a" = "$b" ]'
box = cluster.api.create_running(root="r", writable_root=not CONTROL, command=["/bin/sh", "-c", script])
time.sleep(0.5)
(root / "version").write_text("2")
seen = cluster.api.outcome(box)
verdict(not seen.succeeded and not seen.blames_platform, f"the program ends with {seen}")
