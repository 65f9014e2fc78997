# On a slow link, a renewal's answer waited behind cancelled runs

**How it showed.** `big_answer_fences_on_slow_link`. 4,000 `KillRun` calls fenced a worker that had none of the runs.

**Cause.** The answer listed every cancellation that the worker had yet to hear of.

**Mend.** It lists up to 2 KiB. If there is more it lists none, and the worker fetches them with [bulk publishes](renewal-waits-behind-changes.md), 256 KiB at a time.
A `KillRun` that fails counts on workers hearing of it within a lease, so a worker that is further behind than that accepts no sandbox.

**Test.** `TestManyCancellationsComeInBulkAndEachOnce`.

**Cost.** In a storm of them, `KillRun` takes one more round trip.

**Attacked** by a non-author, who found a new bug. On the slowest links, one `KillRun` made every worker refuse creates for seconds. A worker ignored the answers that overlapped the one with the cancellation, so it took itself to be a lease behind.
Such an answer now shows that there are no more, and if it names every cancellation in its span the worker takes the new ones from it. `TestCancellationsOnASlowLinkDoNotStopCreates` failed before.

**A steady stream, mended later.** On those links, over 2 KiB of names in each round trip made workers refuse creates again and again: after each bulk publish, a worker spent a round trip learning that it needed another.
Now an answer with over 1 KiB of names makes the next publish bulk. `TestManyKillsOnSlowLinksDoNotStopCreates` shows it.

**A sudden storm, mended last.** One that fills a renewal's answer before any such warning costs two round trips, once. At 4 s each, that outlasted a lease by under a second (`many_kills_on_slow_links_refuse_creates`).
But a lease was a tighter bound than `KillRun` needs, since one that fails has waited for 15 s after its request could last take effect. A worker now accepts sandboxes until it is 12 s behind, and `timing`'s test holds both sides of that.
The same test has storms of 100 and 1,000 calls a second, which failed before. **Cost:** a failed `KillRun` is sure to leave nothing pending only if the cell's clock stood still for under 3 s meanwhile, where that was 6 s.

**That was attacked by a non-author,** by reading. A `KillRun` that succeeds has waited for every worker, whatever this bound is. Only the margin of one that fails is smaller.
