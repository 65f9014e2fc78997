#!/usr/bin/env python3
"""unshare -n local_feeds.py DIR SEED SECONDS WEED runs feeds.py while nodes and a SeaweedFS store are killed, paused and cut off.

It needs root, nft, and a network namespace of its own. A cut drops every packet to and from a node's ports.
"""

import os
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

from nodes import HERE, fault, kill_all, note, up

dir, seed, seconds, weed = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), sys.argv[4]
rng = random.Random(seed)
# SeaweedFS names sockets in /tmp after its ports, so runs side by side must not share any.
PORT = 1100 + 4 * (seed % 1000)


def start_store():
    (dir / "weed").mkdir(parents=True)
    flags = f"""-logtostderr server -dir={dir}/weed -ip=127.0.0.1 -master.telemetry=false -master.electionTimeout=500ms -volume.max=100
        -master.volumeSizeLimitMB=1024 -filer.localSocket={dir}/filer.sock -s3 -s3.localSocket={dir}/s3.sock
        -s3.port={PORT} -master.port={PORT + 1} -volume.port={PORT + 2} -filer.port={PORT + 3}"""
    argv = [weed, *flags.split()]
    pid = subprocess.Popen(argv, stderr=subprocess.DEVNULL).pid
    while subprocess.run(["curl", "-sfm2", "-XPUT", f"http://127.0.0.1:{PORT}/results"], capture_output=True).returncode:
        time.sleep(0.5)
    return {"name": "store", "role": "store", "pid": pid, "argv": argv, "env": os.environ, "program": weed, "url": f":{PORT}"}


def cut(node, for_s):
    note("cut", node["name"], for_s)
    port, table = int(node["url"].split(":")[-1]), node["name"].replace("-", "_")
    ports = f"{port}-{port + 1}" if node["role"] == "ledger" else port
    rules = f"table ip {table} {{ chain input {{ type filter hook input priority 0; tcp dport {ports} drop; tcp sport {ports} drop; }}; }}"
    subprocess.run(["nft", rules], check=True)
    time.sleep(for_s)
    subprocess.run(["nft", f"delete table ip {table}"], check=True)


assert subprocess.check_output(["ip", "-o", "link", "show", "up"]) == b"", "this needs a new network namespace"
subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
store = start_store()
process, nodes, urls = up(dir, f"--slots 100 --store s3://results?endpoint=http://127.0.0.1:{PORT}")
nodes.append(store)
try:
    load, faults = subprocess.Popen([HERE / "feeds.py", urls, dir, str(seconds), str(seed), "25"]), {}
    last_fault = time.monotonic() + seconds - 20
    time.sleep(seconds / 10)
    while time.monotonic() < last_fault:
        role = rng.choice(["scheduler", "scheduler", "collector", "collector", "ledger", "ledger", "store", "worker"])
        do, for_s = rng.choice(["kill", "pause", "cut"]), rng.choice([0.2, 1, 3, 7, 11])
        peers = [n for n in nodes if n["role"] == role]
        for node in rng.sample(peers, rng.choice([1, 1, rng.randint(1, len(peers))])):
            if node["name"] not in faults or not faults[node["name"]].is_alive():
                target, args = (cut, (node, for_s)) if do == "cut" else (fault, (dir, do, node, for_s))
                faults[node["name"]] = threading.Thread(target=target, args=args)
                faults[node["name"]].start()
        time.sleep(rng.uniform(1, 6))
    [f.join() for f in faults.values()]
    load.wait()
finally:
    kill_all(process, nodes)
sys.exit(subprocess.run([HERE / "judge_feeds.py", dir]).returncode or load.returncode)
