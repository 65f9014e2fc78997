# Known issue (Hostile sandboxes): Sandboxes share the inodes of `/sys/devices/system`, so one can hold a lock on a file there that a neighbour wants.

"""One sandbox locks a file of /sys, and another tries to. With --control the first locks a file of its own."""

from rig import CONTROL, need, small_cluster, until, verdict

SHARED = "/sys/devices/system/cpu/online"

api = small_cluster().up().api
locked = "/tmp/own" if CONTROL else SHARED
holder = api.create_running(command=["flock", locked, "sh", "-c", "touch /tmp/held; sleep 600"])
need(until(lambda: api.exec(holder, "test", "-e", "/tmp/held")["exit"]["exit_code"] == 0, 20), "the lock was not taken")
neighbour = api.run(command=["flock", "--nonblock", "--conflict-exit-code", "75", SHARED, "true"])
need(neighbour.exit_code in (0, 75), f"the neighbour ended as {neighbour}")
verdict(neighbour.exit_code == 75, f"the neighbour ended as {neighbour}")
