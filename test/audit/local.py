#!/usr/bin/env python3
"""local.py DIR SEED SECONDS runs record.py on a local cluster while it kills, pauses and drains nodes at random.

Then it kills everything, starts it again, reads everything back, refills every slot, and runs judge.py.
"""

import json
import os
import random
import signal
import subprocess
import sys
import threading
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
SWARMBOX = os.environ.get("SWARMBOX", str(HERE / "../../bin/swarmbox"))
dir, seed, seconds = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
rng, began, record = random.Random(seed), time.monotonic(), str(dir / "record.jsonl")


def note(*what):
    print(f"{time.time():.2f}", *what, flush=True)


def up():
    flags = "--workers 8 --slots 8 --schedulers 3 --cells 2".split()
    process = subprocess.Popen([SWARMBOX, "up", "--dir", dir, *flags], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    assert process.stdout.readline().startswith("ready")
    nodes = json.loads((dir / "cluster.json").read_text())["nodes"]
    for n in nodes:
        n["argv"] = Path(f"/proc/{n['pid']}/cmdline").read_text().split("\0")[:-1]
        n["env"] = dict(x.split("=", 1) for x in Path(f"/proc/{n['pid']}/environ").read_text().split("\0")[:-1])
    return process, nodes, ",".join(n["url"].removeprefix("http://") for n in nodes if n["role"] == "scheduler")


def alive(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().split()[2] != "Z"
    except OSError:
        return False


def fault(do, node, for_s):
    note(do, node["name"], for_s)
    if do == "drain":
        status = subprocess.run([SWARMBOX, "drain", "--dir", dir, node["name"]], capture_output=True).returncode
        give_up = time.monotonic() + 60
        while status == 0 and alive(node["pid"]) and time.monotonic() < give_up:
            time.sleep(0.2)
        note("drain of", node["name"], "refused" if status else "STUCK" if alive(node["pid"]) else "done")
    else:
        os.kill(node["pid"], signal.SIGSTOP if do == "pause" else signal.SIGKILL)
        time.sleep(for_s)
    if do == "pause":
        os.kill(node["pid"], signal.SIGCONT)
    elif not alive(node["pid"]):
        log = open(dir / "logs" / f"{node['name']}.log", "a")
        node["pid"] = subprocess.Popen(node["argv"], executable=SWARMBOX, env=node["env"], stdout=log, stderr=log, start_new_session=True).pid


def kill_all(process, nodes):
    for n in nodes:
        if alive(n["pid"]):
            os.kill(n["pid"], signal.SIGKILL)
    process.terminate()
    process.wait()


process, nodes, urls = up()
try:
    load, faults = subprocess.Popen([HERE / "record.py", "load", urls, record, str(seconds), "40", str(seed)]), {}
    while time.monotonic() - began < seconds:
        time.sleep(rng.uniform(0.5, 5))
        node = rng.choice(nodes + [n for n in nodes if n["role"] == "worker"])
        do, for_s = rng.choice(["kill", "pause"] + ["drain"] * (node["role"] == "worker")), rng.choice([0.5, 3, 8, 11, 17])
        if node["name"] not in faults or not faults[node["name"]].is_alive():
            faults[node["name"]] = threading.Thread(target=fault, args=(do, node, for_s))
            faults[node["name"]].start()
    [f.join() for f in faults.values()]
    load.wait()
    subprocess.run([HERE / "record.py", "refill", urls, record], check=True)
    kill_all(process, nodes)
    process, nodes, urls = up()
    subprocess.run([HERE / "record.py", "readback", urls, record], check=True)
finally:
    kill_all(process, nodes)
sys.exit(subprocess.run([HERE / "judge.py", record]).returncode)
