"""Many processes that are not a sandbox's have its uid, as those of a container whose users are mapped to the same range can.
Promise: a failure of the platform never looks like a program's. The sandbox must succeed or read lost. --control starts no such processes."""
from rig import *

def uid_of_program(worker):
    for pid in list(descendants(worker)):
        with contextlib.suppress(OSError):
            if Path(f"/proc/{pid}/cmdline").read_bytes() == b"sleep\x004.125\x00":
                return int(Path(f"/proc/{pid}/status").read_text().split("Uid:")[1].split()[0])

with Rig() as rig:
    box = rig.begin(command=["sh", "-c", "sleep 4.125; /bin/true; echo done"])
    uid = until(lambda: uid_of_program(rig.p["worker-0"].pid), 2) or broken("the program was not seen")
    threads = f"import os, threading, time; threading.stack_size(1 << 16); os.setuid({uid}); [threading.Thread(target=time.sleep, args=[6]).start() for _ in range({0 if CONTROL else 1100})]"
    with subprocess.Popen([sys.executable, "-c", threads]):
        o = rig.outcome(box)
verdict(not o.succeeded and not o.admitted, f"the program read {o}")
