# A program is blamed for a file that the host has removed from its root

**Open.**

**Found by** a model that tested verdicts, with [`root_loses_a_file_unseen`](../../test/known/verdicts/root_loses_a_file_unseen.py), which is expected to fail.

**Cause.** The worker [looks at what sandboxes open](../private-roots.md#changes), and the kernel reports no lookup that fails.

**Weighed, and not built.** A sweep of the root's directories at each failure would see the removal. But half of a trainer's jobs fail, so each worker would sweep all the time, and each failure would wait for two sweeps.
A mark on every directory costs each worker a sweep at its start. With either, one removed file would lose every failing sandbox of the host.
