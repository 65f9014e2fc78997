"""The programs of benchmarks.preload in bubblewrap, with no limits, keys or stored results."""

import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

from .preload import MIX, Program, programs, timed

BUBBLEWRAP = """bwrap --unshare-all --die-with-parent --ro-bind /usr /usr --symlink usr/lib /lib
--symlink usr/lib64 /lib64 --ro-bind /etc/alternatives /etc/alternatives --proc /proc --dev /dev
--tmpfs /tmp --clearenv --setenv OMP_NUM_THREADS 1 /usr/bin/python3 -c"""


def is_right(program: Program) -> bool:
    return subprocess.check_output([*BUBBLEWRAP.split(), program.text]) == program.answer


def main() -> None:
    todo = programs(int(sys.argv[1]) if sys.argv[1:] else 20_000, MIX)
    threads = 2 * len(os.sched_getaffinity(0))
    with ThreadPoolExecutor(threads) as pool, timed("bubblewrap", len(todo)):
        assert all(pool.map(is_right, todo))


if __name__ == "__main__":
    main()
