# Known issue (Verdicts): A worker with `--allow-untraced`, as each without root is, can pass on its host's failure as a program's own.
# A child that the host kills gives its parent an exit code, which is scored. Do not train on such a worker's results.

"""The host kills a program's child. With --control the worker has root, and traces the kernel.

Promise: a failure of the platform never looks like a program's.
"""

import os
import signal

from rig import CONTROL, host, need, small_cluster, until, verdict

cluster = small_cluster(tls=True)
if not CONTROL:
    cluster.take_root_from(cluster.worker)
box = cluster.up().api.create_running(command=["sh", "-c", "sleep 904 || exit 1"])
need(until(lambda: host.find_program(cluster.worker, "sleep", "904"), 30), "the child was not found")
os.kill(host.find_program(cluster.worker, "sleep", "904"), signal.SIGKILL)
seen = cluster.api.outcome(box)
verdict(not seen.blames_platform, f"the program ends with {seen}")
