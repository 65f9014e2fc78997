"""The store is down for so long that a worker's spool fills. The spool is made small, so that this takes a few results.
Promise 9: "Creation keeps working while the result store is down". With --control the store stays up."""
from rig import *

c = Cluster(env={"SWARMBOX_SPOOL_MIB": "16"})
if not CONTROL:
    os.rename(f"{c.dir}/up/store", f"{c.dir}/store-away")
accepted = 0
for key in range(30):
    request = {"run": "r", "key": str(key), "command": ["head", "-c", "1000000", "/dev/urandom"]}
    if not soon(lambda: c.call("POST", "/v1/sandboxes", request)[0] == 200, 2):
        break
    accepted += 1
need(accepted, "no create was accepted")
verdict(accepted < 30, f"{accepted} of 30 creates were accepted")
