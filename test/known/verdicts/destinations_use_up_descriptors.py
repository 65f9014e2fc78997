"""A worker has the ulimit -n that it asks for, and every slot gets a sandbox with 16 destinations.
Promise: with no fault, nothing is lost. Each must run, or be refused. --control gives each one destination."""
from rig import *

destinations = [f"192.0.2.1:{80 + i}" for i in range(1 if CONTROL else 16)]
with Rig(slots=64, open_files=64 * 17 // 8 + 512, scheduler=[word for d in destinations for word in ("--permit-network", d)]) as rig:
    answers = [rig.create(patience=0, idle=True, allow_network=destinations) for _ in range(64)]
    time.sleep(2)
    states = [rig.state(body["id"]) for code, body in answers if code == 200]
verdict("lost" in states, f"{states.count('lost')} of {len(states)} sandboxes were lost")
