# The final check

Done by someone who wrote none of the system, from the brief, the README, the docs and `api.proto`.
The code was read only to diagnose a finding. The first pass was on `0d758a4` to `a5bc791`, and the
last on **`ca1f176`**. Sandboxes were real unless a run says otherwise. Every run is listed, failed ones too.

## What is promised, and what checked it

**C** is the [checker](../docs/checker.md), on new workloads and seeds. **A** is a new recording
client and its judge, in [test/audit](../test/audit), for what the checker leaves out. It judges answers, and not
deadlines. Each of eight errors planted in a record of it was caught. **H** is by hand.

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
| A step of a wall clock changes nothing | guarantees | C and A, on real machines |
| Errors have the documented codes and shape; 429 has `Retry-After`; bad input is 400 | README | A, H |
| An exec runs at most once, in the one sandbox; files read as written; Wait is early only for an end | API | A |
| A drained worker accepts nothing, ships its results, hands on its keys and exits | operations | A, H |
| A key lasts while its sandbox lives and for `--retention`, then says 410, then is free | guarantees | H |
| The README's commands work, as root and as an ordinary user | README | H, from fresh clones |

**Not checked here:** the customer's rates and size, herding, refusal times on a full fleet, a full spool,
saturated CPUs, wiped worker or witness disks, a store outage over 30 s, `P12.no-central-store`,
containment, TLS, the SDK under faults, and the 24-hour and 7-day retentions.

## Findings

| | what was seen | cause | outcome |
|---|---|---|---|
| 1 | The only large worker is stopped. A new key for a large shape gets 429 from an old scheduler, and **400, not retryable**, from one started since. | A scheduler knows only the kinds of worker that it has seen. | Fixed after this check: the first digest of a stream lists the kinds of worker that the ledger remembers. `TestANewSchedulerKnowsOfAShapeWhoseWorkersAreAllDown` holds it. |
| 2 | Run M1 passed with a worst second of 1.000, and no case of `P5.room` or `P11.store-down`. | The checker left a worker's room out of the whole run if its observer ever died. Every machine had lost power, so no second counted. | Fixed in `2a315c2`. Judged again, M1 has 78 and 83 cases, a worst second of 0.997, and passes. Reports made earlier leave out the room of a machine that lost power. |
| 3 | In M1, three execs that were running when a 4 s cut began had no answer after 30 s, though the sandboxes had exited. | By reading the code: the worker's kernel drops the connection after 6 s, silently, and the scheduler asked only once a minute. | Fixed in `ca1f176`: such an exec now gets 503 after 10 s. It still does not survive the cut, which guarantees.md now says. |
| 4 | `pip install ./sdk/python` is refused by Debian's own Python. | It needs a virtual environment. | The READMEs say so. |

No run showed a duplicate, a wrong or missing result, a state that went back, a worker over its capacity,
or a late fence.

## Runs on one machine

It has 32 cores, unless a run says 4. `local.py` kills, pauses and drains at random among 8 workers in 2 cells. `schedule.py`
draws 11 faults for 12 workers in 2 cells, ending with a power loss of everything, at 40 creates a second.

| commit | run | result |
|---|---|---|
| `0d758a4` | `local.py`, seeds 9101 (40 s) and 9102 (100 s) | Passed: 934 sandboxes, 16,557 calls. The judge crashed on the first record, on a type error of its own, and judged it once that was fixed. |
| `2b62b58` | `schedule.py`, seeds 7301, 7302, 7303 | **All three failed**: `P5.room` in the first, `P11.store-down` in the others. They ran side by side, and refused in the same 29 s, when a benchmark was filling the host's start gate (load average near 300). In 7303 a store that was already dead could not be paused. |
| `a5bc791` | `local.py`, seed 9103 (120 s) | Passed: 752 sandboxes, 12,544 calls. |
| `ca1f176` | `local.py`, seeds 9101 to 9103, each on a machine of 4 cores (40, 100 and 100 s) | Passed: 1,575 sandboxes, 27,580 calls, 10 drains. |
| `ca1f176` | `schedule.py`, 7301 to 7303, **simulated** | No rule broken. 7303 counts as failed, for the same pause that cannot be injected. Under overlapping faults, the worst second of 7302 started 90%. |
| `ca1f176` | `schedule.py`, 7301 to 7306, on machines of 4 cores | **Never started**: on those machines the nodes' network namespaces could not be reached. No verdict. |
| `ca1f176` | `schedule.py`, 7301 to 7303 again, with the benchmark gone | No rule broken, in 11,336 sandboxes. 7303 again counts as failed, for that pause. The worst second of 7302 started 85%, which these workloads set no limit on, and which was not looked into. |

## Runs on ten machines

Each has 4 cores: three for the ledgers of 2 cells, one for SeaweedFS and the collectors, one for 4
schedulers and the clients, and five of 40 workers each. The recording client ran beside the load.

[machines.json](../test/audit/machines.json) offers about 400 creates a second for 320 s. Its faults, in order:
four clocks step by -1 h or +55 h, and back; a worker machine is cut for 4 s; another one way for 17 s;
power is lost by two worker machines, then a ledger machine, then the store and all collectors; the cluster
is split for 16 s; power is lost by all ledgers, and then by everything but the clients. Afterwards every
slot is filled, all ten lose power, and the recording client reads everything back.

[cuts.json](../test/audit/cuts.json) offers 500 a second for 150 s, and every second with room must start 95%.
Two worker machines are cut for 4 and 4.5 s; a ledger machine for 14 s; another's disks are wiped; three of the five
worker machines lose power.

| | commit | workload | result |
|---|---|---|---|
| M1 | `a5bc791` | machines | No rule broken, in 124,169 sandboxes (4,771 lost) and 70,357 recorded calls; 14,000 of 14,000 slots refilled. It showed findings 2 and 3. |
| M2 | `ca1f176` | cuts | **Failed**: `evidence` ("the clocks are wrong") 10,230 times, and `P8.no-needless-kill` 165 times. The machines have no time service, and were measured to be up to 70 ms apart, where the checker is told 50. So a client's kill seemed to follow the death that it caused. As a diagnosis only, the same history breaks nothing at 100 ms. The clocks were then set, and the limit kept. |
| M3 | `ca1f176` | machines | **Passed**: 124,329 sandboxes (4,657 lost), worst second with room 0.983; 70,669 recorded calls; 14,000 of 14,000 slots refilled; all 3,906 results read back. |
| M4 | `ca1f176` | cuts | **Passed**: 75,812 of 75,812 accepted (2,024 lost), worst second 1.000; 23,669 recorded calls. |

The checker sees only the clients' side of a sandbox whose observer lost power with it: 4,326 in M3,
and 2,218 in M4. A fault was logged as over when its workers had all joined, or its store took a write,
which was 16 s after SeaweedFS was started. Two restarts of ledgers in each of M1 and M3 lost their logs to the
next power loss, and were given the 1.2 s that the last one took.
