# Known issue (Verdicts): If a program of the host puts a sandbox's processes in a freezer cgroup, or holds them with a debugger, and leaves the worker's
# helpers running, the time counts against the timeout and `frozen_s` is 0. No signal is sent, so the worker sees nothing.

"""A program that needs 1 s of its 3 is frozen alone for 4 s, by cgroup v1's freezer.

Promise: a failure of the platform never looks like a program's. --control freezes nothing.
"""

import os
import time
from pathlib import Path

from rig import CONTROL, host, need, small_cluster, until, verdict

FREEZER = Path("/sys/fs/cgroup/freezer")
COMMAND = ["sleep", "1.01"]

need(FREEZER.is_dir(), "it needs cgroup v1's freezer")
cluster = small_cluster().up()
box = cluster.api.create(command=COMMAND, timeout_s=3)
pid = need(until(lambda: host.find_program(cluster.worker, *COMMAND), 5, 0.01), "it did not start")
group = FREEZER / f"known-{os.getpid()}"
group.mkdir()
try:
    (group / "cgroup.procs").write_text(str(pid))
    (group / "freezer.state").write_text("THAWED" if CONTROL else "FROZEN")
    time.sleep(4)
finally:
    (group / "freezer.state").write_text("THAWED")
    until(lambda: not (group / "cgroup.procs").read_text(), 10)
    group.rmdir()
seen = cluster.api.outcome(box)
verdict(not seen.succeeded and not seen.blames_platform, f"the program ends with {seen}")
