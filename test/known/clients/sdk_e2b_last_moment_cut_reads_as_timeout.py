# Known issue (Clients): Through E2B's SDK, a network cut that gives no error, and begins in the last second of a command's timeout (up to 2.5
# s on a slow link), raises `TimeoutException`, as a slow program does.

"""E2B's SDK runs a command that needs 5.7 s of its 6. After 5.4 s, the scheduler's link to the
worker is cut with no error.

Promise (README.md): "A failure of the platform never looks like a program's." --control cuts
nothing.
"""

import os
import threading

import e2b
from rig import CONTROL, Cluster, network, verdict

cluster = Cluster(collectors=2, slots=32, gomaxprocs=4).up()
url = cluster.api.url
os.environ.update(E2B_API_URL=url, E2B_SANDBOX_URL=url, E2B_API_KEY="anything")
box = e2b.Sandbox.create()
box.commands.run("true")
if not CONTROL:
    threading.Timer(5.4, network.cut_port, [cluster.worker.port]).start()
try:
    end = box.commands.run("sleep 5.7", timeout=6)
except Exception as error:
    end = error
verdict(isinstance(end, e2b.TimeoutException), f"the command gave {type(end).__name__}")
