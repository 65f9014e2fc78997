# Known issue (Clients): If a proxy holds a call of E2B's SDK up, and hides that its caller has gone, the call can land late. A command can
# then undo a later call, and a write can undo a removal or a rename, or any change that followed it by less than a call's trip from scheduler
# to worker. With no proxy, input, a signal or a command whose timeout is a second or less can still land late, if a cut begins while it is on
# its way to the worker.

"""A write of E2B's SDK is held up before it reaches a scheduler, and fails. A command then removes
the file.

Then the write arrives, through a proxy that hides that its caller has gone. --control never lets it
arrive.
"""

import contextlib
import os
import time

import e2b
from rig import CONTROL, Cluster, background, verdict
from rig.proxy import Proxy

cluster = Cluster(collectors=2, slots=32, gomaxprocs=4).up()
proxy = Proxy(cluster.scheduler)
os.environ.update(E2B_API_URL=proxy.url, E2B_SANDBOX_URL=proxy.url, E2B_API_KEY="anything")
box = e2b.Sandbox.create()
box.files.write("a", "first")
proxy.trap(b"old draft")
background(proxy.cut)
with contextlib.suppress(Exception):
    box.files.write("a", "old draft")
box.commands.run("rm a")
if not CONTROL:
    proxy.release()
time.sleep(2)
back = box.files.exists("a")
verdict(back, "the file is back" if back else "the file stays removed")
