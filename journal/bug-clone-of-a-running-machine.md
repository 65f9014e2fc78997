# A clone of a running machine makes live sandboxes read `lost` (open)

**How it showed.** By reading, and then `clone_of_running_machine_reads_lost_while_alive`. A clone of the disk alone is safe, since it boots with another boot ID. That is the test's control.

**Cause.** A worker that restarts proves that its last incarnation is dead by its lock, [in the same boot, device and inode](bug-copy-of-a-workers-disk.md). A clone of the machine's memory has all of those.

**Why it is not mended.** Nothing that a worker can read differs between the two machines. The only safe rule is never to believe a restart, so that every restarted worker's sandboxes read `lost` 12 s late.
That would not make such a clone safe: until its worker restarts, it runs every one of the original's sandboxes a second time, under the same lease.
