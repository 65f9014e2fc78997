# Known issue (Verdicts): A file that `sendfile` or `splice` has put in many sockets counts once for each until it is read, though memory
# holds one copy. If that comes to more than `memory_mib`, the program reads `out_of_memory` with Unix sockets. With TCP it can do so too, or
# stall and read `timeout`.

"""No fault. A sandbox of 32 MiB sends the same 200 KB of a file to 300 Unix sockets with sendfile,
works for a second, and then reads them. The kernel keeps one copy, and the worker counts 300.

Promise: a program within its `memory_mib` does not read `out_of_memory`. With --control there are
100 sockets.
"""

from rig import CONTROL, need, small_cluster, verdict

PROGRAM = """
import os, socket, sys, time
file = os.memfd_create("")
os.write(file, bytes(200_000))
pairs = [socket.socketpair() for _ in range(int(sys.argv[1]))]
for ours, _ in pairs:
    ours.setblocking(False)
    os.sendfile(ours.fileno(), file, 0, 200_000)
began = time.process_time()
while time.process_time() - began < 1:
    pass
for _, theirs in pairs:
    theirs.recv(200_000)
"""

command = ["python3", "-c", PROGRAM, "100" if CONTROL else "300"]
seen = small_cluster().up().api.run(command=command, memory_mib=32, cpu_millis=1000)
need(seen.succeeded or seen.reason == "out_of_memory", seen)
verdict(not seen.succeeded, f"a program with one file in its sockets reads {seen}")
