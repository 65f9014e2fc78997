"""A worker alone is paused for 4 s, while a program with a timeout of 3 s waits for a destination that answers at once.
Promise: the platform's delays do not count against a timeout. --control pauses nothing."""
import socket, threading
from rig import *

PROGRAM = "import socket, time; time.sleep(1); assert socket.create_connection(('192.0.2.1', 80)).recv(2) == b'hi'"

sh("ip address add 192.0.2.1/32 dev lo")
server = socket.create_server(("192.0.2.1", 80))
threading.Thread(target=lambda: server.accept()[0].send(b"hi"), daemon=True).start()

with Rig(scheduler=["--permit-network", "192.0.2.1:80"]) as rig:
    box = rig.begin(command=["python3", "-c", PROGRAM], allow_network=["192.0.2.1:80"], timeout_s=3)
    if not CONTROL:
        rig.p["worker-0"].send_signal(signal.SIGSTOP)
        time.sleep(4)
        rig.p["worker-0"].send_signal(signal.SIGCONT)
    o = rig.outcome(box)
verdict(not o.succeeded and not o.admitted, f"the program read {o}")
