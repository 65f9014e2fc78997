# Overload is measured, not guessed

**The problem.** A scheduler saw only how long an offer took, and used nine predicates to guess whether load was the cause. Four known issues were wrong guesses.
And the burst that follows a stall was refused, after 4 to 11 attempts for each create.

## The design

| part | what it does | in place of |
|---|---|---|
| `rpc/wire/arrival.go` | The kernel stamps each packet. The scheduler, the worker and the relay each add the time from that stamp until they handled it. | `delay.go`, `rising`, `light` and a learnt base latency |
| `dispatch/window.go` | A lane may have out all that are travelling, and as many more as it places in 20 ms. | a window that was on only in a surge |
| `dispatch/line.go` | Creates that busy hosts refused wait in line. New ones join it, and each turn offers about as many as the hosts take. | offering every waiting create again each 25 ms, while new ones overtook them |
| `admission/host.go` | A host counts its undecided candidates. While it works off a burst, it takes creates that have waited for 0.5 s. | |

One guess is left: whether a backlog is a burst or a flood. It decides only how long a create that is already held back may wait.
**The code did not get shorter.** The window and the test for a flood take 170 lines where they took 229, but the line and the stamps are new.

## In the model

One seed of [package traffic](../internal/lab/simulation/traffic), unless a row says otherwise.

| | before | after |
|---|---|---|
| links go from 100 to 600 ms late in a tenfold rise: accepted | 58% | all |
| a flood on links 200 ms late: started a second, of 11,000 | under 550 | 7,800 |
| a flood that begins in a stall: p99 to accepted, s | 4.1 | 2.2, and under 1.5 after the stall |
| a flood that only later is too much: seeds of 12 with a p99 over 250 ms | 2 | 0 |
| 30,000 singles a second: started, and p99 to accepted and refused in ms | 6,429; 76, 146 | 6,958; **153, 204** |
| 50,000 in batches: the same | 9,632; 119, 157 | 10,099; **179, 213** |
| a kernel that starts 3,000 of 10,000: offers for each sandbox | 1.07 | 0.16. With the window and no line, 1.71. |

So a flood of the CPU starts 5 to 8% more, and answers 55 to 80 ms later.

## On real hosts

`host-plain.json` at 7,000 a second for 12 s, without kept inits, in turns on a quiet machine of 32 cores. This was before the last mend below.

| | started a second | attempts each | schedulers' cores | p99 to accepted, ms |
|---|---|---|---|---|
| before | 1,713 (the machine's first run), 3,765, 3,629 | 1.50, 1.96, 1.97 | 1.6, 1.4, 1.6 | 93, 189, 203 |
| after | 3,821, 3,764, 3,593 | 1.28, 1.34, 1.08 | 1.2, 1.1, 1.1 | **553, 543**, 182 |

Then with that mend and kept inits, at 14,000 a second for 8 s. Neither commit broke a rule, but for the workload's own limits.

| | started a second | attempts each | p99 to accepted, ms | to running, s |
|---|---|---|---|---|
| before | 4,095 (the machine's first run), 4,667, 4,998 | 1.42, 1.40, 1.40 | 108, 104, 132 | 1.57, 1.56, 1.53 |
| after | 5,082, 4,912, 4,987 | 1.06, 1.06, 1.06 | 117, 79, 101 | 1.24, 1.30, 1.33 |

Both still swing between 3,300 and 5,900 from one second to the next, with a third of the cores idle. That was not traced.

*slow-not-busy* passed with simulated sandboxes. With real ones it ran on 12 cores of a machine with a load average over 200, which cannot start its 1,700 a second. It failed each time: 32% were refused before, 15% with an early version, and 1.1% with this one.
*workers-late-creates-go-on* failed there too when other clusters stalled the host. Side by side in one such stall, the old code refused 264 and the new 249.

## Wrong guesses

- **That a calm scheduler could have a longer target**, of 250 ms. Schedulers share their queues, so the calm one took all that it wanted and kept the queue long for the rest.
  Now only the floor differs, which is a count and not a time.
- **That the window would be enough.** It lets a wave in at once while queues are short, and hosts did not count candidates. All 12,000 of a wave were accepted in 250 ms, and took 2.4 s to start.
  Counting every new candidate as a start was too strict: hosts that woke from a pause of 1 s refused.
- **That a longer patience would mend the burst after a stall.** With 2 s, two seeds of three still refused, and 1 s is a promise. The host has 3 s, of which it used under 1. Using more of that refuses nothing in 12 seeds.
- **That any create which has waited should get that room.** In a real flood the p99 to accepted rose from 190 to 550 ms, probably since one scheduler lived on it. Now only a backlog that follows a stall gets it.

## What it does not do

- **A real flood of the CPU has a longer tail.** These are simulated sandboxes on 3 cores of a busy machine, offered 40,000 a second in batches, with each run listed.

  | | started a second | p99 to accepted, ms |
  |---|---|---|
  | before | 14,489, 14,265 | 166, 135 |
  | after | 13,546 | **449** |
  | in a flood, as many may queue as usual; a half; a quarter; an eighth (`tried/tighter-flood`) | 19,380; 15,651; 18,108; 11,874 | 403; 449; 440; 273 |

  The mean offer took about 50 ms, and a tighter window did little for the tail. So the likely cause is that a few quick answers open the window wide. Bounding its growth in a flood is untried.
- Messages that are read together all have the last one's stamp, so a busy connection understates its wait. The votes of the other two witnesses are not measured.
- A paused process reports its pause as a queue. The next answers correct that.
- An overloaded host on links 200 ms late starts about 88% of its limit (model), since a line hears of refusals late.
