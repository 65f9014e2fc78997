# Known issue (Results): If a running worker's machine is cloned with its memory, its sandboxes run in both places. If the clone's worker is
# then stopped, or restarts under the original's address, the original's sandboxes read `lost` while they still run.

"""A real program runs for seconds after its sandbox has read `lost`.

A machine is cloned with its memory, so the clone has its boot ID, and the same device and inode for
each file. The original is cut from the ledger, and the clone's worker restarts under the same
address. It takes its lock as proof that its last incarnation is dead. A copy whose record of its
place is rewritten stands for the clone.

--control leaves that record, as a clone of the disk alone does.
"""

import contextlib
import os
import shutil
import time
from pathlib import Path

from rig import CONTROL, Cluster, need, network, until, verdict

SECONDS = f"600.{os.getpid()}"


def alive():
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            if path.read_bytes() == f"sleep\0{SECONDS}\0".encode():
                return True
    return False


def place(folder):
    stat = (folder / "identity").stat()
    return f"/{stat.st_dev:x}/{stat.st_ino:x}".ljust(32).encode()


def pass_for_original(original, copy):
    with open(copy / "identity", "r+b") as file:
        text = file.read()
        need(place(original) in text, "the directory does not record its place")
        os.pwrite(file.fileno(), text.replace(place(original), place(copy)), 0)


cluster = Cluster(slots=4, worker_flags=("--preferred-witness",), gomaxprocs=4).up()
api, worker = cluster.api, cluster.worker
box = api.create_running(run="r", command=["sleep", SECONDS])
need(until(alive, 10), "the program was not seen")
original, copy = cluster.dir / worker.name, cluster.dir / "copy"
shutil.copytree(original, copy, ignore=shutil.ignore_patterns("runtime"))
if not CONTROL:
    pass_for_original(original, copy)
network.cut([worker], cluster.of("ledger"), answers_too=True)
clone = cluster.add("worker", "--dir", copy, "--runtime", "simulated")
clone.flags += ["--name", worker.name, "--advertise", worker.address]
cluster.start(clone)

began = time.monotonic()
need(until(lambda: api.state(box) == "lost", 20), "it did not read lost within 20 s")
lost = time.monotonic()
overlap = alive()
until(lambda: not alive(), 20)
program = f"ran for {time.monotonic() - lost:.1f} s more" if overlap else "was dead by then"
verdict(overlap, f"it read lost {lost - began:.1f} s after the cut, and its program {program}")
