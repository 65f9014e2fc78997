# Known issue (Tenants): Removing a tenant succeeds, and its sandboxes run on. No token can see or kill them any more.

"""Removing a tenant succeeds, and its sandboxes run on. No token can see or kill them any more.

Trigger, an ordinary fault: a worker is cut from its ledger for 4 s, in which the tenant starts a new run there and the operator
removes the tenant. With --control there is no cut.

Promise T5: removing a tenant kills its sandboxes.
"""

import subprocess
import threading
import time

from _teams import add_tenant
from rig import CONTROL, Cluster, need, network, until, verdict

COUNT = 6


def programs():
    return subprocess.check_output(["ps", "-eo", "args"], text=True).splitlines().count("sleep 3333")


cluster = Cluster(tls=True).up()
team = add_tenant(cluster, "team")
need(team.run(command=["true"], run="earlier").succeeded, "the tenant cannot run a job")

if not CONTROL:
    network.cut([cluster.worker], cluster.of("ledger"))
    threading.Timer(4, network.heal).start()
team.create_batch(range(COUNT), run="new", command=["sleep", "3333"], memory_mib=16)
need(until(lambda: programs() == COUNT, 1), "the programs did not start")
need(until(lambda: cluster.api.call("DELETE", "/v1/tenants/team")[0] == 200, 40), "the tenant could not be removed")
time.sleep(20)
listed = [tenant["name"] for tenant in cluster.api.call("GET", "/v1/tenants")[1]["tenants"]]
verdict(programs(), f"20 s after the removal returned 200, {programs()} of the tenant's {COUNT} programs are running; the tenants are {listed}")
