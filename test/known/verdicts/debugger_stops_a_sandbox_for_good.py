# Known issue (Clients): Once a debugger of the host has stopped one of a sandbox's processes, or the host has moved one in cgroup v1's freezer,
# none of that sandbox's later commands that last over 0.8 s can be scored. The worker does not see such a stop end.

"""The host traces a background process for a moment. A later command takes 1.5 s. With --control nothing is traced.

Promise: an outcome is held back only if the platform has delayed it.
"""

import ctypes
import os

from rig import CONTROL, host, need, small_cluster, until, verdict

SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17

cluster = small_cluster().up()
box = cluster.api.create_running(command=["sleep", "903"])
need(until(lambda: host.find_program(cluster.worker, "sleep", "903"), 30), "the program was not found")
pid, ptrace = host.find_program(cluster.worker, "sleep", "903"), ctypes.CDLL(None).ptrace
if not CONTROL:
    need(ptrace(SEIZE, pid, None, None) == ptrace(INTERRUPT, pid, None, None) == 0, "the program cannot be traced")
    os.waitpid(pid, 0)
    need(ptrace(DETACH, pid, None, None) == 0, "the program cannot be let go")
ending = cluster.api.exec(box, "sleep", "1.5")["exit"]
verdict(ending.get("unscorable"), f"the later command has frozen_s {ending['usage']['frozen_s']}")
