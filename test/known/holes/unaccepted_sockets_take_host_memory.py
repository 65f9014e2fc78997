# Known issue (Hostile sandboxes): A sandbox can take the host's memory far beyond its own limit with the pages that `sendfile` and `splice`
# make, where the worker does not count them, such as in connections that it never accepts. Of the kernel's other objects that no cgroup is
# charged for, the worker limits only listings, locks, access lists and the data that waits in sockets.

"""A sandbox sends pages that no cgroup is charged for to its own listener, and never accepts the
connections. The kernel lists no such socket.

Promise: the limit `memory_mib`. It stops by itself at 256 MiB. --control accepts an ordinary
connection.
"""

from _memory import judge

PROGRAM = """
def take():
    source, held = os.open("/dev/urandom", os.O_RDONLY), 0
    listener = socket.create_server("listener", family=socket.AF_UNIX, backlog=4096)
    while holding(held):
        with socket.socket(socket.AF_UNIX) as ours:
            ours.connect("listener")
            ours.setblocking(False)
            try:
                for _ in range(1000):
                    held += os.sendfile(ours.fileno(), source, None, 1 << 16)
            except BlockingIOError:
                pass
"""
ORDINARY = """
import socket
listener = socket.create_server("listener", family=socket.AF_UNIX)
socket.socket(socket.AF_UNIX).connect("listener")
listener.accept()
"""

judge(PROGRAM, ORDINARY, "connections that were never accepted", counter="MemAvailable")
