# Known issue (Repairs): If all of a cell's witnesses reboot, get new pods or come back after an hour, while another cell's ledger is down, it
# takes no key until that ledger is back. To go on could run a key twice.

"""The machines of all of cell 0's witnesses reboot while cell 1's ledger is down. Cell 0 then takes
no key until that ledger is back.

Any of those disks could be old, so the witnesses first read every cell's published keys. The
control leaves cell 1's ledger up.
"""

import hashlib
import itertools
import time

from rig import CONTROL, Cluster, need, sh, until, verdict


def keys_of_cell_0(run):
    for key in map(str, itertools.count()):
        digest = hashlib.sha256(f"{run}/{key}".encode()).digest()
        if int.from_bytes(digest[:8], "big") % 2 == 0:
            yield key


cluster = Cluster(
    cells=2, workers=3, slots=64, runtime="simulated", worker_flags=("--spare-slots", 4)
).up()
api = cluster.api
probe_keys = keys_of_cell_0("probe")


def cell_0_serves():
    return api.runs_once(run="probe", key=next(probe_keys), command=["true"])


for key in itertools.islice(keys_of_cell_0("r"), 5):
    api.create(run="r", key=key, command=["echo", key])
other_ledger = [] if CONTROL else cluster.of("ledger", cell=1)
witnesses = cluster.of("worker", cell=0)
cluster.kill(*other_ledger)
time.sleep(1)
cluster.kill(*witnesses)
sh("mount -t tmpfs none /dev/shm")  # a reboot loses their watermarks
cluster.start(*witnesses)
served = until(cell_0_serves, 30, every_s=0.2)
cluster.start(*other_ledger)
need(until(cell_0_serves, 60, every_s=0.2), "cell 0 did not serve even when every node was back")
outcome = "served" if served else "took no key for 30 s"
verdict(not served, f"cell 0 {outcome} after its witnesses had restarted")
