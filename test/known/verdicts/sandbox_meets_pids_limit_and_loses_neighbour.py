"""A worker is under a pids limit of 200. A program makes 300 processes, which is within its own limit.
Promise: a program cannot get itself or a neighbour lost. --control makes 10."""
from rig import *

with Rig(cgroups=["pids"]) as rig:
    rig.cgroups["pids"]["pids.max"] = 200
    neighbour = rig.begin(command=["sleep", "3"])
    o = rig.run(command=["sh", "-c", f"for i in $(seq {10 if CONTROL else 300}); do sleep 9 & done; exit 1"], memory_mib=256)
    beside = rig.outcome(neighbour)
verdict("lost" in (o.reason, beside.reason), f"the program read {o}, and its neighbour {beside}")
