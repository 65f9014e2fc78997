# Known issue (Verdicts): If `swarmbox proxy` is stopped or starved on the trainer's machine, its callers' own timeouts fire.
# E2B's SDKs then raise `TimeoutException`, and verl scores a failed test. Only a proxy that runs can tell them otherwise.

"""E2B's SDK runs a command that needs 1 s of its 3. The proxy is stopped from 0.5 s until after the
deadline.

Promise (README.md): "A failure of the platform never looks like a program's." --control stops
nothing.
"""

import signal
import threading

import e2b
from _e2b import outcome_of, sandbox_behind_proxy
from rig import CONTROL, Cluster, verdict

box, proxy = sandbox_behind_proxy(Cluster(collectors=2, gomaxprocs=4).up())
if not CONTROL:
    threading.Timer(0.5, proxy.send_signal, [signal.SIGSTOP]).start()
    threading.Timer(4, proxy.send_signal, [signal.SIGCONT]).start()
end = outcome_of(box, "sleep 1", 3)
verdict(isinstance(end, e2b.TimeoutException), f"the command gave {type(end).__name__}")
