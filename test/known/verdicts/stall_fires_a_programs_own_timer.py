# Known issue (Verdicts): Where CPU is oversold or requested below the limit, a program's own timers count its waits, so a sound test can fail by its runner's timeout.
# The result is scored, and only `usage.stalled_s` shows it. Stalls are estimates, so a program that is too slow can also get twice its timeout, or more if it is written to.

"""A program gives 1 s of work 2 s by its own clock, on a CPU that four neighbours want.

Promise: a failure of the platform never looks like a program's. --control has no neighbours.
"""

import os

from rig import CONTROL, small_cluster, verdict

WORK = "import time\nwhile time.process_time() < 1: pass"

api = small_cluster().up().api
pinned = ["taskset", "-c", str(min(os.sched_getaffinity(0)))]
for _ in range(0 if CONTROL else 4):
    api.create_running(command=[*pinned, "sh", "-c", "while :; do :; done"])
seen = api.run(command=[*pinned, "timeout", "2", "python3", "-c", WORK])
verdict(not seen.succeeded and not seen.blames_platform, f"the program ends with {seen}")
