#!/usr/bin/env python3
"""local.py DIR SEED SECONDS runs record.py on a local cluster while it kills, pauses and drains nodes at random.

Then it kills everything, starts it again, reads everything back, refills every slot, and runs judge.py.
"""

import random
import subprocess
import sys
import threading
import time
from pathlib import Path

from nodes import HERE, fault, kill_all, up

dir, seed, seconds = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
rng, began, record = random.Random(seed), time.monotonic(), str(dir / "record.jsonl")

process, nodes, urls = up(dir, "--slots 8")
try:
    load, faults = subprocess.Popen([HERE / "record.py", "load", urls, record, str(seconds), "40", str(seed)]), {}
    while time.monotonic() - began < seconds:
        time.sleep(rng.uniform(0.5, 5))
        node = rng.choice(nodes + [n for n in nodes if n["role"] == "worker"])
        do, for_s = rng.choice(["kill", "pause"] + ["drain"] * (node["role"] == "worker")), rng.choice([0.5, 3, 8, 11, 17])
        if node["name"] not in faults or not faults[node["name"]].is_alive():
            faults[node["name"]] = threading.Thread(target=fault, args=(dir, do, node, for_s))
            faults[node["name"]].start()
    [f.join() for f in faults.values()]
    load.wait()
    subprocess.run([HERE / "record.py", "refill", urls, record], check=True)
    kill_all(process, nodes)
    process, nodes, urls = up(dir, "--slots 8")
    subprocess.run([HERE / "record.py", "readback", urls, record], check=True)
finally:
    kill_all(process, nodes)
sys.exit(subprocess.run([HERE / "judge.py", record]).returncode)
