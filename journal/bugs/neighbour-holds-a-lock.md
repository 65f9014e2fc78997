# A neighbour's lock on a file of the root times a program out

**How it shows.** One sandbox runs `flock /etc/hosts sleep 60`. In another, `flock /etc/hosts true` reads `timeout` (`neighbours_lock_times_out_a_program`).
It needs no attacker: a script of the root that locks itself, to run only once, would do it. Locks on a sandbox's own files are not affected.

**Cause.** Sandboxes share the inodes of a read-only root, and a lock belongs to an inode. [The limit on locks](uncharged-memory.md) does not help, since one is enough.

**What was tried.** An overlay gives a sandbox inodes of its own, so the start benchmark was run with a writable root for every sandbox. On a busy machine, with 16 at once, starts fell from 2,879 and 3,198 a second to 676 and 763, and took four times the CPU.
Every sandbox would also get [inode numbers that collide in JavaScript](inode-numbers-are-too-large.md), and a named root's FIFOs and sockets would be cut off from the host. That is worse than the bug, so it stays a choice of each create.

A filter cannot see which file a lock is for. To make every lock succeed would break the programs that rely on their own, such as SQLite.
