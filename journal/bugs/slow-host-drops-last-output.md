# A slow host dropped a command's last output

**How it showed.** By reading (A12), and then in the test. A command that had printed and exited with 0 read `killed`, with no output, if its visitor did not run within 0.5 s of its sandbox's end.

**Cause.** The init could not tell a visitor that the host does not run from one whose pipe the program has locked. And the worker took a visitor's silence for a kill.

**Mend.** The visitor gives a locked pipe up by itself, after 25 rounds in which it did run. The init waits up to 5 s, not counting pauses. A visitor says when it has drained, and without that the call is `unavailable`.
A command that has exited by then keeps its own exit code.

**Test.** `TestACommandsLastOutputIsNotDroppedByASlowHost`. For the converse, `TestHoldingACommandsOutputDoesNotPutOffItsSandboxsEnd`.

**Cost.** On a stalled host a sandbox's background processes can outlive its end by 5 s, and not 0.5 s. Without root a sandbox can cause that, by stopping its visitor.

**Attacked by a non-author**, by reading. On a host that slow, a sandbox's other processes can now run for 5 s after its timeout, where it was 0.5 s. No way was found for a sandbox to cause that.
