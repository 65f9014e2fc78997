"""Harbor grades four trials for each core together: packed, with whole cores, and oversold.

Each verifier needs 2 s of CPU within 3.5 s. Run it on a quiet machine, after `make conformance`:

    taskset -c 0-3 python -m benchmarks.packing
"""

import os
import tempfile
import time
from collections import Counter
from pathlib import Path

from tests.cluster import up
from tests.conformance.test_harbor import SMALL, trials, verdict
from tests.registry import serve

TEST = "timeout 3.5 python3 -c 'import time\nwhile time.process_time() < 2: pass'"
SETTINGS = SMALL + "cpus = 1\nstorage_mb = 128\n[verifier]\ntimeout_sec = 10\n[solution]\n"


def main() -> None:
    cores = len(os.sched_getaffinity(0))
    count, lines = 4 * cores, []
    ways = {"packed": (cores, "limit"), "whole": (cores, "auto"), "oversold": (count, "auto")}
    with serve() as registry:
        for name, (declared, mode) in ways.items():
            with (
                up("--workers=1", f"--slots={count}", f"--cpu-millis={1000 * declared}") as cluster,
                tempfile.TemporaryDirectory() as directory,
            ):
                flags, began = [f"--cpus={mode}", f"-k{count}", f"-n{count}"], time.monotonic()
                image = f"{registry}/debian:test"
                results = trials(
                    cluster, Path(directory), "oracle", image, SETTINGS, TEST, flags=flags
                )
                verdicts = Counter(str(verdict(result))[:23] for result in results)
                lines.append(f"{name}: {time.monotonic() - began:.0f} s, {dict(verdicts)}")
    print("\n".join(lines))


if __name__ == "__main__":
    main()
