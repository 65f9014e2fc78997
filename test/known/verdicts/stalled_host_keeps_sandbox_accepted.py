"""The processes that start a worker's sandboxes do not run for 22 s, as when they wait for a lock in a stalled kernel. The worker itself runs on.
Promise: an accepted sandbox starts, or ends with a state that says why not. It must not read accepted after 20 s. --control stops nothing."""
from rig import *

with Rig() as rig:
    holder, *spawners = descendants(rig.p["worker-0"].pid)
    for pid in [] if CONTROL else spawners: os.kill(pid, signal.SIGSTOP)
    code, body = rig.create(command=["true"])
    if code != 200: broken(f"the create got {code}")
    moved = until(lambda: rig.state(body["id"]) != "accepted", 21)
    for pid in spawners:
        with contextlib.suppress(ProcessLookupError): os.kill(pid, signal.SIGCONT)
verdict(not moved, "the sandbox " + ("went on" if moved else "still read accepted after 21 s"))
