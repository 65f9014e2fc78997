# Known issue (Hostile sandboxes): Sandboxes with no `image` or `writable_root` share the locks of their root's files. A program that locks
# one of those can find it held by a neighbour, and fail or read `timeout`.

"""A sandbox holds a lock on a file of the read-only root. Another runs `true` under that lock.

Promise: "A failure of the platform never looks like a program's" (README.md). With --control the
first sandbox takes no lock.
"""

from rig import CONTROL, small_cluster, verdict

api = small_cluster().up().api
lock = [] if CONTROL else ["flock", "/etc/hosts"]
neighbour = api.create_running(command=[*lock, "sh", "-c", "touch ready; sleep 60"])
api.exec(neighbour, "sh", "-c", "until test -e ready; do sleep 0.1; done")
seen = api.run(command=["flock", "/etc/hosts", "true"], timeout_s=3)
verdict(not seen.succeeded, f"the program ends with {seen}")
