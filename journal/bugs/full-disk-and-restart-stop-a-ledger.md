# A full disk and a restart stopped a ledger

**How it showed.** `full_disk_and_restart_stop_ledger`: with one follower's disk full or frozen, a restart of the other stopped all commits.

**Cause.** The starting replica waited for the leader's proof, which needed the full disk. The leader stayed, since it heard a majority.

**Mend.** A leader gives way if it has committed nothing for 2.5 s, a peer waits for its proof, and every replica answers. The peer then starts from all three logs.

**Test.** `TestAFollowerRebootsWhileAnotherDiskHasStopped`.

**Cost.** About 3 s without a commit, and one election. A follower's write that takes over 2.5 s during another's reboot causes that election too.
