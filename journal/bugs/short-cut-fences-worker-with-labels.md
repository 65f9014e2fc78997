# A short cut fenced a worker whose sandboxes had many labels

**Found by** a model that tested the core, with `short_cut_fences_worker_with_labels`.

**How it showed.** 280 sandboxes with 512 labels each were paused and resumed during a cut of 4 s. All were lost.

**Cause.** A sandbox's second unacknowledged step was sent with its labels, and steps that a publish has had cannot be left out of the next. The ledger refused the publish for its size, which fenced the worker.

**Fix.** Steps stay short from the first that the ledger takes until the last.

**Test.** `TestStepsThatReplaceUnansweredOnesStillFitAPublish`.

**Cost.** None.
