"""A connection breaks under a batch of far more creates than the fleet has room for. 3 s later the run is cancelled.
Only a sandbox under its key keeps such a create from starting late, so the SDK starts and kills them for 20 s, and then raises.
--control breaks nothing."""
from rig import *
from swarmbox import Client, Job

c = Cluster(slots=16)
proxy = Proxy(c.url)
run = Client(proxy.url).run()
run.submit([Job(["sleep", "600"])])
run.flush()
if not CONTROL:
    proxy.trap(b"600.25")
run.submit([Job(["sleep", "600.25"]) for _ in range(2000)])
if not CONTROL:
    proxy.cut()
time.sleep(3)
began = time.time()
failure = attempt(run.cancel)
verdict(failure, f"after {time.time() - began:.0f} s, the cancel gave {failure!r}")
