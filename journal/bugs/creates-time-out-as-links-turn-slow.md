# Creates timed out in the first seconds after links turned slow

**How it showed.** *workers-late-creates-go-on* failed about 1 run in 15, with a p99 of 7 to 10 s to accepted against 6. Nothing was lost or run twice.

**Cause.** We traced every call and sampled `ss` in 20 runs side by side. There were three causes.

1. **The kernel ended a healthy connection.** In each run with over 15 timeouts, one worker's connection to the relay ended with `connection timed out`, 3.25 s into the delay. A new one takes two round trips, so its creates waited until 8 s.
   `TCP_USER_TIMEOUT` counts from the first of a series of retransmissions, whatever is acknowledged meanwhile. When the round trip jumps, TCP retransmits needlessly for two or three of them.
2. **A relay forgot that the votes were late.** It waits up to 1 s for them before it asks the ledger too, and then stops waiting. But any round that got all its votes, however late, made it wait again.
   So a key with split votes, or one that TCP had held for a round trip, passed its 6 s.
3. **Clients left schedulers for no reason.** A scheduler said that its workers were silent after any gap of 100 ms between responses, which on slow links is chance. Its clients then sent all their open creates again,
   in bursts of up to 200. With 40 runs on 10 cores those candidates filled the slots, and a few creates were refused. We read this cause from the bursts and the code, and did not trace the clients.

**Mend.**

1. While packets are unacknowledged, `wire/acks.go` looks at the connection once a second. It moves the timeout past each acknowledgement of new bytes that came during a series. A true cut, even of one direction, is noticed as soon as before.
2. A relay goes on asking the ledger at once until a round's votes come in time. That adds no work, since those rounds would all ask it a second later.
3. The silence must also outlast a worker's usual time to respond.

**A failed attempt.** A timeout of 4 s, which is two round trips, still ended 12 connections of 90 in a sweep of delays and sending patterns. With 3 s it was about 20, and with the mend none of 180.

**Test.** `TestAConnectionOutlivesItsLinkTurningSlow` (it failed 10 times of 12 without the mend), `TestOnlyNewAcknowledgementsPutATimeoutOff`, `TestOnTheSlowestLinksTheLedgerIsAskedWithTheFirstVote`, `TestOnSlowLinksAShortGapIsNoSilence`, and the scenario itself, unchanged.

| 20 to 24 runs side by side, simulated sandboxes | runs | failed | p99, s: least, median, most | runs with a create that timed out; the most in one |
|---|---|---|---|---|
| before | 44 | 3 | 4.9, 5.1, 9.0 | 5 of the 20 that were traced; 45 |
| with 1 and 2 | 20 | 0 | 4.3, 4.7, 5.1 | none |
| with all three | 20 | 0 | 4.6, 4.8, 5.1 | 1; 1 |

With real sandboxes, on a busy machine, this scenario and *workers-late-and-load-rises* each passed 10 runs of 10, begun 4 s apart. The p99 was 4.5 to 5.2 s.
When ten clusters began together, 17 runs of 20 failed in another way. Their delays ended at one moment, their one kernel fell seconds behind with about 3,000 starts, and workers then refused creates, as they should.

**Cost.** One timer and one system call a second for each connection that is sending. If a cut follows retransmissions that have lasted for seconds, as on a lossy link, the connection is dropped up to 6 s later.
Clients' gRPC connections keep the kernel's plain timeout: one that it ends costs a retry.

**A non-author** ran the scenario 12 times side by side, with simulated sandboxes on a busy machine, and all passed. A leader that was cut off for 14 s under 5% loss, or while workers were 950 ms late, lost no sandbox in two runs of each.
A write in the instant that a look finds nothing unacknowledged is not watched until the next write, and so has the kernel's plain timeout.
