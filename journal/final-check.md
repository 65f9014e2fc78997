# The final check

Done twice, each time by someone who wrote none of the system, from the brief, the README, the docs and
`api.proto`. The code was read only to diagnose a finding. The second check began on `2db76d1` and ended on
**`9a0db6f`**; the [first](#the-first-check) ended on `ca1f176`. Sandboxes were real unless a run says otherwise.
Every run is listed, failed ones too.

## What is promised, and what checked it

**C** is the [checker](../docs/checker.md), on new workloads and seeds. **A** is a recording
client and its judge, in [test/audit](../test/audit), for what the checker leaves out. It judges answers, and not
deadlines. Each of twelve errors planted in its records was caught. **H** is by hand.

| promise | from | by |
|---|---|---|
| A create succeeds only after a worker accepted it | brief | C |
| An ID never runs in two places; a key has one sandbox, across races and restarts; another request gets 409 | brief | C, A |
| No worker exceeds its capacity; no slot leaks | brief | C; A fills every slot after the faults |
| Excess is refused, retryably, and never queued; with room, nothing is refused | brief | C, A, H |
| State only moves forward, through Get, Wait, List, Kill and retried creates | brief | C, A |
| Status lags by at most 5 s, or says `stale` | brief | C |
| A worker that cannot publish for 10 s is fenced; `lost` by 15 s, for good | brief | C |
| A recorded result is stored once, within 60 s | brief | C, A |
| Results, keys, states, lists and counts survive a restart of everything | guarantees | A reads all of its own back |
| Creates work while the store is down | brief | C |
| Every accepted ID reaches the feed; a loss never looks like a program's failure | guarantees, README | C, A |
| Losing one scheduler, collector or ledger node, or a 5 s cut, loses no sandbox | guarantees | C |
| A ledger with an old or empty disk catches up; a cell that rejoins serves within 10 s | guarantees | C |
| A step of a wall clock changes nothing | guarantees | C and A, in the first check only |
| `CreateStream` answers each request once, and a slow one holds back no other | API | A, H; C sends all its creates so |
| A witness or worker with an old or empty disk catches up; only unshipped results are lost, and say so | guarantees | C |
| With one service frozen for 3 s, every second starts 95% | guarantees | C |
| A full spool refuses, and drops nothing; saturated CPUs cost no lease | guarantees | C |
| Workers that restart at once, full of sandboxes, serve within 10 s and exceed nothing | guarantees | C |
| After a restart of the whole ledger, a silent worker's sandboxes get 503 for at most 10 s | guarantees | C |
| A shape whose workers are all down gets 429, from a new scheduler too | guarantees | H |
| With all witnesses' disks gone, or two ledgers', a cell stops until an operator accepts the loss | operations | H |
| The SDK yields each job once, through failovers and lost sandboxes | SDK | H |
| Errors have the documented codes and shape; 429 has `Retry-After`; bad input is 400 | README | A, H |
| An exec runs at most once, in the one sandbox; files read as written; Wait is early only for an end | API | A |
| A drained worker accepts nothing, ships its results, hands on its keys and exits | operations | A, H |
| A key lasts while its sandbox lives and for `--retention`, then says 410, then is free | guarantees | H |
| The README's commands work, as root and as an ordinary user | README | H, from fresh clones |

**Not checked here:** the customer's rates and size, herding, a whole machine that freezes, a worker's disk destroyed on
real machines, containment, TLS, and the 24-hour and 7-day retentions. What the table below leaves blank was not run on that commit.

## Findings

| | what was seen | cause | outcome |
|---|---|---|---|
| 5 | The whole ledger restarts while a worker stays silent. Reads of its sandboxes got 503 for up to 10.7 s. guarantees.md allowed 11 s, and the checker 10. | A ledger cannot know how long it was down, so its verdict must wait out a whole fence. | [Changed](reads-after-a-restart.md) in `845181b` and `9a0db6f`, and the same seed passes the same checker. But see 8. Such a sandbox can still read `lost` later than 15 s after its cut, as guarantees.md says. |
| 6 | `make conformance` fails two tests for an ordinary user. | They expect a memory limit, which needs root. | The README says so. |
| 7 | A worker comes back on an old disk twice in 9 s. 8.4 s after the second crash, a sandbox that died in it read `running`, and `stale`. `P7.lag` broke, 15 times. | By reading the code: such a worker cannot name its last incarnation, so its sandboxes wait for the verdict. The checker allows that for 15 s after a grave fault, but counts from the first of two. | The checker was wrong: P9 gives that sandbox 15 s from the second crash. A first change, `ac0b94f`, was too loose and was undone. Since `ee2bb74`, which [awaits review](replaced-tests.md), only a sandbox that the fault could have taken is excused. The saved history, judged again and not run again, holds all 34 rules. So does `P7.lag` in [97 new ones](#a-search-for-chance-failures). guarantees.md now names the case. |
| 8 | In M5, after a power loss of everything, one read of 493,887 got 503 13.6 s after the ledgers were started. `P7.answered` allows 10. | Probably: the ledgers took 4 s to catch up, the verdict 10.5 s more, and the read waits only 3 s. One warning supports this; the other logs went with the next power loss. | **Open.** guarantees.md calls it a known miss. |
| 9 | In M5 and M6, 27 calls of the recording client had no answer in 30 s. | Each went to a scheduler at most 3.1 s before its machine lost power. Nothing closed the connection, and that client sends no keepalives. | No server can answer those. The judge's rule is unchanged, so both records fail it. Since `15859c3`, which awaits review, it probes as the Go client does. That was tried against stand-in servers; M5 and M6 were not run again. |
| 10 | The ledger leader's disk stalls 500 ms at a time. In 1 run of 82 a second started only 90% of its offers, which fails *ledger-disk-slow-or-full*. In 6 more, one or two raced keys were late. | The leader takes up to 2.7 s to hand over, and until then a raced key can wait 1.6 s. | **Open.** The test is right. |

No run showed a duplicate, a wrong or missing result, a state that went back, a worker over its capacity,
or a late fence.

## Runs on one machine

It has 32 cores. Up to six of these ran side by side, but *restarts* ran alone.
[corners.py](../test/audit/corners.py) says what each named workload does.

| workload, seed | on `2db76d1` | on `d8f2772` | on `9a0db6f` |
|---|---|---|---|
| *full*, 8106 | Passed: 26,560 offers to 154 slots, refused at a p99 of 9 ms | Passed: 10 ms | Passed: 10 ms |
| *spool*, 8101 | **Fails `P11.store-down`, as foreseen**: the checker knows of no spool. Refusals began 25 s into the outage and ended within 5 s of its end. No other rule broke, and no result was lost | The same | |
| *wiped*, 8102 and 8110 | 8102 passed: 5,225 sandboxes, 88 `result_lost` with their disks | 8110 passed: 4,980, and 98 | 8110 **failed**: `P7.lag` (finding 7). Its victims depend on who is a witness, and so differed |
| *outage*, 8104 | Passed: 10,010 of 10,010 through 100 s with no store, none lost | The same | The same |
| *frozen*, 8105 | Passed: 16,068 of 16,068, worst second 1.000 | The same | The same |
| *hot*, 8109 | | Passed: 1,094 spinning sandboxes on 3 CPUs | |
| *restarts*, 8107 | **Failed** by its own mistake, [since replaced](replaced-tests.md). No rule broke | Passed: 8,396 live at most. Every offer started on time from 2.7 s after all 30 workers were killed | |
| *verdicts*, 8103 and 8108 | 8103 **failed**: `P7.answered`, 52 times (finding 5) | Both passed: 14,820 sandboxes | Both passed, and 8113 |
| *cuts*, 8111 and 8112 | | Both passed: 24 cuts of 5 s with the shortest lease lost none of 18,477. Every offer was on time, except with all ledgers out of reach, when the worst second was 0.889: raced keys wait, as guarantees.md says | |
| `schedule.py`, 8201 to 8203 | | All passed: 11,028 sandboxes under 33 overlapping faults | All passed |
| `local.py`, 9201 to 9203 | 9201 passed: 1,092 sandboxes, 12,913 calls. The judge first crashed on a line that the client should not have written, and judged the record without those | Both others passed: 4,237 sandboxes, 42,131 calls, 12 drains | 9204 passed: 1,528 sandboxes, 17,134 calls, 6 drains |
| by hand | All as documented. With one of two cells frozen for 3 s, a stream answered the other's 91 keys at once. The SDK gave each of 8,000 jobs once, through 21 faults | | |
| the README | | Every command works from a fresh clone, as root and as an ordinary user, but for finding 6. `make test` was left to others. Its figures match the runs that they name | |

## A search for chance failures

On the system of `7ecd961` (four runs had a trial fix of finding 10), beside other work that took the load average past 200. Of 97 histories, 89 are of the suite's
scenarios or variants of them. Eight have random crashes, pauses and cuts, close together on the same workers; the old `P7.lag`
failed four of those, and the new one none. Seven runs **failed** `P5.room`, two of them `P12.no-stall` too, all in the
same second, in which the host held up every cluster's starts. One variant failed on purpose, for [a replaced test](replaced-tests.md).

The first fault of *ledger-disk-slow-or-full* was also run alone, 96 times. The host held up starts in 14, and seven of those
**failed**. The other 82 gave finding 10.

## Runs on twelve machines

Both are on `9a0db6f`. Each machine has 4 cores: three for the ledgers of 2 cells, one for SeaweedFS, the collectors and 2
schedulers, one for 2 more schedulers, one for the clients, and six of 100 workers each. Both workloads offer 640
creates a second, and hold about 4,000 sandboxes on each worker machine. The recording client ran beside them.

**M5**, [crowded.json](../test/audit/crowded.json). All ledgers are cut off for 4.5 s. They lose power for 17 s, with 23,900 sandboxes
live, and a worker machine stays cut off for 20 s after their return. Another is cut off for 17 s. A ledger machine loses power, then a worker
machine. Then every machine but the clients' does, one after another over 24 s, and all stay down for 24 s more. Afterwards every slot is filled,
all twelve lose power at once, and the recording client reads everything back.

**M6**, [harmless.json](../test/audit/harmless.json), where nothing may be lost and every second must start 95%. One worker machine is cut off for 4.6 s,
and another one way. The store is dead for 83 s. Meanwhile a ledger machine is cut off for 14 s, another loses power and
its disks, and a scheduler machine loses power. Then the third ledger machine does.

| | the checker | the recording client |
|---|---|---|
| M5 | **Failed** on one read (finding 8). The other 33 rules held, in 204,393 sandboxes, of which 56,664 were lost. The fence was on time in all 46,312 cases. | 39,394 calls. All 42,000 slots were refilled, and all 3,728 results read back. 20 calls hung (finding 9); every other rule held. |
| M6 | **Passed**: 140,612 of 140,612 accepted and read, none lost, worst second 1.000. | 18,952 calls. 7 hung (finding 9); every other rule held. |

The checker saw only the clients' side of the 28,899 sandboxes in M5 whose observer lost power with them. A fault was logged as
over when its ledgers' ports were open, its workers had all joined, or its store took a write. The last fault of M5 ended later than planned, so
its load ran out as the cell came back: it shows the backlog of retries being served, and not a steady second after that.

## The first check

It ran from `0d758a4` to `ca1f176`. `git show 2db76d1:journal/final-check.md` has it in full.

| | what was seen | outcome |
|---|---|---|
| 1 | With the only large worker stopped, a new scheduler gave 400 for a large shape, not 429. | Fixed in `7b35f21`, and seen to be in the second check. |
| 2 | The checker left a worker's room out of the whole run if its observer ever died. | Fixed in `2a315c2`. Reports made earlier leave out the room of a machine that lost power. |
| 3 | An exec that a 4 s cut interrupted had no answer after 30 s. | Fixed in `ca1f176`: it gets 503 after 10 s. |
| 4 | Debian's own Python refuses `pip install ./sdk/python`. | The READMEs ask for a virtual environment. |

| runs | result |
|---|---|
| `local.py`, 9101 to 9103, twice | All passed. |
| `schedule.py`, 7301 to 7303 | **All three failed** (`P5.room`, `P11.store-down`) beside a benchmark that was filling the host's start gate. Without it, and simulated, no rule broke. 7303 counts as failed each time, for a pause that cannot be injected. The worst second of 7302 started 85%. Six more runs, on small machines, never started. |
| M1 and M3: [machines.json](../test/audit/machines.json), on ten machines | No rule broken, in 124,000 sandboxes each, through clock steps, cuts, a split and power losses. M1 showed findings 2 and 3. |
| M2 and M4: [cuts.json](../test/audit/cuts.json), on ten machines | M2 **failed** (`evidence`, `P8.no-needless-kill`): the clocks were 70 ms apart, where the checker is told 50. With the clocks set, M4 passed, with 75,812 sandboxes. |
