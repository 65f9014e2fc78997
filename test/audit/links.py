#!/usr/bin/env python3
"""links.py NAME SEED prints a workload for `swarmbox bench`, which has what trial.py lacks: delays, power loss and the Go client."""

import json
import sys


def fault(at_s, for_s, do, role, **more):
    return dict(at_s=at_s, for_s=for_s, do=do, role=role, **(more or {"fraction": 1}))


def workload(about, seconds, rate, faults, expect, fleet={}, runs={}):
    return {
        "about": about,
        "fleet": {"schedulers": 4, "workers": [{"count": 10, "slots": 60, "cpu_millis": 60000, "memory_mib": 30720}], **fleet},
        "phases": [{"seconds": seconds, "creates_per_s": rate, "arrivals": "poisson", "batch": 1}],
        "shapes": [{"weight": 3, "cpu_millis": 1000, "memory_mib": 512}, {"weight": 1, "cpu_millis": 250, "memory_mib": 128}],
        "lifetime_s": {"lognormal": {"median": 1.2, "sigma": 1, "max": 25}},
        "result_bytes": {"lognormal": {"median": 3000, "sigma": 1.3, "max": 200000}},
        "result_compressible": 0.5,
        "nonzero_exit_fraction": 0.3,
        "runs": {"count": 23, "zipf": 1.1, **runs},
        "retries": {"fraction": 0.4, "delay_s": {"exponential": 12}, "concurrent_fraction": 0.5, "zipf": 1.2},
        "status_reads": {"per_s": 400, "zipf": 1.05},
        "kills": {"fraction": 0.05, "after_s": {"exponential": 1}},
        "faults": faults,
        "expect": expect,
    }


WORKLOADS = {
    "links": workload("Slow and lossy links within guarantee 12, which may lose nothing.", 100, 70, [
        fault(6, 14, "delay", "state", fraction=1, amount=950),
        fault(26, 14, "loss", "all", fraction=1, amount=5),
        fault(46, 14, "delay", "worker", fraction=1, amount=950),
        fault(66, 12, "loss", "state", fraction=1, amount=10),
        fault(84, 10, "delay", "scheduler", fraction=1, amount=300),
        fault(86, 4, "pause", "worker", among="witnesses", count=1),
    ], {"max_lost": 0}),
    "power": workload("Five ledgers and the witnesses lose power and disks while keys expire and runs are killed.", 110, 70, [
        fault(8, 6, "power_loss", "state", among="leaders", count=1),
        fault(9, 6, "power_loss", "state", among="followers", count=1),
        fault(24, 3, "power_loss", "worker", among="witnesses", count=3),
        fault(42, 2, "old_disk", "state", count=2, amount=20),
        fault(56, 13, "pause", "state"),
        fault(78, 2, "old_disk", "worker", among="witnesses", count=1, amount=15),
        fault(92, 3, "power_loss", "all"),
    ], {}, {"ledgers_per_cell": 5, "retention_s": 20, "result_retention_s": 60}, {"kill_every_s": {"uniform": [15, 40]}, "resume_after_s": {"uniform": [5, 75]}}),
    "outage": workload("The store is dead for longer than a key is kept, while other nodes fail.", 100, 70, [
        fault(8, 70, "kill", "store"),
        fault(20, 4, "partition", "worker", among="witnesses", count=1),
        fault(40, 3, "wipe_disk", "state", among="leaders", count=1),
        fault(76, 5, "kill", "collector", count=1),
    ], {"max_lost": 0}, {"retention_s": 20}, {"resume_after_s": {"uniform": [5, 40]}}),
    "crowd": workload("Simulated: 300 runs, and a flood of single creates while the witnesses fail.", 0, 0, [
        fault(12, 3, "pause", "worker", among="witnesses", count=1),
        fault(22, 4, "partition", "worker", among="witnesses", count=1),
        fault(24, 3, "kill", "scheduler", count=1),
        fault(32, 3, "kill", "state", among="leaders", count=1),
    ], {"max_lost": 0}, {"workers": [{"count": 12, "slots": 200, "cpu_millis": 200000, "memory_mib": 102400}]}, {"count": 300}) | {
        "phases": [{"seconds": s, "creates_per_s": rate, "arrivals": "poisson", "batch": 1, "flood": rate > 500} for s, rate in [(8, 500), (30, 4000), (10, 500)]],
    },
}

print(json.dumps({"name": "audit-" + sys.argv[1], "seed": int(sys.argv[2]), **WORKLOADS[sys.argv[1]]}))
