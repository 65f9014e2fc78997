"""One worker's certificate keeps its lease, and never says that it has heard of a KillRun. It has no sandbox of that run.
Promise 14: KillRun waits at most 15 s for a worker. docs/security.md lists this as not protected. --control has no intruder."""
from rig import *

with Rig(workers=3, runtime="simulated", tls=True) as rig:
    if not CONTROL: Intruder(rig).join()
    rig.create(run="step", idle=True)
    for passed in until(30):
        code, answer = rig.call("DELETE", "/v1/runs/step?key=k", timeout=30 - passed)
        if code == 200: break
verdict(code != 200, f"KillRun {'returned' if code == 200 else 'had not succeeded after 30 s'}")
