# E2B's calls were held up between scheduler and worker, and landed late or read as timeouts

**How it showed.** With E2B's own SDK and no proxy, a worker was paused for 3.5 s, or one scheduler's link to it was cut for 2.5 s. Callers gave up and went on, some through a second scheduler.

- In the pause, 1 of 10 abandoned writes undid a confirmed one, and 2 of 10 abandoned `set_timeout` calls ended a sandbox that had since been given 600 s.
- In the cut, 8 of 8 abandoned commands and 6 of 8 removals undid a confirmed write, and 1 of 8 writes undid a removal.
- A command that the pause had held up, at its start or in its output, raised `TimeoutException`. So did `exists` and `list` with a short `request_timeout`, on a sandbox that was about to read lost.

**Cause.** A write's date counted from its arrival at the worker, and two writes to one path could run at once. Nothing else had a date. A timeout asked only whether the command still ran.

**Mend.** The gateway reads the worker's steady clock, which `Inspect` now gives (`e2b/order.go`).

- A write and a timeout are dated by it. Writes to one path take turns. A timeout's date is its number in a session that all schedulers share.
- A write, a command or a call on files says by when it must arrive. The worker refuses it after that, and the gateway sends it again if its caller is still there.
- Near its deadline, any call fails as the platform's fault if the worker is silent or has paused meanwhile, or if its command started a second late.

The same runs then showed none of these, in 80 calls in the pause and 80 in the cut.

**A bug that the mend brought.** A write had a second for each 2 MiB, however often it was sent, so one that got less of its link never arrived in time. At 8 Mbit/s a file of 4 MiB failed after 27 s, and at 80 Mbit/s so did 7 of 12 at once.
Now each late arrival gives the next try 16 times as long for its bytes, and all of those succeed (`TestALargeWriteGetsThroughASlowLink`). Such a write is sent twice: 9 s, where it took 4.4.

**Left.** Input and signals have no such time, and nor has a command whose timeout is a second or less. They are in the README's entry on [late calls](e2b-late-write.md).

**Test.** `e2b/order_test.go`, `TestAnEarlierWriteCannotEndAfterALaterOne` and `test_a_call_that_reaches_its_worker_late_does_nothing`.

**Cost.** One more round trip to the worker for a command or a call on files, and two for a write. If that takes over 20 ms, a write or a timeout takes one more again. With a round trip of 1.8 s, a write to a relative path took 11 s. A real timeout reads as a fault if its worker paused for over 0.8 s during it.

**A non-author tried** slow and shared links, which showed the bug above, and true timeouts of 0.5 to 4 s, which read as timeouts. E2B's own suite passes 223 of 320, as before. The tests of the order fail when their mends are taken out.
