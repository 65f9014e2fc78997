"""Two workers share a disk of 1,400 MiB, but not /dev/shm. Each admits a sandbox with a quota of 1,000. Both programs write 900 MiB, and then fail.
Promise: a program cannot get itself lost. Each must read completed, 1, or its create must be refused. --control writes nothing."""
from rig import *
from _registry import Registry

with Rig(slots=1, disk_mib=1400) as rig:
    worker = f"{BIN} worker --listen 127.0.0.1:10001 --dir {rig.disk}/worker-1 --slots 1 --ledgers 127.0.0.1:6000 --name worker-1"
    rig.p["worker-1"] = subprocess.Popen(["unshare", "-m", "sh", "-c", f"mount -t tmpfs none /dev/shm; exec {worker}"], env=ENV, stderr=open(f"{rig.dir}/worker-1.log", "w"))
    image = Registry().push("task")
    script = f"until [ -e /dev/shm/go ]; do sleep 0.1; done; dd if=/dev/zero of=/log bs=1M count={0 if CONTROL else 900}; sleep 3; exit 1"
    answers = [rig.create(image=image, memory_mib=32, disk_mib=1000, command=["sh", "-c", script]) for _ in range(2)]
    boxes = [body["id"] for code, body in answers if code == 200]
    for box in boxes: rig.exec(box, "touch", "/dev/shm/go")
    seen = [rig.outcome(box) for box in boxes]
verdict(any(o.reason == "lost" for o in seen), "the programs read " + "; ".join(map(str, seen)))
