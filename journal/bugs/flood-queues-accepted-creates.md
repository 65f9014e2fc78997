# In a flood, accepted sandboxes waited for seconds

**How it showed.** `flood_queues_accepted_creates`: 40 workers on one core are offered 15,000 creates a second, which the core can start but not end.
Calls took up to 6 s, and accepted sandboxes waited up to 8 s to start. Workers also lost their leases, and with them 5,000 to 9,000 sandboxes.

**Cause.** Each exit had a goroutine, and Go runs those in order. So thousands of exits came before each start, each reply and each renewal. Admission counted only late starts.

**Mend.** Exits take turns, one at a time, and let all else go first (`runtime.ExitQueue`). That puts the backlog where it can be measured: a worker refuses creates while an exit has waited 300 ms, even as a last resort,
and says that its statuses are stale from 1 s. A worker with a backlog also yields its CPU every 0.1 ms. Without that, each message waited for 40 of the kernel's slices, and one call in a hundred took 1.5 to 2.3 s.

**Test.** `TestAWorkerThatIsBehindWithItsExitsAcceptsNothingAndSaysThatItIsStale`, `TestExitsGoOneAtATimeAndTheirWaitIsKnown`. The yield has no test but the reproduction, which needs a quiet core.
It said ok three times of three: calls took at most 1.2 s, and starts waited at most 0.6 s. With a yield only every 0.4 ms it said ok twice of three.

**Cost.** A worker encodes results on one core. On a contended CPU the yield slows a backlog of exits. That flood starts about a fifth fewer sandboxes, and loses none. Only simulated sandboxes were flooded.

**Failed attempts.** With turns only around the recording, and not the making of a simulated result, starts still waited 4 s. Sleeping in place of the yield was no better than neither. Nor was refusing a create after three slow refusals.

**Attacked by a non-author.** Beside four processes that never rest, on one core, the yield made 2,000 exits take 5 s where they took 0.25 s. So a backlog yields no more once it is 2.5 s old, and 4,000 then took 2.9 s
(`TestABacklogStopsYieldingBeforeStatusesAreLate`). The reproduction still said ok, twice of two.

## A flood that only later is too much

**This is open** (`late_flood_is_answered_late`). `TestAFloodThatOnlyLaterIsTooMuch` replays exactly, and passes with its seed, 0. Of the seeds 0 to 11, two miss its 250 ms, by up to 0.23 s.

**Cause.** Schedulers share the hosts, but each judges by its own creates. When one holds back, the others get its share, take that for their proven rate, and see no surge. They keep a queue standing, and in time take its latency for the usual one.
We traced that in a worse run. In seed 3, a chance lull in the arrivals seems to open the window for a moment.

**Failed attempts.** Calling it a flood for 2 s after the last refusal mended those two seeds, and broke two others, by up to 2.4 s. Calling a rise a surge once creates take 100 ms left four seeds late.
With both, 2 seeds of 24 missed, by 32 ms. That is no mend, and it would hold creates back on any busy machine in a run's first 10 s. A mend needs a signal that all schedulers share, such as how long each host's starts wait.
