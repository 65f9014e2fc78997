# Known issue (Verdicts): A short delay can fire a program's own timer, and that failure is scored. That takes a pause or a snapshot of under a tenth of its time,
# a pause of its whole machine for under 0.8 s, or a stall of under a third of its time. Give tests' timers a second to spare, and half as long again as they need.

"""A program lives for 8 s, and fails if any step takes 0.4 s. It is paused for 0.5 s. With --control it is not.

Promise: a failure of the platform never looks like a program's.
"""

import time

from rig import CONTROL, need, small_cluster, verdict

PROGRAM = """import time
times = [time.sleep(0.02) or time.time() for _ in range(400)]
raise SystemExit(max(b - a for a, b in zip(times, times[1:])) > 0.4)"""

api = small_cluster().up().api
box = api.create_running(command=["python3", "-Sc", PROGRAM])
time.sleep(1)
for call in () if CONTROL else ("pause", "resume"):
    need(api.call("POST", f"/v1/sandboxes/{box}/{call}", {})[0] == 200, f"the {call} failed")
    time.sleep(0.5)
result = api.call("GET", f"/v1/sandboxes/{box}/result?wait_s=30")[1]
verdict(result["exit_code"] and not result.get("unscorable"), f"it exits with {result['exit_code']}, unscorable {result.get('unscorable')!r}")
