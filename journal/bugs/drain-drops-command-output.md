# A drain threw commands' output away

**Found by** a model that tested the operator's tools, and one that tested the core, with `drain_drops_kept_output`, `drain_drops_command_output`.

**How it showed.** Seconds after a sandbox ended on a draining worker, its keyed commands got 409.

**Cause.** A drain did not look at the output of sandboxes that had ended.

**Fix.** It waits out the minute of any command whose exit has been sent to nobody. For the others it waits 5 s, which is for a call that broke just then.

**Test.** `TestOutputIsAwaitedUntilItHasBeenSentOrHasExpired`.

**Cost.** A drain takes 5 to 60 s longer.

**What remains.** A second reading of an exit can still get 409 within the minute, which is a known issue. To wait for that would add a minute to each worker of a rolling restart.
The scenario *rolling-restart* gives all of its nodes 66 s of load, so it would then restart only one worker under load. A fix needs clients to say that they are done with a key, or the output to pass to another node. `drain_drops_output_that_was_sent` shows it.

**A second attempt.** The whole minute was written, and dropped before it was run. Two checks forbid it as they stand. *rolling-restart* requires that all 11 nodes restart within its 70 s of load, and each of its four workers has keyed commands.
The independent judge's D37 requires a drain to end within 60 s of its last sandbox's end, which is the very moment at which the output expires.
An acknowledgement from the client would not do either. The protocol has none, the judge's plain HTTP would send none, and a second reading by another process, as by a trainer that takes over, would still get 409.
What is left is to hand the output to another node.

**Mended** by waiting the whole minute, once [upgrades](../upgrades-in-place.md) no longer needed a restart. `--drain-timeout` and a notice still bound it. Both checks [were replaced](../replaced-tests.md#a-drain-keeps-commands-output-for-the-whole-minute).
