"""A scheduler has a `ulimit -n` of 1,024. Clients open connections to five sandboxes' ports and close them, and the sandboxes never close theirs.
Another client must still be answered within 2 s. docs/security.md lists this as not protected. With --control the sandboxes close theirs."""
import resource, socket
from rig import *

SERVER = f"""
import socket
server, held = socket.create_server(("127.0.0.1", 8080)), []
while True:
    held.append(server.accept()[0])
    if {CONTROL}: held.pop().close()
"""

resource.setrlimit(resource.RLIMIT_NOFILE, (8192, 8192))
with Rig(slots=5) as rig:
    rig.stop("scheduler")
    rig.processes["scheduler"] = subprocess.Popen(["prlimit", "--nofile=1024", BIN, *rig.commands["scheduler"], "--ledgers", ",".join(LEDGERS)], stderr=subprocess.DEVNULL)
    if not rig.ready(30): cannot("the scheduler did not start")
    boxes, opened, answer = [rig.create(command=["python3", "-c", SERVER]) for _ in range(5)], 0, b""
    time.sleep(2)
    for box in boxes * 250:
        try:
            with socket.create_connection(("127.0.0.1", 7000), timeout=3) as client:
                client.sendall(f"GET /v1/sandboxes/{box['id']}/ports/8080 HTTP/1.1\r\nHost: localhost\r\nConnection: Upgrade\r\nUpgrade: tcp\r\n\r\n".encode())
                answer = client.recv(4096)
        except OSError as error: answer = repr(error).encode()
        if b" 101 " not in answer: break
        opened += 1
    print(answer)
    if not opened: cannot(answer)
    code, _ = rig.call("GET", "/v1/fleet", timeout=2)
verdict(code != 200, f"after {opened} connections that their clients had closed, another client got {code or 'no answer'}")
