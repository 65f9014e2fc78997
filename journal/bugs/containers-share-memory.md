# Workers in two containers each promised all of their host's memory

**How it showed.** Two workers with their own `/dev/shm` each accepted a sandbox of 118 GiB on a host of 125.

**Cause.** The table of promises is in `/dev/shm`, and counts only one cluster.

**Options.** Locks on `/proc/self/ns/user`, as for uids, can be taken by any sandbox, which could then close the host. A file on devtmpfs would be written into the host's `/dev`.
Refusing to start in a container without a limit would not cover two clusters on one machine.

**Mend.** Each worker holds a read lock on the root of debugfs, whose length is its promises. There is one debugfs for each kernel, and only root can open it.

**Test.** `TestWorkersThatShareNoFilesCountEachOthersPromises`. On a real cluster the second create now gets 429.

**Cost.** Four `fcntl` calls for each sandbox, and none with `--memory-mib`. A worker without root, or on a kernel without debugfs, still hears of no strangers. Two groups miss each other once in 16,000, if their hashes are equal.
