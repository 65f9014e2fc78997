# Known issue (Verdicts): On a worker with a pid namespace of its own, as in a container, a server that dies of `EINTR`
# at a pause or a snapshot is not noticed, and the commands that then fail are scored.

"""Trigger, plain use: a sandbox is paused and resumed between two commands. The runner gives the worker its pid namespace.
With --control there is no pause.

Promises V1, and snapshots.md#the-stop: every later command of that sandbox is `unscorable`.
"""

import time

from rig import CONTROL, need, small_cluster, verdict

SERVER = "import ctypes, select\ne = select.epoll()\nctypes.CDLL(None).epoll_wait(e.fileno(), ctypes.create_string_buffer(99), 1, -1)\nopen('died', 'w')\nexit(1)"

api = small_cluster().up().api
box = api.create_running(idle=True)
api.exec(box, "sh", "-c", 'python3 -c "$0" >/dev/null 2>&1 & sleep 1', SERVER)
for call in () if CONTROL else ("pause", "resume"):
    need(api.call("POST", f"/v1/sandboxes/{box}/{call}", {})[0] == 200, f"the {call} failed")
time.sleep(2)
grader = api.exec(box, "sh", "-c", "! [ -e died ]")["exit"]
verdict(grader["exit_code"] and not grader.get("unscorable"), f"the server's test exits with {grader['exit_code']}, unscorable {grader.get('unscorable')!r}")
