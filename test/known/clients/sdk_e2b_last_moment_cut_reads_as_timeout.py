# Known issue (Verdicts): E2B's SDKs raise `TimeoutException` for a command that would have ended in the last 0.15 s of its timeout,
# if a fault begins in that time. They keep the deadline by their own clock, and a cut can follow any last message.

"""E2B's SDK runs a command that needs 5.93 s of its 6. After 5.88 s, the scheduler's link to the
worker is cut with no error.

Promise (README.md): "A failure of the platform never looks like a program's." --control cuts
nothing.
"""

import threading

import e2b
from _e2b import outcome_of, sandbox_behind_proxy
from rig import CONTROL, Cluster, network, verdict

cluster = Cluster(collectors=2, gomaxprocs=4).up()
box, _ = sandbox_behind_proxy(cluster)
if not CONTROL:
    threading.Timer(5.88, network.cut_port, [cluster.worker.port]).start()
end = outcome_of(box, "sleep 5.93", 6)
verdict(isinstance(end, e2b.TimeoutException), f"the command gave {type(end).__name__}")
