"""Ray's version of the main job: start a process, and return the 20 KB that it writes.

    make bench-ray

Ray is given the easier job. Its processes exit at once, its results stay in memory, it has no keys,
and the load is closed-loop, so the figure is the most that it can do at any latency.
"""

import os
import subprocess
import sys
import time

import ray

RESULT_BYTES = 20_000
SECONDS = float(sys.argv[1]) if len(sys.argv) > 1 else 10
IN_FLIGHT = 2_000
PROGRAM = ["/usr/bin/head", "-c", str(RESULT_BYTES), "/dev/urandom"]
BUBBLEWRAP = (
    "bwrap --unshare-all --die-with-parent --ro-bind /usr /usr --symlink usr/lib /lib "
    "--symlink usr/lib64 /lib64 --proc /proc --dev /dev --tmpfs /tmp"
).split()


@ray.remote
def task(command):
    return subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout


def tasks_per_s(command, seconds):
    began, finished, waiting = time.monotonic(), 0, []
    while waiting or time.monotonic() - began < seconds:
        if time.monotonic() - began < seconds:
            waiting += [task.remote(command) for _ in range(IN_FLIGHT - len(waiting))]
        done, waiting = ray.wait(waiting, num_returns=min(len(waiting), IN_FLIGHT // 4))
        assert all(len(result) == RESULT_BYTES for result in ray.get(done))
        finished += len(done)
    return finished / (time.monotonic() - began)


os.environ["RAY_USAGE_STATS_ENABLED"] = "0"
ray.init(include_dashboard=False, logging_level="ERROR", _node_ip_address="127.0.0.1")
tasks_per_s(PROGRAM, 2)  # so that its workers have started
bare, wrapped = tasks_per_s(PROGRAM, SECONDS), tasks_per_s(BUBBLEWRAP + PROGRAM, SECONDS)
print(f"Ray {ray.__version__}: {bare:.0f} tasks/s with no isolation, {wrapped:.0f} in bubblewrap")
