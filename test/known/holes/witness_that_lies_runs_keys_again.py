# Known issue (Hostile nodes): A witness that has been taken over can answer falsely, so that a key gets a second sandbox.

"""A witness is taken over, and says that every candidate has won its key. The other two witnesses
are honest, and know better.

Promise 2. docs/security.md lists this as not protected. With --control the witness only dies.
"""

import time

from _intruder import Intruder, build
from rig import CONTROL, Cluster, spawn, verdict


def create_all(api):
    return [api.create(run="step", key=f"k{n}", command=["sleep", "600"]) for n in range(60)]


cluster = Cluster(collectors=2, workers=0, slots=200, runtime="simulated", tls=True, gomaxprocs=4)
# Claimants ask the first seat, which goes to the first worker to join.
witness = cluster.add_worker(name="bad-0")
witness.flags += ["--slots", 1]
cluster.up()
for _ in range(8):
    cluster.add_worker()
cluster.up()
before = create_all(cluster.api)

liar = build(cluster, "liar")
panel = Intruder(cluster).join("bad-1", boot=1)["panel"]
cluster.kill(witness)
if not CONTROL:
    spawn([*liar, witness.address, panel["life"]])
time.sleep(1.5)
twice = sum(old != new for old, new in zip(before, create_all(cluster.api), strict=True))
verdict(twice, f"{twice} of 60 keys of live sandboxes got a second one")
