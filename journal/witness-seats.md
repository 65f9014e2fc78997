# When a witness loses its seat

A newcomer must copy every key before it votes. With 1,500,000 keys that took 5 s alone, and 12 to 15 s for three at once. The ledger replaced witnesses as if that were free:

| at 77872e88 | what followed |
|---|---|
| 3 s of silence cost a seat | A cut of 4 s unseated all three, and under 95% of creates started for 13 s. The preferred ones then came back, each with a whole copy. |
| One publish that said `stalled` cost a seat. A worker says so when it wakes, and the ledger says so for it when it defers its changes. | A cell of 20 workers that was offered too much went through **180 epochs in a minute**, and the copies took half of its throughput. |
| Three witnesses that drained together all left at once. | No key is decided until a copy ends. This was read, and then shown in a unit test. |

## The rules now

1. A silent witness keeps its seat for as long as a lease lasts, unless another process has its address.
2. The last witness that has the keys stays until a newcomer has them, even if it is draining or silent.
3. A witness that joins again after a long cut takes the seat of a newcomer that has not settled, and copies nothing.
4. A stall costs a seat only after 5 s, only while the fast path is open, and only to a worker that has had no stall for 30 s.

Only the leader chooses, and it logs the seats themselves. So old logs replay as they did, and replicas of two versions agree. The times of stalls and joins are in memory alone.

Each figure is one run, on four cores of a busy machine:

| | 77872e88 | now |
|---|---|---|
| a cut of 4 s: seconds with under 95% of creates started, and the worst p99 | 13, and 13.8 s | 0, and 18 ms |
| 25,000 creates a second offered for 60 s, with TLS: epochs | 180 | 11 |
| the same: creates accepted a second, in the last 40 s | 7,700 | 17,500 |

**A wrong guess.** Rule 4 first had only its 5 s. We found the overload by chance, while filling a cell for another test, and it still reached epoch 116 in 100 s.
In an overload every worker stalls by turns, so some candidate always looks well at the instant of choosing. What mended it was to ask more of the candidate than of the witness.

**What it costs.** A witness that has died is replaced after 8.4 s and not 3 s, and meanwhile its cell's keys go through the ledger.
We did not keep seats past the verdict, or copy to a newcomer before seating it. That would keep the fast path open through a copy, but changes the key protocol.

## What the quick replacements had hidden

The scenario `witnesses-two` then failed: 11 of one second's 40 creates started in time. It pauses two witnesses and later cuts two off, and they were now the same two, in the first seats.
A new epoch used to reset what claimants had learned. Three faults came out, and each has a unit test that failed:

| | a claim's longest wait, with two silent seats |
|---|---|
| the first time | 0.6 s |
| the second: a claimant took the woken seats' late answers for a slow link | 4.0 s |
| with only that mended: the relay did the same with their late votes | 1.0 s |
| with both mended | 0.6 s |

- An answer that another seat has outrun now teaches nothing, and of a burst of late votes only the first counts.
- A new term sent every claimant back to the first seat, though it might still be silent. That now waits until the seat would have been replaced.
- Requests that waited at the last seat did not follow when another found an earlier one. Each had to win a token of its own.

We first blamed the term, and then the throttle. All workers' creates had been released in the same instant, which pointed at the relay.
In three runs on real processes that hit the first two seats twice, the slowest create of the second fault took 0.7 to 0.8 s.

**A fourth.** With seats 0 and 2 paused and later cut off, every create waited 1.05 s. Seat 1 had relayed during the pause. A woken seat answered a fresh round first, so its late votes all counted,
and the wait for votes rose to its cap of 1 s. Claimants then went back to seat 0, and nothing corrected it. A relay now forgets what it has learned after 4 s with no full round.
To ignore such late votes as well was tried. It took the simulated p99 after a 2 s stall of every witness to 266 ms, past that test's 250 ms, and was left out.
