# A scheduler that is cut from all workers holds creates

**This is open.**

**How it shows.** `deaf_scheduler_holds_creates`, `sdk_lone_create_waits_for_deaf_scheduler`. A plain HTTP caller, or a client with one call open, waits out a cut of up to 5 s.

**Cause.** A scheduler that hears nothing cannot tell a cut from a stall of all the workers, or from links that have just turned slow. Our clients compare it with other schedulers by their other creates, and these callers have none.

**Why the simple mends are wrong.** None was built. A 503 after half a second of silence would also be given on slow links, where the first response takes a second, and in every stall, where retries once [collapsed the cluster](stalls.md).
A client that moves its only create whenever a scheduler reports silence would multiply the work in a stall too. `TestASchedulerIsLeftOnlyIfItsWorkersAreSilentAndOthersAreNot` forbids that.

**What to try.** Evidence from a third node. After 300 ms of silence from several workers, ask the ledger whether any has published since. In a stall or on slow links none has, and in a cut they all do, so a 503 is then safe.
A slow ledger applies publishes late, which must not pass for that evidence.
