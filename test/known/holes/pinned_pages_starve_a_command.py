# Known issue (Hostile sandboxes): A sandbox can pin cached pages that a neighbour is charged for. The neighbour is then `lost`, or reads
# `out_of_memory` if it has a network or leaves a connection behind, if a command ran out while it had another process or call, or if the
# pages are let go at once.

"""A command reads a file of a shared root, and then uses half of its sandbox's memory, while the
sandbox's own program sleeps.

A neighbour splices the file's pages into pipes that it never reads.

Promise: "A failure of the platform never looks like a program's" (README.md). --control leaves the
neighbour idle.
"""

import os
import subprocess
import time
from pathlib import Path

from rig import CONTROL, Cluster, need, sh, verdict


def make_root(root):
    """It has the program, and a file that is not cached and that nothing else uses."""
    (root / "files").mkdir(parents=True)
    sh(f"gcc -O1 -w -static -o {root}/program -x c {Path(__file__).parent}/_neighbour.c.txt")
    need(subprocess.getoutput(f"stat -f -c %T {root}") != "tmpfs", "TMPDIR must be on a disk")
    with open(root / "files/large", "wb") as file:
        file.write(os.urandom(40 << 20))
        file.flush()
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def unix_ms_after(seconds):
    return str(int((time.time() + seconds) * 1000))


cluster = Cluster(collectors=2, gomaxprocs=4)
make_root(cluster.dir / "root")
cluster.worker.flags += ["--root", f"data={cluster.dir}/root"]
api = cluster.up().api
neighbour = api.create(root="data", idle=True, memory_mib=32)
sleeper = ["/program", "read", "/files/large", unix_ms_after(1000)]
victim = api.create(root="data", command=sleeper, memory_mib=32, timeout_s=100)
begin = unix_ms_after(1)
if not CONTROL:
    api.exec(neighbour, "/program", "splice", "/files/large", begin)
end = api.exec(victim, "/program", "read", "/files/large", begin)
verdict("out_of_memory" in str(end), f"the command ends with {end}")
