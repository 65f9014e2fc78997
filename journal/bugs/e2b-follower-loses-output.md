# An E2B caller lost output to a failover, or to a faster caller

**Found by** two models that tested the clients. Scripts: `sdk_e2b_failover_loses_output`, `sdk_e2b_second_follower_loses_output`.

**How it showed.** A command printed more than its sandbox keeps. If its scheduler was killed, or a second caller read faster, the call failed with "has been dropped" and gave no exit.

**Cause.** The worker knew calls, and not readers. Between two calls an E2B command had no reader, so its output was dropped. And output counted as sent once any call had had it.

**Fix.** A call can name its `follower`, and the proxy's do. The worker keeps each follower's place, between its calls too, until it has been idle for 30 s. When an SDK hangs up the proxy says so, and the command goes on at once.

**Tests.** `TestAFollowerLosesNothingToABrokenCallOrAFasterReader`, `TestNobodyWaitsForAFollowerThatHasLeftOrStaysAway` and `test_output_is_kept_for_the_slower_follower`.

**Cost.** Three fields in the API. A proxy that dies, or a handle that is never read beside one that is, holds a command up for as much as 30 s once it is 16 MiB ahead, at the default size.

**Not chosen.** Waiting for the slowest call: one that hangs at a paused scheduler would stop the command, though its client had moved on.
A grace after every call, with no names: each `disconnect` would stall a busy server, and the second caller would still lose.
