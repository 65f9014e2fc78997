"""The processes that start a worker's sandboxes do not run for 5 s, as when they wait for a lock in the kernel, or for a CPU.
Promise: nothing is silently queued, so a create is refused, or its sandbox starts within 2 s. --control stops nothing."""
from rig import *

with Rig() as rig:
    holder, *spawners = descendants(rig.p["worker-0"].pid)
    for pid in [] if CONTROL else spawners: os.kill(pid, signal.SIGSTOP)
    code, body = rig.create(command=["true"])
    if code not in (200, 429): broken(f"the create got {code}")
    moved = code == 429 or until(lambda: rig.state(body["id"]) != "accepted", 5)
    for pid in spawners:
        with contextlib.suppress(ProcessLookupError): os.kill(pid, signal.SIGCONT)
verdict(not moved, "the sandbox " + ("did not wait" if moved else "still read accepted after 5 s"))
