"""machines_stall BINARY schedulers|witnesses|workers SEED: the tail of accept, when such machines stop at random.

The machines are loopback addresses, and the sandboxes are simulated. All nodes of each machine of that kind get SIGSTOP about twice
a second, for 15 ms or more. It prints times and judges none, so run it by hand, in turns with another build.
"""

import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

BINARY, STALLING, SEED = sys.argv[1], sys.argv[2], int(sys.argv[3])
# Stand-ins need several cells and many schedulers, and a hurried lane needs all of its cell's creates.
CELLS, SCHEDULERS, PER_S = (2, 16, 500) if STALLING == "schedulers" else (1, 1, 1500)
SECONDS, WORKERS, SLOTS = 20, 17, 400
GROUPS = [(1, "load stores"), (min(4, SCHEDULERS), "schedulers"), (1, "ledgers"), (3, "witnesses"), (7, "workers")]
KINDS = [runs for count, runs in GROUPS for _ in range(count)]
MACHINES = len(KINDS)

workload = json.loads((Path(__file__).parents[2] / "workloads/kestrel-singles.json").read_text())
workload |= {
    "fleet": {"schedulers": SCHEDULERS, "workers": [{"count": WORKERS, "slots": SLOTS, "cpu_millis": 1000 * SLOTS, "memory_mib": 512 * SLOTS}]},
    "phases": [{"seconds": SECONDS, "creates_per_s": PER_S, "arrivals": "poisson", "batch": 1}],
    "lifetime_s": {"exponential": 2},
    "result_bytes": {"fixed": 100},
    "runs": {"count": 4, "zipf": 1.1},
    "status_reads": {"per_s": 100, "zipf": 1.1},
    "expect": {},
}
layout = {"cells": CELLS, "groups": [{"machines": count, "runs": runs.split()} for count, runs in GROUPS]}


def signal_all(pids, number):
    for pid in pids:
        os.kill(pid, number)


def stall(machine, number, start):
    draw = random.Random(SEED * MACHINES + number)
    time.sleep(start - time.time())
    nodes = [int(pid) for task in Path(f"/proc/{machine.pid}/task").iterdir() for pid in (task / "children").read_text().split()]
    while time.sleep(draw.expovariate(2)) or time.time() < start + SECONDS:
        signal_all(nodes, signal.SIGSTOP)
        time.sleep(0.015 * draw.paretovariate(2))
        signal_all(nodes, signal.SIGCONT)


with tempfile.TemporaryDirectory(dir="/dev/shm") as folder:
    at = Path(folder)
    (at / "workload.json").write_text(json.dumps(workload))
    (at / "layout.json").write_text(json.dumps(layout))
    hosts = ",".join(f"127.77.{3 + SEED}.{1 + number}" for number in range(MACHINES))
    command = f"{BINARY} bench machine {at}/layout.json {at}/workload.json --hosts {hosts} --runtime simulated --report {at}/report.json"
    machines = [
        subprocess.Popen(f"{command} --number {n} --dir {at}/{n}".split(), text=True, stdout=subprocess.DEVNULL if n else subprocess.PIPE, stderr=subprocess.STDOUT)
        for n in range(MACHINES)
    ]
    for line in machines[0].stdout:
        if "the load begins at" in line:
            start = int(line.split("begins at ")[1].split(",")[0])
            for number, machine in enumerate(machines):
                if KINDS[number] == STALLING:
                    threading.Thread(target=stall, args=(machine, number, start)).start()
    for machine in machines:
        machine.wait()
    report = json.loads((at / "report.json").read_text())
    print(*(f"{name} {report[name]:.4g}," for name in ("accept_p50_ms", "accept_p99_ms", "attempts_per_create")), report["slowest"]["accept"])
    for violation in report["violations"] or []:
        print("broken:", violation["rule"], violation["summary"])
