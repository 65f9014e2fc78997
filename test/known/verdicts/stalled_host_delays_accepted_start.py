# Known issue (Stalls): If a host's kernel stalls or its CPUs fill, the sandboxes that it accepted before it noticed can wait for seconds to
# start. After 18 s they are `lost`. A burst of 2,000 creates with an image, on 30 workers that share 10 cores, can be enough to pass 2 s.

"""The processes that start a worker's sandboxes do not run for 5 s, as when they wait for a lock in
the kernel, or for a CPU.

Promise: nothing is silently queued, so a create is refused, or its sandbox starts within 2 s.
--control stops nothing.
"""

from rig import CONTROL, host, need, small_cluster, until, verdict

cluster = small_cluster().up()
api = cluster.api
with host.stopped([] if CONTROL else host.spawners(cluster.worker)):
    status, answer = api.try_create(command=["true"])
    need(status in (200, 429), f"the create got {status}")
    moved = status == 429 or until(lambda: api.state(answer["id"]) != "accepted", 5)
verdict(not moved, "the sandbox " + ("did not wait" if moved else "still read accepted after 5 s"))
