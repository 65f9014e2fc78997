# A sandbox that was killed while its init was being made could still run

**Found by** `TestASandboxThatIsKilledWhileItsHostStallsNeverRuns`, in one run of three on a busy machine.

**Cause.** A start can wait long for a spare init. If the kill came meanwhile, the request was sent all the same, and raced a goroutine that hung up. A short program could then complete.

**Fix.** The start looks for a kill again once it has its init. It costs nothing.

**Test.** That test, unchanged. With the goroutine held back for 300 ms it failed 3 of 3 without the fix, and passed 3 of 3 with it.
