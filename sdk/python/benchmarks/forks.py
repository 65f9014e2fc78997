"""How long snapshots and forks take on one machine: `python -m benchmarks.forks`, as root."""

import statistics
import time
from collections import defaultdict

import swarmbox
from swarmbox import Job
from tests.cluster import up
from tests.registry import serve

# Half of each file is random, so it compresses as source trees do.
SET_UP = """
import os, sys
files, size = map(int, sys.argv[1:])
for n in range(files):
    os.makedirs(f"/work/{n // 100}", exist_ok=True)
    with open(f"/work/{n // 100}/{n}", "wb") as file:
        file.write(os.urandom(size // 2).hex().encode())
"""
READ_ALL = ["sh", "-c", "find /work -type f | xargs cat | wc -c"]
GROUP, DEPTH = 8, 100


def parent_of(client: swarmbox.Client, image: str) -> swarmbox.Sandbox:
    return client.start(Job(["sleep", "600"], image=image, memory_mib=256))


def report(title: str, times: dict[str, list[float]]) -> None:
    print(title)
    for what, seconds in times.items():
        print(f"  {what}: median {statistics.median(seconds):.3f} s, worst {max(seconds):.3f} s")


def groups(client: swarmbox.Client, image: str, files: int, size: int, repeats: int) -> None:
    """A worker has room for only some of a group, so its last fork is on another."""
    times = defaultdict(list)
    for _ in range(repeats):
        with parent_of(client, image) as parent:
            assert parent.exec(["python3", "-c", SET_UP, str(files), str(size)]).ok
            began = time.perf_counter()
            parent.fork(1, key="key")[0].exec(["true"])
            times["to a fork's first command"].append(time.perf_counter() - began)
            forks = parent.fork(GROUP, key="key")
            assert all(fork.exec(["true"]).ok for fork in forks)
            times["to forks on other workers"].append(time.perf_counter() - began)
            assert client.snapshot_state(parent.snapshot(key="key"), wait_s=60) == "stored"
            times["to stored"].append(time.perf_counter() - began)
            assert int(forks[-1].exec(READ_ALL).stdout) == files * size
            for fork in forks:
                fork.kill()
        times["stopped"].append(parent.result().usage.frozen_s)
    report(f"{files} files of {size} bytes, {repeats} times", times)


def chain(client: swarmbox.Client, image: str) -> None:
    box, times = parent_of(client, image), []
    for depth in range(DEPTH):
        with box:
            began = time.perf_counter()
            box = box.fork()[0]
            assert box.exec(["touch", f"/{depth}"]).ok
            times.append(time.perf_counter() - began)
    box.kill()
    report("forks of forks", {"the first ten": times[:10], f"ten at {DEPTH} deep": times[-10:]})


def main() -> None:
    with (
        serve() as registry,
        up("--workers=3", "--slots=6") as cluster,
        swarmbox.Client(cluster.urls) as client,
    ):
        image = f"{registry}/debian:test"
        groups(client, image, 10, 14_000, 10)
        groups(client, image, 10_000, 10_000, 3)
        groups(client, image, 100, 5_000_000, 1)
        chain(client, image)


if __name__ == "__main__":
    main()
