# Known issue (Verdicts): A failure that the kernel does not show to the worker reads as the program's: a kill by a program of the host, where
# the worker is not root or cannot use BPF; a failed read or `O_DIRECT` write, there or on a kernel with no BTF; a `pids` limit outside its
# cgroup namespace; or `kernel.threads-max`, if the host is near that for under a second.

"""A program of the host, as earlyoom would, kills a sandbox's program. The worker may not call bpf,
as one that is not root may not.

Promise: a failure of the platform never looks like a program's. The sandbox must read lost.
--control kills nothing.
"""

import os
import signal

from rig import CONTROL, host, need, small_cluster, verdict

COMMAND = ["sleep", "2.125"]

host.forbid_bpf()
cluster = small_cluster().up()
box = cluster.api.create_running(command=COMMAND)
if not CONTROL:
    pid = need(host.find_program(cluster.worker, *COMMAND), "the program was not seen")
    os.kill(pid, signal.SIGKILL)
seen = cluster.api.outcome(box)
verdict(not seen.succeeded and not seen.blames_platform, f"the program read {seen}")
