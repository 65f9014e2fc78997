# A program that had ended was evicted

**Who found it.** A model that repeated the fault scenarios.

**How it showed.** *worker-short-of-memory* failed one run of about four. A program reported its end at 6.606 s, and its sandbox read `lost`, as evicted, at 6.628 s.

**Cause.** A large program takes tens of milliseconds to give its memory back, and the evictor could pick it meanwhile. That freed nothing sooner, and threw a result away.

**Fix.** A victim all of whose threads are exiting is let go on, once in a shortage. If it is still the victim 2 s later, it is evicted. A program that ends between that look and the kill is still evicted.

**A model that reviewed the fix** had four objections.

- A failed read of the cgroup or of `/proc` counted as an end. Now only a thread that is exiting, or gone, does.
- A sandbox that had been spared was never held back or spared again. That now ends with its part in the shortage.
- A spared sandbox whose files kept the memory held up every eviction for 2 s, however little was free. Now, with under a quarter of the margin free, it is waited for only while it gives back 8 MiB in each 0.1 s.
  That goes by its memory and not by its threads, which a cgroup need not list once they are exiting.
- A program could pass for the init by being pid 1 of a nested namespace. It cannot: seccomp refuses every new namespace (`testdata/privileges.py`).

**Tests.** `TestAProgramThatHasEndedIsNotEvictedUnlessItsSandboxLingers`, `TestAProgramHasEndedOnlyIfEachOfItsThreadsIsShownToHave`, and the scenario.

**Cost.** If an ended job's files hold the memory, an eviction can come 2 s later, or 0.1 s when it is urgent.
