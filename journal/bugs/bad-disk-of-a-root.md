# A failed read of a root is blamed on the program (open)

**How it shows.** `bad_disk_of_a_root_blames_program`. The disk of a named root fails, and a program that reads a file there gets `EIO` and reads `completed`, 1. The default root is watched no more than that.

**Cause.** The worker [counts failed requests](failing-disk-blames-program.md) only on the loop devices that it makes.

**An attempt.** We had each sandbox watch its root's device in the same way. The program was then lost, but so was a sandbox that had read nothing, since the kernel does not say whose request failed.
The default root is usually on the system's disk, with its logs and the worker's spool. One bad sector there would lose all of a host's sandboxes each time that anything read it, so we undid that.
It would also have missed a root on LVM, or in a container, whose device is not the one that fails.

**Not built.** A program on every system call's return would see whose `EIO` it was, and slow every call of the host. It would not tell a disk's from one that a sandbox has caused itself.

**Meanwhile.** A sandbox with an image does not have this bug.
