# Known issue (Stalls): A host's workers are slow to join and to stop when they have thousands of slots between them. At full size, fresh ones
# once took 50 to 58 s to join, and one on a crowded host takes 9 to 25 s to stop while the others are starting sandboxes.
# Workers that stop hold up those starts too, so their neighbours can refuse creates for a second or two.

# Runs only by name, because it slows the whole host.
"""An idle worker has the cgroups of 1,500 sandboxes, as a crowded host has between its workers. It
gets SIGINT while a neighbour starts sandboxes.

Promise (swarmbox worker --help): "SIGINT stops it at once". It must have ended within 3 s.
--control gives it 15.
"""

import signal
import time

from rig import CONTROL, small_cluster, until, verdict

SLOTS = 15 if CONTROL else 1500

began = time.monotonic()
cluster = small_cluster(workers=2, slots=SLOTS)
cluster.worker.flags += ["--spare-slots", SLOTS, "--lean"]
cluster.up()
joined = time.monotonic()


def ended_beside_a_start():
    cluster.api.try_create(command=["true"])
    return cluster.worker.process.poll() is not None


cluster.worker.process.send_signal(signal.SIGINT)
until(ended_beside_a_start, 150, every_s=0.2)
took = time.monotonic() - joined
verdict(took > 3, f"the worker took {joined - began:.1f} s to join, and {took:.1f} s to stop")
