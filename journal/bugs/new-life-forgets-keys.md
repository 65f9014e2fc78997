# A new life threw the witnesses' keys away

**How it showed.** `new_life_forgets_keys_that_witnesses_hold`: finished keys ran again under new IDs after either repair.

**Cause.** Each witness erased its map as soon as it heard of the new life's first panel, which has no seats.

**Mend.** A worker keeps an earlier life's map until the new life's fast path opens, and says so when it joins. The panel lists those workers. Each first witness merges their maps, and lays the
published keys over them (`inherit` in `claim/catchup.go`). It waits for every listed map for 10 s, and for at least one without limit.
At first a published key always won. The simulation showed that indexing the store can bring back an expired sandbox, which then took its key from a later one. So an earlier life's sandbox
yields to the maps unless one of them holds it.

**Test.** `TestAMapIsKeptUntilANewLifesWitnessesHaveSettled`, `TestASandboxThatARepairBroughtBackWinsOnlyIfSomeMapHoldsIt`, and `TestPromisesOutliveACellsLives`.

**Cost.** The first witnesses copy up to three maps each. A map whose worker is away for the whole 90 s is not used. A key that had expired up to ten minutes before the last stored result can be bound to its old sandbox for another retention.

**A non-author** sent 300 keys again after three repairs in a row, with restarts between them. Each got its own sandbox, in six runs of six.
