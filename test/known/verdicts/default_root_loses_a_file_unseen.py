# Known issue (Verdicts): A sandbox with neither an image nor a named root is not `lost` if it only finds missing a file that the host has just removed from `/usr`.
# Under a worker without root, no change there is noticed at all. Drain a worker before you remove packages from its host.

"""A file of the default root is removed while a sandbox runs in it, before its first read.

Promise: a failure of the platform never looks like a program's. With --control the file is
written instead.
"""

import subprocess
import time
from pathlib import Path

from rig import CONTROL, small_cluster, verdict

cluster = small_cluster()
subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "tmpfs", "/usr/src"], check=True)  # in the test's own mounts
file = Path("/usr/src/version")
file.write_text("1\n")
cluster.up()
box = cluster.api.create_running(command=["/bin/sh", "-c", f'sleep 2; read a <{file}; [ "$a" = 1 ]'])
time.sleep(0.5)
if CONTROL:
    file.write_text("2\n")
else:
    file.unlink()
seen = cluster.api.outcome(box)
verdict(not seen.succeeded and not seen.blames_platform, f"the program ends with {seen}")
