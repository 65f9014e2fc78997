# A sandbox took the host's memory through TCP, UDP and access lists

**How it showed.** A non-author tried 16 more ways after [the first mend](uncharged-memory.md). With three kinds, one process of a sandbox of 32 MiB held 152 to 256 MiB, until it had no descriptors or stopped by itself. The pages that `splice` puts in pipes were a fourth, which was known.

| way | cause | mend |
|---|---|---|
| Thousands of TCP connections, open or closed, that nobody reads | Cgroup v1 limits their buffers apart, but lets each connection queue a packet whatever the limit. | The worker reads that count. Above twice `memory_mib`, and 32 MiB more, the sandbox is `out_of_memory`. |
| UDP datagrams that wait for more, with `MSG_MORE` | No cgroup is charged. A filter cannot tell them from TCP's, which ordinary servers use. | They count with the sandbox's other sockets. |
| An access list of 64 KiB on each of many files in memory | No cgroup is charged. | An extended attribute of over 4,064 bytes gets `ENOSPC`, as it does on ext4. |

Connections can outlive their sandbox in its cgroup. So the count is also read before each start, and a sandbox answers only for the rise.

**Test.** `TestManyConnectionsCannotTakeASandboxFarBeyondItsMemory`, `TestAFileCannotHaveAnAccessListLargerThanOnADisk`, and the case `corked` of `TestMemoryThatNoCgroupCountsIsLimitedToo`. Each failed without its mend.
Echo servers with 500 to 1,500 busy connections still completed, in 64 to 256 MiB.

**Cost.** One small read for each start under cgroup v1, and three for each count of a busy sandbox. A file in memory can no longer have a large extended attribute.

**What is left.** As with the other counts, the bound comes late, so a program that ends within about 0.2 s is not seen. With lists of 4 KiB, a sandbox of 32 MiB held 80 MiB before its files ran it out of memory.
The kernel lists only UDP sockets that have a port, so by reading, one that is disconnected afterwards is missed. These belong to `unaccepted_sockets_take_host_memory`. None of this was run under cgroup v2.

**Attacked by a non-author**, under cgroup v1 and in 32 MiB. These completed: 1,900 connections with requests and answers, 1,900 that were each sent 200 KB by `sendfile`, 32 streams of bulk transfer, a flood of UDP,
and `cp -a` and `tar --xattrs --acls` of 500 files with attributes and access lists. An attribute of 4,064 bytes was kept, and one more byte got `ENOSPC`.
Only programs that left 90 MiB or more unread in 1,000 connections or more were ended. The two that were also run without the mend [stalled and read `timeout`](shared-pages-count-many-times.md).
