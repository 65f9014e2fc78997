# Known issue (Results): A command that logs through `tee` by way of a named pipe, as POSIX shell scripts do, loses its output and exits with 0.

"""Trigger, plain use: mkfifo p; tee log <p & exec >p. With --control it is bash's exec > >(tee log).

Promises I7 (what passes under Docker passes) and Y5 (whole output), and agents.md#commands: the exit waits for a process that copies a pipe.
"""

import base64
import json
import urllib.request

from rig import CONTROL, small_cluster, verdict

REDIRECT = "exec > >(tee log)" if CONTROL else "mkfifo p$$; tee log <p$$ & exec >p$$"

api = small_cluster().up().api
box = api.create_running(idle=True)
stamp = "while read -r line; do date +%s >/dev/null; echo $line; done"


def stdout_of(script):
    body = json.dumps({"command": ["bash", "-c", script]}).encode()
    request = urllib.request.Request(f"{api.url}/v1/sandboxes/{box}/exec", body, api.headers)
    with urllib.request.urlopen(request, timeout=100, context=api.tls) as events:
        return b"".join(base64.b64decode(json.loads(event).get("stdout") or "") for event in events)


short = {}
for name, redirect in {"tee": REDIRECT, "a loop that stamps lines": REDIRECT.replace("tee log", stamp)}.items():
    outputs = [stdout_of(f"{redirect}; seq 50") for _ in range(10)]
    short[name] = sum(len(output.split()) < 50 for output in outputs)
verdict(any(short.values()), f"of 10 commands each, so many lost output: {short}")
