# A worker in a container misses a server that dies of a freeze

**Found by** a model that tested [the fix for such deaths](short-freeze-interrupts-a-call.md), with `eintr_death_is_missed_in_a_container`.

**How it showed.** A server died of `EINTR` at a pause, and the command that then failed was scored.

**Cause.** The tracer keeps the host's pid of a process that fails, and the worker looks for the pid in its own namespace.

**Fix.** Both now use the pid in the sandbox, which is the same wherever the worker runs.

**Test.** `TestAFailureIsKnownByThePidInItsSandbox`. The script says ok.

**Cost.** Three more reads of the kernel's memory at each failing exit.
