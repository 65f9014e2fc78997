# Status reads take a scheduler far beyond its --memory-budget-mib

**Open.** No fix has landed.

**Found by** a model that tested the core.

**How it shows.** Status reads take a scheduler far beyond its --memory-budget-mib.

Trigger: one sandbox has many short labels, within the limit of 1,024 bytes. Clients read batches of 4,000 of its statuses, one every 2 s.
There is no fault. In the control the same 1,024 bytes are one label.

**Test.** [`status_batch_breaks_memory_budget`](../../test/known/core/status_batch_breaks_memory_budget.py), which is expected to fail.
