# Known issue (Stalls): Once the store has been down for long enough to fill the spools, creates are refused. By default that takes 4 GiB of
# results on each worker.

"""The store is down for so long that a worker's spool fills. The spool is made small, so that this
takes a few results.

Promise 9: "Creation keeps working while the result store is down". With --control the store stays
up.
"""

from rig import CONTROL, Cluster, need, until, verdict


def is_accepted(api, key):
    request = {"run": "r", "key": str(key), "command": ["head", "-c", "1000000", "/dev/urandom"]}
    return until(lambda: api.call("POST", "/v1/sandboxes", request)[0] == 200, 2)


cluster = Cluster(collectors=2, slots=32, worker_flags=("--spool-mib", 16), gomaxprocs=4).up()
if not CONTROL:
    (cluster.dir / "store").rename(cluster.dir / "store-away")
accepted = 0
while accepted < 30 and is_accepted(cluster.api, key=accepted):
    accepted += 1
need(accepted, "no create was accepted")
verdict(accepted < 30, f"{accepted} of 30 creates were accepted")
