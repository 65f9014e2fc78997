"""A program of the host, as earlyoom would, kills a sandbox's program. The kernel does not describe its types, so the worker cannot trace.
Promise: a failure of the platform never looks like a program's. The sandbox must read lost. --control kills nothing."""
from rig import *

sh("! [ -d /sys/kernel/btf ] || mount -t tmpfs none /sys/kernel/btf")
with Rig() as rig:
    box = rig.begin(command=["sleep", "2.125"])
    for pid in [] if CONTROL else list(descendants(rig.p["worker-0"].pid)):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_bytes() == b"sleep\x002.125\x00": os.kill(pid, signal.SIGKILL)
    o = rig.outcome(box)
verdict(not o.succeeded and not o.admitted, f"the program read {o}")
