# Known issue (Stalls): If the kernel stalls under a worker that has no cgroups (`--allow-no-limits`), a sandbox that was accepted there waits
# to start for as long as that lasts.

"""A worker has no root, and so no cgroups. The process that starts its sandboxes answers the worker's
ping, and then stays in its fork for 21 s, as when it waits for a lock in a stalled kernel.

Promise: an accepted sandbox starts, or ends with a state that says why not. It must not read
accepted after 20 s. --control stops nothing.
"""

from rig import CONTROL, host, need, small_cluster, until, verdict

cluster = small_cluster(tls=True)
api, worker = cluster.api, cluster.worker
cluster.take_root_from(worker)
cluster.up()
with host.stopped_at_next_fork([] if CONTROL else host.spawners(worker)):
    status, answer = api.try_create(command=["true"])
    need(status == 200, f"the create got {status}: {answer}")
    moved = until(lambda: api.state(answer["id"]) != "accepted", 21)
verdict(not moved, "the sandbox " + ("went on" if moved else "still read accepted after 21 s"))
