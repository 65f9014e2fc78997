# Runs only by name, because it slows the whole host.
"""An idle worker has the cgroups of 1,500 sandboxes, as a crowded host has between its workers. It gets SIGINT while a neighbour starts sandboxes.
Promise (swarmbox worker --help): "SIGINT stops it at once". It must have ended within 3 s. --control gives it 15."""
from rig import *

slots, began = 15 if CONTROL else 1500, time.monotonic()
with Rig(workers=[("--spare-slots", slots, "--lean"), ()], slots=slots) as rig:
    joined = time.monotonic()
    rig.p["worker-0"].send_signal(signal.SIGINT)
    until(lambda: rig.create(command=["true"]) and rig.p["worker-0"].poll() is not None, 150, step=0.2)
    took = time.monotonic() - joined
verdict(took > 3, f"the worker took {joined - began:.1f} s to join, and {took:.1f} s to stop")
