"""The worker's disk writes only 1 MiB a second, though it never stands still. A program with a timeout of 4 s writes 16 MiB.
Promise: a failure of the platform never looks like a program's. It must succeed, or read lost. --control leaves the disk as it is."""
from rig import *
from _registry import Registry

with Rig(disk_mib=1400, cgroups=["blkio"]) as rig:
    box = dict(image=Registry().push("task"), disk_mib=100, timeout_s=4, command=["dd", "if=/dev/zero", "of=/log", "bs=64k", "count=256", "oflag=direct"])
    if not rig.run(**box | {"timeout_s": 60}).succeeded: broken("the program does not run")
    disk = os.stat(rig.disk).st_dev
    if not CONTROL: rig.cgroups["blkio"]["blkio.throttle.write_bps_device"] = f"{os.major(disk)}:{os.minor(disk)} {MIB}"
    o = rig.run(**box)
    rig.cgroups["blkio"]["blkio.throttle.write_bps_device"] = f"{os.major(disk)}:{os.minor(disk)} 0"
verdict(not o.succeeded and not o.admitted, f"the program read {o}")
