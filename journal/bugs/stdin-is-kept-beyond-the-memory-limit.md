# A sandbox keeps its stdin beyond its memory limit (open)

**Who found it.** The documents listed it, among [what the kernel shares](../../docs/sandbox.md#what-the-kernel-shares).

**How it shows.** A sandbox of 16 MiB spliced a command's stdin into pipes, and kept all of the 48 MiB that it was sent. When it copied instead, it was stopped at 12 MiB.

**Cause.** A pipe's page is charged to its writer. That is the helper's feeder, which stays outside the sandbox's cgroups. `splice` and `tee` move such pages by reference.

**No fix was built.** The broker could copy in place of a splice, but it does not see `tee`, and a sandbox can also keep the pipes of commands that have ended.
A count of the bytes in its pipes misses descriptors that are in flight. A feeder that is a process in the sandbox's memory cgroup would close all of these, at the cost of a process for each command with input.

Access lists, sessions, and listings where nothing traces are open too, and have no test. By reading, the sample of allocations cannot follow access lists, which the kernel frees in batches.

**Test.** `stdin_is_kept_beyond_the_memory_limit`, which is expected to fail.
