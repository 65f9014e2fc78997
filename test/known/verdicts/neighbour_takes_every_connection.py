"""Under ulimit -n 1024, one sandbox keeps 128 connections open, which is within its own limit. A neighbour then connects to a destination that answers at once.
Promise: a sandbox cannot change a neighbour's verdict. --control keeps one open."""
import socket, threading
from rig import *

CONNECT = "socket.create_connection(('192.0.2.1', 80))"
held, count = [], 1 if CONTROL else 128

sh("ip address add 192.0.2.1/32 dev lo")
server = socket.create_server(("192.0.2.1", 80), backlog=256)
def serve():
    while True:
        held.append(server.accept()[0])
        held[-1].send(b"hi")
threading.Thread(target=serve, daemon=True).start()

with Rig(scheduler=["--permit-network", "192.0.2.1:80"], open_files=1024) as rig:
    rig.begin(command=["python3", "-c", f"import socket, time; kept = [{CONNECT} for _ in range({count})]; time.sleep(60)"], allow_network=["192.0.2.1:80"])
    until(lambda: len(held) == count, 10)
    o = rig.run(command=["python3", "-c", f"import socket; assert {CONNECT}.recv(2) == b'hi'"], allow_network=["192.0.2.1:80"], timeout_s=3)
verdict(not o.succeeded and not o.admitted, f"with {len(held)} connections open, the neighbour read {o}")
