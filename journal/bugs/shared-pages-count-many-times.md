# One file in many sockets reads `out_of_memory`

**Mended later, by [the broker](../broker.md).** This is how it stood in 0.4.0.

**How it shows.** A sandbox of 32 MiB sends 200 KB of one file to 300 Unix sockets with `sendfile`, and uses some CPU before it reads them. It reads `out_of_memory`.
That is wrong: the sockets refer to one copy, the kernel charges for one, and the kernel by itself lets the program run.

**Cause.** [The worker adds up the unread bytes of a sandbox's sockets](uncharged-memory.md), because `sendfile` from `/dev/urandom` fills them with new pages that no cgroup is charged for.

**What was tried.** The two were compared, to find something to count apart. With 128 KiB from a file, and with 128 KiB from `/dev/urandom`, both ends of a socket gave the same `SO_MEMINFO`, queue sizes and `fdinfo`.
So nothing that the worker reads of a socket tells them apart. The other ways were weighed, and not built:

- To say `lost` where the worker cannot be sure would let any program get itself `lost` in a few lines, and so escape a bad score.
- To look for a descriptor of a device fails, since a program can close it after sending. A filter cannot see what a descriptor names.
- A higher bound only moves the case to more sockets, and gives a hostile sandbox that much more of the host.
- To follow the pages needs a hook that [the tests' kernel refuses](uncharged-memory.md).
- Without the count, any sandbox could take the host's memory in this way, which is worse.

**TCP.** There the kernel itself counts the bytes once for each connection. Under cgroup v1, the same program with 300 connections stalled and read `timeout` in 32 MiB, and completed in 256 MiB.
With 1,000 connections it read `out_of_memory`. Programs that read their connections as they became ready completed, with 1,900 of them in 32 MiB.
