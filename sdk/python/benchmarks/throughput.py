"""How fast one Python process creates sandboxes and reads their results: `make bench-python`.

The cluster is real, but its sandboxes are simulated so that starting processes is not the limit.
"""

import argparse
import contextlib
import os
import time
from collections.abc import Iterator

import swarmbox
from tests.cluster import up

RESULT_BYTES = 20_000
WORKERS = 40


@contextlib.contextmanager
def timed(count: int, what: str) -> Iterator[None]:
    wall, cpu = time.perf_counter(), time.process_time()
    yield
    wall, cpu_us = time.perf_counter() - wall, (time.process_time() - cpu) / count * 1e6
    print(f"{count / wall:.0f} {what}/s ({count} in {wall:.2f} s, {cpu_us:.0f} us of CPU each)")


def create(client: swarmbox.Client, count: int) -> None:
    with client.run(max_reruns=0) as run:
        with timed(count, "creates"):
            run.submit(
                swarmbox.Job(["sleep", "600"], labels={"n": str(n)}, max_result_bytes=1024)
                for n in range(count)
            )
            run.flush()
        assert len(run._twin._tracker.live) == count, "some jobs were rejected"


def read(client: swarmbox.Client, count: int) -> None:
    """Have each sandbox return the random bytes that it was given, and check every byte."""
    noise = os.urandom(RESULT_BYTES + count)
    jobs = (
        swarmbox.Job(
            ["cat"], key=str(n), stdin=noise[n : n + RESULT_BYTES], max_result_bytes=32_000
        )
        for n in range(count)
    )
    with client.run(max_reruns=0) as run, timed(count, "round trips"):
        run.submit(jobs)
        run.flush()
        with timed(count, "results"):
            unread = set(range(count))
            for outcome in run.results():
                n = int(outcome.key)
                assert isinstance(outcome, swarmbox.Result)
                assert outcome.stdout == noise[n : n + RESULT_BYTES]
                unread.remove(n)
            assert not unread


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--creates", type=int, default=200_000)
    parser.add_argument("--results", type=int, default=50_000)
    args = parser.parse_args()
    slots = 2 * args.creates // WORKERS
    flags = ["--runtime=simulated", f"--workers={WORKERS}", f"--slots={slots}", "--schedulers=2"]
    print(f"simulated sandboxes, {WORKERS} workers, results of {RESULT_BYTES} bytes")
    with up(*flags) as cluster, swarmbox.Client(cluster.urls) as client:
        read(client, args.results)
        create(client, args.creates)


if __name__ == "__main__":
    main()
