# Known issue (Verdicts): If other processes of the host have a sandbox's uid, they count against its limit, and the forks that fail read as
# its program's. Workers keep off each other's uids, unless a sandbox hides their claims from workers in other containers.

"""Many processes that are not a sandbox's have its uid, as those of a container whose users are
mapped to the same range can.

Promise: a failure of the platform never looks like a program's. The sandbox must succeed or read
lost. --control starts no such processes.
"""

import subprocess
import sys
from pathlib import Path

from rig import CONTROL, host, need, small_cluster, until, verdict

THREADS = """
import os, threading, time
threading.stack_size(1 << 16)
os.setuid({uid})
for _ in range({count}):
    threading.Thread(target=time.sleep, args=[6]).start()
"""

cluster = small_cluster().up()
box = cluster.api.create_running(command=["sh", "-c", "sleep 4.125; /bin/true; echo done"])
pid = until(lambda: host.find_program(cluster.worker, "sleep", "4.125"), 2)
need(pid, "the program was not seen")
uid = Path(f"/proc/{pid}/status").read_text().split("Uid:")[1].split()[0]
with subprocess.Popen(
    [sys.executable, "-c", THREADS.format(uid=uid, count=0 if CONTROL else 1100)]
):
    seen = cluster.api.outcome(box)
verdict(not seen.succeeded and not seen.blames_platform, f"the program read {seen}")
