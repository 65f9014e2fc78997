"""A real program runs for seconds after its sandbox has read `lost`.

A machine is cloned with its memory, so the clone has its boot ID, and the same device and inode for each file. The original is cut
from the ledger, and the clone's worker restarts under the same address. It takes its lock as proof that its last incarnation is dead.
A copy whose record of its place is rewritten stands for the clone. --control leaves that record, as a clone of the disk alone does.
"""
import glob
from rig import *

SECONDS = f"600.{os.getpid()}"


def alive():
    def command(path):
        try:
            return open(path).read()
        except OSError:
            return ""
    return any(command(path) == f"sleep\0{SECONDS}\0" for path in glob.glob("/proc/[0-9]*/cmdline"))


def pass_for_original(original, copy):
    def place(folder):
        stat = os.stat(f"{folder}/identity")
        return f"/{stat.st_dev:x}/{stat.st_ino:x}".ljust(32).encode()
    with open(f"{copy}/identity", "r+b") as f:
        text = f.read()
        if place(original) not in text:
            broken("the directory does not record its place")
        os.pwrite(f.fileno(), text.replace(place(original), place(copy)), 0)


with Rig(workers=1, slots=4, runtime="linux") as rig:
    id = rig.create({"run": "r", "command": ["sleep", SECONDS]})["id"]
    until(lambda: rig.state(id) == "running" and alive(), 10, "it runs")
    shutil.copytree(f"{rig.dir}/worker-0", f"{rig.dir}/copy", ignore=shutil.ignore_patterns("runtime"))
    if not CONTROL:
        pass_for_original(f"{rig.dir}/worker-0", f"{rig.dir}/copy")
    rig.cut("worker-0", LEDGERS)
    rig.add("replacement", 10001, "worker", "--name", "worker-0", "--dir", f"{rig.dir}/copy", "--runtime", "simulated", "--advertise", "127.0.0.1:10000")
    began = now()
    until(lambda: rig.state(id) == "lost", 20, "it reads lost")
    lost, overlap = now(), alive()
    until(lambda: not alive(), 20)
    verdict(overlap, f"it read lost {lost - began:.1f} s after the cut, and its program " + (f"ran for {now() - lost:.1f} s more" if overlap else "was dead by then"))
