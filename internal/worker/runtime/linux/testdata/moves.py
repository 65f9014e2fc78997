# Moves a file between two directories. Argument: "shallow" for 40,000 moves or 3 s of them, "deep" for ever at the bottom of a deep tree,
# or "crowd" for ever in several processes.
import itertools
import os
import sys
import time

kind = sys.argv[1]
for _ in range({"shallow": 1, "deep": 10_000, "crowd": 1000}[kind]):
    os.mkdir("d")
    os.chdir("d")
os.mknod("/work/ready")
if kind == "crowd":
    os.fork()
    os.fork()
name = str(os.getpid())
os.mknod(name)
began = time.monotonic()
for count in itertools.count():
    if kind == "shallow" and (count == 20_000 or time.monotonic() - began > 3):
        break
    os.rename(name, f"/work/{name}")
    os.rename(f"/work/{name}", name)
