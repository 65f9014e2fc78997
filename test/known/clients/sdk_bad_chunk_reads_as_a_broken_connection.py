# Known issue (Verdicts): If a program answers with a malformed chunk, the port proxy can drop the connection with no answer, as a scheduler's death does.
# So an agent that replaces SWE-ReX's server with such a program spoils its trial, and is not scored.

"""With --control the chunk is sound."""

import http.client
import urllib.request

from rig import CONTROL, Cluster, verdict
from swarmbox import Client

SERVER = """
import os, socket, sys
server = socket.create_server(("127.0.0.1", 8880))
if os.fork(): sys.exit()
os.closerange(0, 3)
while True:
    caller, _ = server.accept()
    caller.recv(65536)
    caller.sendall(b"HTTP/1.1 200 OK\\r\\nTransfer-Encoding: chunked\\r\\n\\r\\n%s\\r\\n\\r\\n" % sys.argv[1].encode())
    caller.close()
"""
unanswered = 0
with Client(Cluster(replicas=1).up().api.url) as client, client.start() as box:
    box.exec(["python3", "-c", SERVER, "0" if CONTROL else "zz"])
    for _ in range(20):
        try:
            urllib.request.urlopen(box.url(8880)).close()
        except http.client.RemoteDisconnected:
            unanswered += 1
verdict(unanswered > 0, f"{unanswered} of 20 requests got no answer")
