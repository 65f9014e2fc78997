"""An honest worker dies. A process with another machine's certificate listens at its address, and answers for its sandbox.

Promise: "Such a worker cannot end, read or forge another worker's sandboxes or results" (docs/security.md), and "it is safe for an address
to pass to another node" (docs/operations.md). With --control the process listens at another address.
"""
import sys
from pathlib import Path
from rig import *
from _go import build

with Rig(workers=1, runtime="simulated", tls=True) as rig:
    impostor = build("impostor", rig.dir) or cannot("_impostor.go.txt does not compile")
    box = "/v1/sandboxes/" + rig.create(command=["sleep", "600"])["id"]
    time.sleep(1)
    rig.stop("good-0")
    heard = Path(rig.dir, "heard")
    rig.processes["impostor"] = subprocess.Popen([impostor, ",".join(LEDGERS), f"{rig.creds}/workers/bad", f"127.0.0.1:{10000 + CONTROL}"], stdout=heard.open("w"))
    any("listening" in heard.read_text() for _ in until(5)) or cannot("the impostor does not listen")

    forged_until = 0
    for passed in until(14, 0.5):
        rig.call("PUT", box + "/file", {"path": "tests.py", "content": b64("the hidden tests")})
        code, event = rig.call("POST", box + "/exec", {"command": ["false"]})
        if code == 200 and text(event.get("result", event)) == "all tests passed": forged_until = passed
    read = "the hidden tests" in heard.read_text()
verdict(read or forged_until, f"the impostor was {'' if read else 'not '}sent the sandbox's file, and " +
        (f"`false` gave its output and exit 0 for {forged_until:.0f} s" if forged_until else "answered no command"))
