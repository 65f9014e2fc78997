"""How soon a fork answers, and how fast it reads: `python -m benchmarks.shared_forks [REPEATS]`.

It needs root. Each read is timed inside its sandbox, beside that in a parent or a new sandbox.
"""

import sys
import time
from collections import defaultdict

import swarmbox
from benchmarks.forks import SET_UP, report
from swarmbox import Job
from tests.cluster import up
from tests.registry import serve

# With "stat", it does what `git status` does to a tree that has not changed.
WALK = """
import os, sys, time, zlib
began = time.perf_counter()
for directory, _, names in os.walk(sys.argv[2]):
    for path in (os.path.join(directory, name) for name in names):
        if sys.argv[1] == "stat" or os.path.islink(path):
            os.lstat(path)
        else:
            with open(path, "rb") as file:
                zlib.crc32(file.read())
print(time.perf_counter() - began)
"""


def walk(box: swarmbox.Sandbox, how: str, top: str) -> float:
    return float(box.exec(["python3", "-c", WALK, how, top]).stdout)


def measure(
    client: swarmbox.Client, job: Job, files: int, size: int, end: bool
) -> dict[str, float]:
    times = {}
    with client.start(job) as parent:
        times["a new sandbox looks at the image's files"] = walk(parent, "stat", "/usr")
        assert parent.exec(["python3", "-c", SET_UP, str(files), str(size)]).ok
        times["the parent reads its files"] = walk(parent, "read", "/work")
        began = time.perf_counter()
        image = parent.snapshot(key="key", end=end)
        times["the call"] = time.perf_counter() - began
        with client.start(Job([], idle=True, image=image, memory_mib=job.memory_mib)) as fork:
            assert fork.exec(["true"]).ok
            times["to the fork's first command"] = time.perf_counter() - began
            times["the fork reads those files"] = walk(fork, "read", "/work")
            times["the fork looks at the image's files"] = walk(fork, "stat", "/usr")
        assert client.snapshot_state(image, wait_s=60) == "stored"
        client.remove_image(image)
    return times


def main() -> None:
    repeats = int(sys.argv[1]) if sys.argv[1:] else 5
    with serve() as registry, up("--workers=1") as cluster, swarmbox.Client(cluster.urls) as client:
        image = f"{registry}/debian:test"
        job = Job(["sleep", "600"], image=image, memory_mib=2048, whole_image=True)
        measure(client, job, 1, 2, end=False)  # which reads the image into the page cache
        for files, size in (10_000, 10_000), (10, 14_000), (100, 5_000_000):
            for end in True, False:
                times = defaultdict(list)
                for _ in range(repeats):
                    for what, seconds in measure(client, job, files, size, end).items():
                        times[what].append(seconds)
                fate = "ends" if end else "runs on"
                report(f"{files} files of {size} bytes, and the parent {fate}", times)


if __name__ == "__main__":
    main()
