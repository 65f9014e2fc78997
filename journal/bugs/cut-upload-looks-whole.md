# A connection that was cut short read as a clean end

**Found by** a model that tested tenants and the network. Scripts: `lost_sandbox_ends_its_upload_cleanly`, `broken_connection_reads_as_its_end`.

**How it showed.** The peer of a sandbox in which the host had killed a process got a clean end. So did a program whose peer's machine went down.

**Cause.** The worker asked only whether a loss was already known. And the kernel reports a break once: a write's `EHOSTUNREACH` was not kept for the read.

**Fix.** The worker vouches for the sandbox before it passes an end on. Any error of a write but `EPIPE` and `ENOTCONN` is a break.

**Tests.** `TestAnUploadWhoseProgramTheHostKillsIsReset` and `TestNoBreakThatAWriteHasSeenIsACleanEnd`.

**Cost.** A look at the sandbox's cgroup and traces at each connection's end.
