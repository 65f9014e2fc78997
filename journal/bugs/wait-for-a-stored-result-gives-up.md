# `WaitResult` gave up while the store was down

**Who found it.** A model that tested faults, by reading.

**How it showed.** It promises to wait until its context ends. If the result had been stored before the outage, it failed after `RetryFor`.

**Cause.** Only "not stored yet" was waited out, and a stored result that cannot be read gives 503.

**Fix.** After a 503 it asks for the status again. So it goes on while the cluster answers, and still fails once that is out of reach too.

**Tests.** `TestAWaitForAStoredResultOutlastsTheStoresOutage`.

**What failed.** The first fix also waited for one object that the store keeps failing, so `/run_code` hung where it should run the code again. A model that tested the clients saw that by reading.

**Cost.** A caller with no deadline waits for as long as the store is down.
