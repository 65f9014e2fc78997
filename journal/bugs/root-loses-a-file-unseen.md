# A program is blamed for a file that the host has removed from its root

**Mended for named roots. Open for the default one.**

**Found by** a model that tested verdicts, with `root_loses_a_file_unseen`. [Its successor](../../test/known/verdicts/default_root_loses_a_file_unseen.py) shows what is left.

**Cause.** The worker [looks at what sandboxes open](../private-roots.md#changes), and the kernel reports no lookup that fails.

**Weighed, and not built.** A sweep of the root's directories at each failure would see the removal. But half of a trainer's jobs fail, so each worker would sweep all the time, and each failure would wait for two sweeps.
A mark on every directory costs each worker a sweep at its start. With either, one removed file would lose every failing sandbox of the host.

**The mend** accepts that last cost, since a rerun is better than a wrong score, and makes the sweep cheap. Only a failure looks, so a run that has none pays nothing.
A root of up to 64 directories is looked at each time, with one `stat` for each. A larger one gets inotify as a flag that says whether to look. Small ones do without, since a host allows its root user 128 instances.
Each directory's names are remembered as hashes, so a root that only gains files loses nothing.

| not built | |
|---|---|
| Convert each root to an image as its worker starts | It would end the FIFOs, sockets and mounts by which a root reaches its host, which are documented and which the benchmark's observer needs. |
| A fanotify mark on the root's filesystem | Each removal anywhere on that disk would go to each of up to 400 workers. |

**Tried for the default root,** as [a patch](../tried/removals-from-the-default-root.patch). The known test then says ok. But with 17,595 directories in `/usr`, a worker's first failure took 3.0 s and its second 0.17 s, beside 0.02 s for a success (one run, on a busy machine).
Each worker would hold a watch on each directory. And a host's Python replaces its own `.pyc` files there, which would count as a removal and lose every failing sandbox. So it was not kept.

**Still missed:** a name that is both added and removed between two failures, while its directory also gains another.
