# Known issue (Images): Removing a tag also forgets the digest that was pulled by itself and through another tag, so that stops running
# when the registry is down.

"""Removing a tag also forgets the digest that was pulled by itself and through another tag, so that stops running when the registry is down.

task:v1 and task:latest are one image. Both are pulled, and so is task@DIGEST. task:latest is
removed. Then the registry goes down, and the scheduler restarts.

I3: "A pulled image runs with its registry down, even after all nodes restart." With --control
nothing is removed.
"""

from _registry import Images, busybox_layer
from rig import CONTROL, need, small_cluster, verdict

registry = Images()
kept, removed = (registry.push("task", [busybox_layer()], tag=tag) for tag in ("v1", "latest"))
pinned = f"{registry.host}/task@{registry.tags['task', 'v1']}"
cluster = small_cluster().up()
api = cluster.api
for name in kept, removed, pinned:
    need(api.call("POST", "/v1/images:prepare", {"image": name, "wait_s": 30})[1].get("ready"), "a pull failed")
if not CONTROL:
    need(api.call("POST", "/v1/images:remove", {"image": removed})[0] == 200, "the removal failed")

registry.state = "down"
cluster.kill(cluster.scheduler)
cluster.up()
outcome = api.run(image=pinned, command=["true"], disk_mib=16)
verdict(not outcome.succeeded, f"with its registry down, a job in the pulled digest gave {outcome}")
