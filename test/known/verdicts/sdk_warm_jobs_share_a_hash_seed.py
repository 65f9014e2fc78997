# Known issue (Verdicts): Jobs with the same `preload` share a hash seed, so a program that depends on the order of a set
# passes or fails with its siblings. Leave `preload` out if that matters.

"""Twelve warm jobs print the hash of one string. With --control they have no `preload`."""

from rig import CONTROL, Cluster, need, until, verdict

from swarmbox import Client, Job

client = Client(Cluster(slots=4).up().api.url)
hashes: list[bytes] = []


def has_enough() -> bool:
    result = client.start(Job(["python3", "-c", "print(hash('a'))"], preload=[] if CONTROL else ["decimal"])).result()
    if not result.cold_reason:
        hashes.append(result.stdout)
    return len(hashes) == 12


need(until(has_enough, 60), "too few jobs ran warm")
verdict(len(set(hashes)) < 12, f"12 jobs had {len(set(hashes))} seeds")
