# A lock on a file of `/sys` holds up a neighbour (open)

**Who found it.** A model that tested isolation.

**How it showed.** One sandbox took `flock` on `/sys/devices/system/cpu/online`, and another's `flock` of it failed.

**Cause.** That folder is the host's sysfs, so all sandboxes have the same inodes.

**What is left.** No fix was tried. An overlay for each sandbox would give it its own inodes, and cost each start one more mount.

**Test.** `lock_on_sys_holds_up_a_neighbour`, which is expected to fail.
