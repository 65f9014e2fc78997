"""A command reads a file of a shared root, and then uses half of its sandbox's memory, while the sandbox's own program sleeps.
A neighbour splices the file's pages into pipes that it never reads.
Promise: "A failure of the platform never looks like a program's" (README.md). --control leaves the neighbour idle."""
from _neighbours import *

rig = Rig()
path = with_root(rig) / "files/large"
if subprocess.getoutput(f"stat -f -c %T {rig.dir}") == "tmpfs": cannot("TMPDIR must be on a disk")
with open(path, "wb") as file:
    file.write(os.urandom(40 << 20)), file.flush(), os.fsync(file.fileno())
    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
with rig:
    neighbour = rig.create(root="data", idle=True, memory_mib=32)
    much_later_ms = str(int(time.time() * 1000) + 1000_000)
    victim = rig.create(root="data", command=["/program", "read", "/files/large", much_later_ms], memory_mib=32, timeout_s=100)
    begin_ms = str(int(time.time() * 1000) + 1000)
    if not CONTROL: execute(rig, neighbour, "/program", "splice", "/files/large", begin_ms)
    seen = execute(rig, victim, "/program", "read", "/files/large", begin_ms).splitlines()[-1]
verdict("out_of_memory" in seen, f"the command ends with {seen}")
