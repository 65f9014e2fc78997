# A pause gave no CPU back on a worker with the default capacity

**Found by** a model that tested verdicts, with `pause_gives_no_cpu_back`.

**How it showed.** With every sandbox paused, another run's creates got 429.

**Cause.** The CPU came off the worker's books, but not off those that a host's workers share.

**Fix.** It comes off both. A resume waits for both, ahead of any worker's creates. Each worker posts what its resumes await, so that two do not wait for each other.

**Test.** `TestAPauseGivesItsCPUToTheWholeHost`.

**Cost.** A resume that waits for another worker's CPU notices it up to a second late.
