# Known issue (Hostile sandboxes): A sandbox can keep what a client sends to a command's stdin in pipes and sockets, beyond its
# `memory_mib`. Its worker is charged for that memory.

"""A command splices its stdin into pipes that it never reads. With --control it copies it there, and runs out of memory."""

import base64

from rig import CONTROL, background, need, small_cluster, until, verdict

LIMIT_MIB, SENT_MIB = 16, 48
KEEPER = f"""
import os
while True:
    _, pipe = os.pipe()
    os.write(pipe, os.read(0, 65536)) if {CONTROL} else os.splice(0, pipe, 65536)
"""

api = small_cluster().up().api
box = api.create_running(idle=True, memory_mib=LIMIT_MIB)
path = f"/v1/sandboxes/{box}/exec"
background(api.call, "POST", path, {"command": ["python3", "-c", KEEPER], "key": "k", "open_stdin": True})


def write(data):
    status, answer = api.call("POST", path + "/stdin", {"key": "k", "data": base64.b64encode(data).decode()})
    return status == 200 and not answer["unwritten"]


need(until(lambda: write(b"x"), 20), "the command did not start")
kept_mib = 0
while kept_mib < SENT_MIB and write(bytes(1 << 20)):
    kept_mib += 1
need(kept_mib > 2, "the command ended early")
verdict(kept_mib > 2 * LIMIT_MIB, f"a sandbox of {LIMIT_MIB} MiB kept {kept_mib} MiB")
