# A program that had ended was evicted

**Who found it.** A model that repeated the fault scenarios.

**How it showed.** *worker-short-of-memory* failed one run of about four. A program reported its end at 6.606 s, and its sandbox read `lost`, as evicted, at 6.628 s.

**Cause.** A large program takes tens of milliseconds to give its memory back, and the evictor could pick it meanwhile. That freed nothing sooner, and threw a result away.

**Fix.** A victim all of whose threads are exiting is let go on, once. If it is still the victim 2 s later, it is evicted. A program that ends between that look and the kill is still evicted.

**Test.** `TestAProgramThatHasEndedIsNotEvictedUnlessItsSandboxLingers`, and the scenario.

**Cost.** An eviction can come 2 s later, if an ended job's files hold the memory.

The scenario then passed 36 runs of 36. **A non-author read the fix.** It found that a failed read of `/proc` counts as an end, after which that sandbox is never held back,
and that no other sandbox is evicted during those 2 s, even if that is urgent. Neither has been tried or mended.
