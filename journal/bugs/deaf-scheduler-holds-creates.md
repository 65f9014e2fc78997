# A scheduler that is cut from all workers holds creates

**This is mended for our clients, and open for other callers.**

**How it showed.** `sdk_lone_create_waits_for_deaf_scheduler`, `deaf_scheduler_holds_creates`. A client with one call open, or a plain HTTP caller, waited out a cut of up to 5 s.

**Cause.** A scheduler that hears nothing cannot tell a cut from a stall of all the workers, or from links that have just turned slow. Our clients compare it with other schedulers by their other creates, and these callers have none.

**Mend.** If a create is half a second old, no later one can overtake it, and its scheduler says that the workers are silent, the client asks another scheduler to call a worker (`GetBatch`'s `ask_worker`).
A response within 200 ms rules out a stall and slow links. The client asks the first again, and leaves it if it is still silent. No create is sent twice in a stall, and a busy client asks nothing more than before.

**Test.** `TestALoneCreateLeavesASchedulerOnlyIfAWorkerRespondsToAnother`, the SDK's test of that name, and `TestASchedulerThatIsAskedSaysWhetherAWorkerResponds`. The reproduction's slowest create takes 0.5 s.

**Cost.** Two fields in the API, and up to three small calls for a lone create that is slow. It is tried once for each attempt, so it misses if the other scheduler is cut off too, or calls a worker that is dead.

**Why it is open for plain callers.** They need a 503 from the scheduler itself, within a second. Each source of evidence fails:

- Its own silence is the same for 950 ms when links turn slow, and a 503 there would break the promise that slow links cause no refusals. In a stall, such retries once [collapsed the cluster](../hedge-storms.md).
- Publishes go on reaching the ledger over slow links, so they show a cut only if one is known to have been sent after the silence began, and to have come quickly. An idle worker publishes once a second, so on a small fleet that comes too late.
- Schedulers do not know each other, and a ledger calls no worker.

**An attempt that failed.** A scheduler answered 503 to a create that was 700 ms old while no worker was responding. The reproduction then said ok, with its slowest create at 0.8 s,
and *scheduler-cut-from-workers* and *worker-short-cuts* passed. But in *workers-late-creates-go-on* and *workers-late-and-load-rises* the p99 of a create was 20 s, where the limit is 6. In the second, no create was accepted for as long as the links were slow.
Giving a create up cancels its offer, so the scheduler never hears the response that would end its silence. Keeping the offer open would cure that, but the first 950 ms of a slow link would still get 503s. It was undone.

Such a caller can safely send the same key to another scheduler after half a second.
