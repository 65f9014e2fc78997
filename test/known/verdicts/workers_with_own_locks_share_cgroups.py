"""Two workers are in one cgroup, but each has its own /dev/shm, where they keep their locks. So they take the same cgroups for their sandboxes.
The second runs a sandbox and stops, while the first has one that is within its limits.
Promise: a failure of the platform never looks like a program's. The sandbox must succeed or read lost. With --control they share /dev/shm."""
from rig import *

sh("mount -t tmpfs none /dev/shm")  # apart from other tests' workers
with Rig(cgroups=["cpu", "memory"], slots=1) as rig:
    box = rig.begin(command=["sh", "-c", "sleep 30; echo done"])
    def confine():
        for cgroup in rig.cgroups.values(): cgroup.enter()
    mount = "true" if CONTROL else "mount -t tmpfs none /dev/shm"
    worker = f"{BIN} worker --listen 127.0.0.1:10001 --dir {rig.dir}/worker-1 --slots 1 --ledgers 127.0.0.1:6000 --name worker-1"
    rig.p["worker-1"] = subprocess.Popen(["unshare", "-m", "sh", "-c", f"{mount}; exec {worker}"], env=ENV, preexec_fn=confine, stderr=open(f"{rig.dir}/worker-1.log", "w"))
    rig.run(command=["true"])
    rig.stop("worker-1")
    o = rig.outcome(box)
verdict(not o.succeeded and not o.admitted, f"the program read {o}")
