# Known issue (Images): With `writable_root`, the inode numbers of the root's files are too large for a double, so a Node.js program that
# compares them can take two files for one.

"""No fault. A sandbox with `writable_root` reads the inode numbers of the files in /usr/bin.
JavaScript keeps such a number in a double,

so a Node.js program that compares them takes two files for one. On the host the numbers are small.

Promise: a failure of the platform never looks like a program's. With --control the root is
read-only.
"""

from rig import CONTROL, need, small_cluster, verdict

command = ["sh", "-c", "stat -c %i /usr/bin/*"]
seen = small_cluster().up().api.run(writable_root=not CONTROL, command=command)
need(seen.succeeded, seen)
exact = set(map(int, seen.stdout.split()))
rounded = set(map(float, exact))
verdict(len(rounded) < len(exact), f"{len(exact)} inode numbers are {len(rounded)} doubles")
