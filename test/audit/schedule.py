#!/usr/bin/env python3
"""schedule.py SEED prints a workload for `swarmbox bench`, with random overlapping faults."""

import json
import random
import sys

seed = int(sys.argv[1])
rng = random.Random(seed)
NETWORK = ["partition", "partition_one_way", "partition_inbound", "split"]
MENU = {
    "worker": ["kill", "pause", "power_loss", "power_loss", "full_disk", "torn_spool", *NETWORK],
    "state": ["kill", "pause", "power_loss", "slow_disk", *NETWORK],
    "scheduler": ["kill", "pause", "partition"],
    "collector": ["kill", "pause", "partition_one_way"],
    "store": ["kill", "pause"],
}
faults = [{"at_s": 4, "for_s": 2, "do": rng.choice(["wipe_disk", "old_disk"]), "role": "state", "count": 1, "amount": 3}]
for at_s in sorted(rng.uniform(8, 50) for _ in range(9)):
    role = rng.choice(["worker", "worker", "state", *MENU])
    fault = {"at_s": round(at_s, 1), "for_s": rng.choice([1, 4.5, 9, 10.5, 13]), "do": rng.choice(MENU[role]), "role": role}
    faults.append(fault | {"count": rng.choice([1, 2, 3]) if role == "worker" else 1})
faults.append({"at_s": 68, "for_s": rng.choice([1, 12]), "do": "power_loss", "role": "all", "fraction": 1})
workload = {
    "name": f"audit-{seed}",
    "seed": seed,
    "fleet": {"schedulers": 3, "cells": 2, "workers": [{"count": 12, "slots": 40, "cpu_millis": 40000, "memory_mib": 20480}]},
    "phases": [{"seconds": 95, "creates_per_s": 40, "arrivals": "poisson", "batch": 2}],
    "shapes": [{"weight": 3, "cpu_millis": 1000, "memory_mib": 512}, {"weight": 1, "cpu_millis": 250, "memory_mib": 1024}],
    "lifetime_s": {"lognormal": {"median": 1.5, "sigma": 1.2, "max": 25}},
    "result_bytes": {"lognormal": {"median": 8000, "sigma": 1.2, "max": 400000}},
    "nonzero_exit_fraction": 0.3,
    "runs": {"count": 3, "zipf": 1.1},
    "retries": {"fraction": 0.4, "delay_s": {"exponential": 8}, "concurrent_fraction": 0.5, "zipf": 1.2},
    "status_reads": {"per_s": 400, "zipf": 1.05},
    "kills": {"fraction": 0.08, "after_s": {"exponential": 1}},
    "faults": faults,
}
print(json.dumps(workload, indent=1))
