# Status reads took a scheduler far beyond its memory budget

**Found by** a model that tested the core: `status_batch_breaks_memory_budget`.

**How it showed.** A sandbox had 512 short labels, within the limit of 1,024 bytes. Batches of 4,000 of its statuses took a scheduler with a budget of 512 MiB to 807 MiB, and its ledger beyond 1 GiB.

**Cause.** A status was charged 4 KiB, and such a map takes over ten times that. The ledger built the map for each status, and the scheduler built it again. Lists did the same.

**Fix.** The ledger sends labels as it keeps them, encoded. The scheduler counts them, charges the call, and only then decodes those that it will return. Equal labels share one map.

**Test.** `TestABatchOfStatusesIsChargedForItsLabels`, `TestAReaderThatAsksGetsLabelsEncoded`.

**Cost.** Four new fields between nodes. A batch or a list whose labels cannot fit the budget gets 400, which says so. A worker that answers in place of its ledger still sends maps.

**What lost.** A limit on the number of labels would have broken programs that follow the documents. Charging every status for the worst case would have refused ordinary batches of 10,000.
