# Short jobs: batch only while nobody waits

## The problem

A user found that one caller waited 26 ms for the result of `/bin/true`, and eight callers 776 ms. A backlog of such jobs ran at 83 a second on 14 slots.

Every stage had a rate limit, and an exception for a result that came alone. With two results the limits applied: 100 ms at the spool, and 400 ms at the collector, twice, since a worker ships one batch at a time.
The backlog had four brakes. A slot was held until the spool's next sync. A scheduler believed for 200 ms that a worker which had said so was full. Probing it took a token. And the SDK waited for `retry_after_s`, and then for a token of its own.

## Options for a result

| option | verdict |
|---|---|
| Write whenever the last write has ended | Not built. 200 results a second would make about 100 segments, whether or not anyone waited. The ledger keeps each name for a day, and the checker allows 20 objects a second. |
| Guess from the arrivals that callers are waiting for each other | That was the exception for lone results. Eight callers look like 300 unrelated results a second. |
| Answer from the worker's spool | Not built. A result that has been read could then be lost with that disk. |
| **Pass the wait on** | Chosen. The scheduler calls `AwaitResult` on the worker, which syncs and ships at once, and the collector writes at once. The call's return only says when to ask the ledger, so no answer rests on it. |

A short program often ends before its client asks, so a worker can also hurry a batch that is already at the collector.
The cost is more objects while callers wait. It is bounded by 256 waits for each scheduler, and by a bucket at each collector whose long-run rate is what lone results already had.

## Figures

On 12 cores of a busy machine, once each, with one worker of 14 slots. The first row is the user's.

| each row includes those above | wait with 1, 2, 4 and 8 callers, ms | a second, for 500 jobs | for 4,000 |
|---|---|---|---|
| before | 26, -, 716, 776 | 83 | |
| waits are passed on; a worker that is short of room syncs at once; a probe that finds room is free; the SDK tries early | 10, 17, 22, 24 | 375 | 987 |
| a ledger makes 400 urgent writes a second, from 100; no status is read before the worker answers; 32 segments may come 150 ms apart | 12, 11, 15, 15 | 422 | 825 |
| the same, with 4 workers of 4 slots | 14, 21, **85**, 14 | 410 | 656 |

The changes within a row were not timed apart. The backlog's fall in the third row, and the 85 ms, came while a command's own wait had tripled, so they are probably the machine's.

In a trace of 500 jobs, the last was accepted after 0.49 s, and its result came after 0.79 s. **So a small backlog misses 1,000 a second by its tail:** a reader of a feed passes no wait on, and the last results take two of the collector's beats.
Passing it on would turn batching off for every run that is read. Having the SDK wait by ID for its last few jobs would not, and is untried.

## The backlog

Holding creates in the scheduler until a slot came free would be a hidden queue. So the SDK tries again, after half of the time since its fourth-last acceptance. That needs no state beyond four times: each failure lengthens the pause,
and at 50 ms the usual pause takes over. About every other try is refused whole, so a job costs one or two refusals.

Syncing at once whenever a worker was nearly full was the first rule. A full worker of 250 slots would then have synced for each result, just when its host was busiest, so a sixteenth of its sandboxes must also be waiting.

## The tail of a backlog

The SDK now waits by ID for its last 16 jobs, if a refusal came just before them. In turns on a quiet machine, nine backlogs of 500 ran at 724 to 916 a second before, and at 1,078 to 1,264 after.
The later commit also had [the new window](measured-queues.md), which a full fleet does not use.

## Waiting callers and `P12.batched`

A result is read only once it is stored, so callers who wait at most 30 ms need at least 33 segments a second, and each has a mark. The rule allows two collectors 40 objects a second.
No pacing can meet both. Either the rule must allow for results that were awaited, or the segments must share their marks and leave almost no slack. Neither was done.
