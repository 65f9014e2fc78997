# Known issue (Images): With `writable_root` on a root that is not on ext4, on a worker that can make no scratch disks, or on Linux 6.7 to 6.19 without a later fix to overlayfs, inode numbers are too large for a double.
# A Node.js program that compares them can then take two files for one. Use an image there.

"""No fault. A sandbox with `writable_root` reads the inode numbers of files in a root on tmpfs.

JavaScript keeps such a number in a double. On the host the numbers are small.

Promise: a failure of the platform never looks like a program's. With --control the root is
read-only.
"""

import shutil
import subprocess

from rig import CONTROL, need, small_cluster, verdict

cluster = small_cluster()
root = cluster.dir / "root"
root.mkdir(parents=True)
subprocess.run(["mount", "-t", "tmpfs", "root", root], check=True)
(root / "bin").mkdir()
for name in "sh", "stat", "true":
    shutil.copy("/usr/bin/busybox", root / "bin" / name)
cluster.worker.flags += ["--root", f"r={root}"]
command = ["sh", "-c", "stat -c %i /bin/*"]
seen = cluster.up().api.run(root="r", writable_root=not CONTROL, command=command)
need(seen.succeeded, seen)
exact = set(map(int, seen.stdout.split()))
rounded = set(map(float, exact))
verdict(len(rounded) < len(exact), f"{len(exact)} inode numbers are {len(rounded)} doubles")
