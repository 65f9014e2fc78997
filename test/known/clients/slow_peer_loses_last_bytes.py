"""No fault. A program sends its data, closes its socket and exits with 0. Its peer reads slowly, and then pauses for 35 s.
Promise (docs/agents.md): "Programs connect as usual". On any host the peer gets all of it. --control pauses for 5 s."""
from rig import *

SIZE = 12_000_000
c = Cluster("--permit-network", "localhost:9000")
server = socket.create_server(("127.0.0.1", 9000))
server.settimeout(20)
id = c.create(py(f"import socket; s = socket.create_connection(('localhost', 9000)); s.sendall(bytes({SIZE})); s.close()"), allow_network=["localhost:9000"])
peer, count = server.accept()[0], 0
while c.state(id) != "exited":
    count += len(peer.recv(65536))
    time.sleep(0.05)
time.sleep(5 if CONTROL else 35)
rest, how = read_all(peer)
need(c.result(id)["exit_code"] == 0, "the program failed")
verdict(count + rest != SIZE, f"the peer got {count + rest:,} of {SIZE:,} bytes, and then a {how}")
