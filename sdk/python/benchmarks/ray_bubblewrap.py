"""The programs of benchmarks.preload, as Ray tasks that each run bubblewrap.

It needs `pip install ray` and bwrap. A task has no limits, no key and no stored result.
"""

import importlib
import os
import subprocess
import sys

from .preload import MIX, programs, timed

BUBBLEWRAP = """bwrap --unshare-all --die-with-parent --ro-bind /usr /usr --symlink usr/lib /lib
--symlink usr/lib64 /lib64 --ro-bind /etc/alternatives /etc/alternatives --proc /proc --dev /dev
--tmpfs /tmp --clearenv --setenv OMP_NUM_THREADS 1 /usr/bin/python3 -c"""


def contained(text: str) -> bytes:
    return subprocess.run([*BUBBLEWRAP.split(), text], capture_output=True, check=True).stdout


def main() -> None:
    os.environ["RAY_USAGE_STATS_ENABLED"] = "0"
    ray = importlib.import_module("ray")
    ray.init(
        num_cpus=len(os.sched_getaffinity(0)), include_dashboard=False, _node_ip_address="127.0.0.1"
    )
    task = ray.remote(contained)
    ray.get([task.remote("") for _ in range(500)])  # which starts its workers
    todo = programs(int(sys.argv[1]) if sys.argv[1:] else 20_000, MIX)
    with timed("Ray with bubblewrap", len(todo)):
        answers = ray.get([task.remote(program.text) for program in todo])
    assert answers == [program.answer for program in todo]


if __name__ == "__main__":
    main()
