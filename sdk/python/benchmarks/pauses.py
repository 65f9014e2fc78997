"""Times pauses of one sandbox and of a run: python -m benchmarks.pauses [SANDBOXES [WORKERS]]."""

import statistics
import sys
import time
from collections.abc import Callable

import swarmbox
from tests.cluster import up

ROUNDS, SINGLE_ROUNDS = 3, 20


def seconds_of(call: Callable[[], object]) -> float:
    began = time.monotonic()
    call()
    return time.monotonic() - began


def main(sandboxes: int = 10_000, workers: int = 32) -> None:
    job = swarmbox.Job(["sleep", "3000"], cpu_request_millis=10, memory_mib=8)
    flags = f"--workers={workers}", f"--slots={sandboxes * 5 // 4 // workers + 1}"
    with up(*flags) as cluster, swarmbox.Client(cluster.urls) as client, client.run() as run:
        with client.start(job) as box:
            times = [seconds_of(call) for call in (box.pause, box.resume) * SINGLE_ROUNDS]
        print(f"one sandbox: median {statistics.median(times):.3f} s, worst {max(times):.3f} s")
        run.submit([job] * sandboxes)
        print(f"start of {sandboxes}: {seconds_of(run.flush):.2f} s")
        for _ in range(ROUNDS):
            for call, wanted in (run.pause, sandboxes), (run.resume, 0):
                took = seconds_of(call)
                paused = sum(status.paused for status in client.list(run.name))
                assert paused == wanted, paused
                print(f"{call.__name__} of {sandboxes}: {took:.2f} s", flush=True)
        run.pause()
        print(f"kill of {sandboxes} that are paused: {seconds_of(run.cancel):.2f} s")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
