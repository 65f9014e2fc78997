# An E2B handle that nobody read held up another

**Found by** a model that tested the clients. Script: `sdk_e2b_connect_waits_for_an_unread_handle`.

**How it showed.** A background command that printed 60 MB was followed with `connect`. It stopped for 30 s, and failed at its timeout.

**Cause.** [The fix of lost output](e2b-follower-loses-output.md) made a command wait for its slowest follower, and the first handle is one, read or not.

**Fix.** When a send stalls and the proxy has another follower of that command, later events wait in a temporary file.

**Tests.** `test_a_handle_that_nobody_reads_holds_up_no_other` and `TestAStalledFollowerHoldsItsCommandUpOnlyWhileItIsAlone`.

**Cost.** Up to 1 GiB of the proxy's temporary directory for each such handle, and a copy and a goroutine for each piece of output. Followers behind different proxies still wait for each other.

**Not chosen.** A shorter wait. A handle that is read 8 s late looks the same as one that is never read.
