# A program began seconds after its kill was answered

**How it showed.** When the host stalled, up to 59 of 80 programs began over 2 s after their kill (`killed_sandbox_runs_later`).

**Cause.** A start last looked for a kill before its request waited in a socket.

**Mend.** The worker hangs up on the init as soon as the kill comes, and the program's process looks for that just before `exec`.

**Test.** `TestASandboxThatIsKilledWhileItsHostStallsNeverRuns`.

**Cost.** One system call for each start and each command.
