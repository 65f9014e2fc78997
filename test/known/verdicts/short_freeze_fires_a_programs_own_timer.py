# Known issue (Verdicts): A program whose own timer has under 0.8 s to spare can fail because of one short freeze, and is scored.
# So can one that is stalled for under a third of its time. Give tests' timers a second to spare, and half as long again as they need.

"""A test that needs 2 s of CPU has 2.4 s, and the host stops it for 0.6 s. With --control it is not stopped.

Promise: a failure of the platform never looks like a program's.
"""

import time

from rig import CONTROL, need, small_cluster, until, verdict
from rig.host import find_program, stopped

COMMAND = ["python3", "-Sc", "import time\nbegan = time.time()\nwhile time.process_time() < 2: pass\nraise SystemExit(time.time() - began > 2.4)"]

cluster = small_cluster().up()
box = cluster.api.create_running(command=COMMAND)
need(until(lambda: find_program(cluster.worker, *COMMAND), 2), "the program was not found")
time.sleep(0.3)
with stopped([] if CONTROL else [find_program(cluster.worker, *COMMAND)]):
    time.sleep(0.6)
result = cluster.api.call("GET", f"/v1/sandboxes/{box}/result?wait_s=30")[1]
verdict(result["exit_code"] and not result.get("unscorable"), f"it exits with {result['exit_code']}, unscorable {result.get('unscorable')!r}")
