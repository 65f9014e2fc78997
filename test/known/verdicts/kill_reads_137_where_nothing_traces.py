"""A program of the host, as earlyoom would, kills a sandbox's program. The worker may not call bpf, as one that is not root may not.
Promise: a failure of the platform never looks like a program's. The sandbox must read lost. --control kills nothing."""
from rig import *
import ctypes, struct

BPF, SET_SECCOMP, FILTER = 321, 22, 2
rules = [(0x20, 0, 0, 0), (0x15, 0, 1, BPF), (6, 0, 0, 0x50001), (6, 0, 0, 0x7fff0000)]  # that call gets EPERM, and the rest are allowed
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *rule) for rule in rules))
if ctypes.CDLL(None).prctl(SET_SECCOMP, FILTER, struct.pack("HP", len(rules), ctypes.addressof(code))): broken("it needs seccomp")
with Rig() as rig:
    box = rig.begin(command=["sleep", "2.125"])
    for pid in [] if CONTROL else list(descendants(rig.p["worker-0"].pid)):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_bytes() == b"sleep\x002.125\x00": os.kill(pid, signal.SIGKILL)
    o = rig.outcome(box)
verdict(not o.succeeded and not o.admitted, f"the program read {o}")
