"""The store refuses any object of over 1 MiB, as one behind a proxy with a limit does. A worker has 300 results of 20 KiB after an outage.

Each would fit. "A recorded result is stored exactly once, within 60 s" (docs/guarantees.md, 7). The limit here is the collector's RLIMIT_FSIZE. --control sets none.
"""
import sys
from pathlib import Path
import resource
from rig import *

rig = Rig(slots=128)
rig.stored("warm", 1)
rig.stop("collector")
ids = [id for _ in range(3) for id in rig.recorded("run", [output(20 << 10)] * 100)]
rig.signal("worker", signal.SIGSTOP)
rig.start("collector-0-0")
if not CONTROL:
    resource.prlimit(rig.p["collector-0-0"].pid, resource.RLIMIT_FSIZE, (MIB, MIB))
rig.signal("worker", signal.SIGCONT)

stored = rig.await_stored(ids, 60)
verdict(stored < len(ids), f"{stored} of {len(ids)} results of 20 KiB were stored within 60 s, and the collector said {rig.log('collector').count('the store is up') - 1} times that the store is up")
