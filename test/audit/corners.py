#!/usr/bin/env python3
"""corners.py NAME SEED prints a workload for `swarmbox bench` that goes into one corner of the promises."""

import json
import random
import sys

name, seed = sys.argv[1], int(sys.argv[2])
rng = random.Random(seed)
STEADY = {"worst_second_fraction": 0.95, "max_lost": 0}


def fault(at_s, for_s, do, role, **victims):
    if not {"count", "fraction", "names"} & victims.keys():
        victims["count"] = 1
    return {"at_s": round(at_s + rng.random(), 2), "for_s": for_s, "do": do, "role": role, **victims}


def load(seconds, per_s, batch, workers, slots, cells=1):
    return {
        "fleet": {"schedulers": 3, "cells": cells, "workers": [{"count": workers, "slots": slots}]},
        "phases": [{"seconds": seconds, "creates_per_s": per_s, "arrivals": "poisson", "batch": batch}],
    }


def full():
    """Eight times what the fleet holds. Refusals stay quick while one node at a time fails."""
    hits = [("kill", "worker"), ("pause", "state"), ("kill", "collector"), ("kill", "state"), ("power_loss", "worker"), ("kill", "scheduler")]
    faults = [fault(8 + 9 * i, 3, *hit) for i, hit in enumerate(hits)]
    return load(65, 400, 16, 14, 11, 2) | {"faults": faults, "expect": {"refuse_p99_ms": 100, "exercises": ["P5.refused-is-final"]}}


def spool():
    """Needs --node-flag worker:--spool-mib=16. The checker knows of no spool, so P5.room and P11 must break, and nothing else."""
    faults = [fault(5, 70, "kill", "store"), fault(40, 2, "power_loss", "worker", count=2), fault(55, 1, "kill", "worker", fraction=1)]
    return load(105, 40, 4, 6, 60) | {"result_bytes": {"uniform": [0, 200000]}, "faults": faults}


def wiped():
    """Workers, witnesses and ledgers lose their disks in turn, some while results cannot be shipped."""
    faults = [fault(30, 25, "pause", "store")]
    for i in range(9):
        role, among = [("worker", "witnesses"), ("worker", "non_witnesses"), ("state", "leaders")][i % 3]
        faults.append(fault(8 + 9 * i, rng.choice([0.2, 2, 4]), rng.choice(["wipe_disk", "old_disk"]), role, among=among, amount=6))
    retries = {"fraction": 0.9, "delay_s": {"uniform": [0, 40]}, "concurrent_fraction": 0.3, "zipf": 0}
    return load(100, 50, 5, 6, 120) | {"retries": retries, "faults": faults}


def outage():
    """The store is gone for 100 s, and meanwhile nodes fail that may lose no sandbox."""
    hits = [("power_loss", "state"), ("kill", "collector"), ("partition", "worker"), ("kill", "scheduler"), ("wipe_disk", "state")]
    faults = [fault(6, 100, rng.choice(["kill", "pause"]), "store")] + [fault(18 + 21 * i, 4, *hit) for i, hit in enumerate(hits)]
    return load(125, 80, 2, 12, 90, 2) | {"faults": faults, "expect": STEADY | {"exercises": ["P11.store-down"]}}


def frozen():
    """Each service in turn is frozen for 3 s, twice."""
    hits = [("state", {"among": "leaders"}), ("state", {"among": "followers"}), ("collector", {"fraction": 1}), ("store", {}), ("scheduler", {})]
    hits = 2 * (hits + [("worker", {"among": "witnesses"}), ("worker", {"among": "non_witnesses"})])
    rng.shuffle(hits)
    faults = [fault(5 + 7 * i, 3, "pause", role, **victims) for i, (role, victims) in enumerate(hits)]
    return load(108, 150, 6, 24, 60, 2) | {"faults": faults, "expect": STEADY | {"exercises": ["P12.no-central-store"]}}


def hot():
    """Run it under taskset, on three CPUs: some 50 sandboxes spin while nodes fail."""
    faults = [fault(12, 4, "kill", "state", among="leaders"), fault(25, 17, "partition", "worker"), fault(48, 13, "pause", "worker"), fault(68, 0.2, "kill", "worker")]
    return load(85, 12, 2, 5, 40) | {"burn_fraction": 1, "lifetime_s": {"uniform": [1, 8]}, "faults": faults, "expect": {"exercises": ["P8.fence"]}}


def restarts():
    """Workers that hold hundreds of sandboxes are killed and started at once, some again as they start."""
    faults = []
    for at_s in range(20, 100, 20):
        names = [f"worker-{n}" for n in rng.sample(range(30), rng.choice([3, 15, 30]))]
        faults += [fault(at_s, 0.05, "kill", "worker", names=names), fault(at_s + 2, 0.05, "kill", "worker", names=names[::2])]
    return load(110, 400, 20, 30, 300, 2) | {"lifetime_s": {"exponential": 25}, "faults": faults, "expect": {"worst_second_fraction": 0.95}}


def verdicts():
    """Workers go silent at about the moment that the whole ledger restarts. None may read lost while it lives."""
    faults = []
    for at_s in range(12, 130, 28):
        faults.append(fault(at_s, rng.choice([0.2, 1, 3]), rng.choice(["kill", "power_loss"]), "state", fraction=1))
        names = rng.sample(range(12), 3)
        for n, do in zip(names, ["pause", "partition", rng.choice(["partition_one_way", "partition_inbound"])]):
            faults.append(fault(at_s + rng.uniform(-4, 2), rng.choice([8, 12, 18]), do, "worker", names=[f"worker-{n}"]))
    return load(150, 50, 3, 12, 150) | {"lifetime_s": {"exponential": 15}, "faults": faults, "expect": {"exercises": ["P8.fence", "P9.lost-is-dead"]}}


def cuts():
    """Cuts of 5 s lose nothing. Run it beside 40,000 idle threads, so that the host is crowded and leases are at their shortest."""
    kinds = ["partition", "partition_one_way", "partition_inbound", "pause"]
    hits = [(do, role, victims) for do in kinds for role, victims in [("worker", {"count": 8}), ("state", {"fraction": 1}), ("state", {"among": "leaders"})]]
    rng.shuffle(hits)
    faults = [fault(8 + 12 * i, 5, do, role, **victims) for i, (do, role, victims) in enumerate(hits)]
    return load(155, 60, 3, 24, 80) | {"lifetime_s": {"exponential": 10}, "faults": faults, "expect": {"max_lost": 0}}


def backlog():
    """Run it with --seaweed. Over 1 GB of results wait out a store outage, and nodes fail as they catch up."""
    hits = [("kill", "collector", {}), ("kill", "scheduler", {}), ("power_loss", "state", {"among": "leaders"})]
    faults = [fault(5, 75, rng.choice(["kill", "pause"]), "store")] + [fault(84 + 6 * i, 3, do, role, **victims) for i, (do, role, victims) in enumerate(hits)]
    return load(125, 200, 4, 16, 120, 2) | {"result_bytes": {"exponential": 80000}, "faults": faults, "expect": STEADY | {"exercises": ["P11.store-down"]}}


def blackout():
    """The ledgers come back one by one from a long loss of power. Some workers stay silent well after that."""
    faults = []
    for at_s in (12, 72):
        down_s = rng.uniform(8, 20)
        faults += [fault(at_s, round(down_s + rng.uniform(0, 4), 1), "power_loss", "state", names=[f"ledger-{n}"]) for n in range(3)]
        for n, do in zip(rng.sample(range(12), 4), ["pause", "partition", "power_loss", "partition_one_way"]):
            faults.append(fault(at_s + rng.uniform(-3, 3), round(down_s + rng.uniform(10, 26), 1), do, "worker", names=[f"worker-{n}"]))
    reads = {"per_s": 3000, "zipf": 0.3}
    return load(135, 80, 4, 12, 200) | {"lifetime_s": {"exponential": 15}, "status_reads": reads, "faults": faults, "expect": {"exercises": ["P8.fence", "P7.answered"]}}


def stalls():
    """The disk of each ledger leader in turn stalls, under the load of ledger-disk-slow-or-full."""
    faults = [fault(4 + 16 * i, 6, "slow_disk", "state", among="leaders", amount=ms) for i, ms in enumerate(rng.sample([300, 500, 500, 500, 500, 800, 2000], 7))]
    retries = {"fraction": 0.3, "delay_s": {"exponential": 8}, "concurrent_fraction": 0.3, "zipf": 1.1}
    phases = [{"seconds": 115, "creates_per_s": 40, "arrivals": "uniform", "batch": 1}]
    return load(115, 40, 1, 6, 150) | {"phases": phases, "retries": retries, "faults": faults, "expect": STEADY}


corner = {f.__name__: f for f in (full, spool, wiped, outage, frozen, hot, restarts, verdicts, cuts, backlog, blackout, stalls)}[name]
workload = {
    "name": f"audit-{name}-{seed}",
    "about": corner.__doc__,
    "seed": seed,
    "then": "cancel",
    "lifetime_s": {"lognormal": {"median": 2, "sigma": 1, "max": 30}},
    "result_bytes": {"lognormal": {"median": 12000, "sigma": 1, "max": 300000}},
    "nonzero_exit_fraction": 0.25,
    "runs": {"count": 4, "zipf": 1},
    "retries": {"fraction": 0.3, "delay_s": {"exponential": 10}, "concurrent_fraction": 0.4, "zipf": 1.1},
    "status_reads": {"per_s": 500, "zipf": 0.5},
    "kills": {"fraction": 0.05, "after_s": {"exponential": 1}},
} | corner()
workload["faults"].sort(key=lambda f: f["at_s"])
print(json.dumps(workload, indent=1))
