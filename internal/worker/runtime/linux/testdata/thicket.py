# Leaves files that are hard to remove, and then sleeps. Argument: for how many seconds.
import os
import sys

with open("out", "w") as out:
    out.write("result")
for top in "/tmp", "/dev/shm", "/work":
    os.chdir(top)
    os.symlink("/", "link")
    os.mkfifo("fifo")
    for number in range(1000):  # the names that the remover gives
        os.makedirs(f"{number}/{number}")
        os.chmod(str(number), 0)
    for _ in range(10_000):  # far deeper than a path can say
        os.mkdir("d")
        os.chdir("d")
os.execvp("sleep", ["sleep", sys.argv[1]])
