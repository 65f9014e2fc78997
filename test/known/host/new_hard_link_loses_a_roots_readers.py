# Known issue (Workers): A sandbox with no image is `lost` if it reads a file of its root to which the host has just made a hard link,
# as `perf record` and some backups do. The file itself is as it was.

"""The host links to a file of a named root before a sandbox reads it. With --control it copies the file."""

import os
import shutil
import time

from rig import CONTROL, small_cluster, verdict

cluster = small_cluster()
root = cluster.dir / "root"
(root / "bin").mkdir(parents=True)
shutil.copy("/usr/bin/busybox", root / "bin/sh")
(root / "bin/sleep").symlink_to("sh")
(root / "bin/version").write_text("1\n")
cluster.worker.flags += ["--root", f"r={root}"]
cluster.up()
box = cluster.api.create_running(root="r", command=["/bin/sh", "-c", "/bin/sleep 3; read a </bin/version"])
time.sleep(0.5)
(shutil.copy if CONTROL else os.link)(root / "bin/version", cluster.dir / "backup")
seen = cluster.api.outcome(box)
verdict(not seen.succeeded, f"the program ends with {seen}")
