# An excuse as narrow as its fault

The problem: a reviewer wrote seven histories, each with a plain violation beside an unrelated or trivial
fault, and the checker passed all seven. Half a second of delay restarted a result's 60 s; any fault but the
store's excused any 503 for 10 s; three wiped workers excused everything for ever. The checker had one notion,
"unsettled", for almost everything. [docs/checker.md](../docs/checker.md#what-a-fault-excuses) has what it has now.

All runs are real sandboxes on five pinned cores of a busy 32-core machine.

## What was narrowed

We went through every place where a rule looks at the fault log, not only the seven, and wrote a bug that lies
just beyond each excuse. The old checker passed 33 of those 35 histories. The new one passes none.

| in | before | now |
|---|---|---|
| amount | A delay or a loss of any size was a cut. | Nothing up to 25 ms or 0.5%; time but no sandbox up to 1 s or 10%. A damaged place excuses one result. An old disk excuses only what is newer than it. |
| nodes | A fault anywhere excused a 503 to a create, and one ledger node a 503 to a read. | Only the scheduler that was called, a quorum, or three workers together. |
| time, after | Every fault lingered for 10 s, and two within 2 s were one. | For as long again as it lasted, plus 2 s. |
| time, before | Trouble during a read excused a status that had been due long before. A later crash excused any loss. | What was due before the fault is still due, and a crash takes only what it found. |
| a deadline | Trouble waived a start's or a kill's deadline, and restarted a result's. | It stops the clock. |
| a KillRun that failed | Excused every kill in that run, for ever. | Its tries share a key, so they are one call, which reaches until it returns. |

## Options

| question | options | choice |
|---|---|---|
| How long is a fault felt? | A fixed 10 s is what let blips add up. Nothing at all is wrong too: TCP's retries back off, so a connection that was cut for 3 s can stay silent for 3 more. | In proportion, up to the promised 10 s. |
| Does an obstacle restart the 60 s? | The promise's words say so, and that is the third of the seven. Only stopping the clock is too strict: after a 70 s outage a result waits behind the backlog. | Stop the clock for the obstacle and as long again, and never give more than the promise does. |
| How long may a result be on one disk? | 60 s is the promise, and passes the fourth of the seven. | 15 s, the limit that `P12.backlog` already sets. |
| Who are the witnesses, and where is a key's home? | Asking the system would narrow the excuse from any three workers to three, and from every cell to one. But a system that names the wrong ones would excuse itself. | Not asked. On a large fleet this is the widest excuse left. |

## Runs that outlive their retentions

No scenario had lasted longer than a key is kept, and several bugs lived there. A workload can now set the
retentions, kill its runs while their names stay in use, and have a second reader that comes back to its cursor.
The checker splits a key's history at each expiry, and applies every rule to each sandbox that the key had.

A new scenario is worth something only if it fails without the fix, so each ran on the code before this round:

| scenario | first draft | as landed |
|---|---|---|
| *store-damaged* | Failed: 503 for ever. | The same file. |
| *ledger-frozen-while-keys-expire* | **Passed.** Seven freezes at near-even gaps fell into step with the epochs, and missed them all. | Twelve, at gaps that sweep from 2.2 to 4.4 s: 6 seconds of 70 failed. |
| *retentions-pass* | **Passed.** A cut worker gets no creates, so a late kill had nothing to take. | A split leaves one scheduler with the workers, and kills do not wait for each other: 6 sandboxes were killed by a call that had returned. |

None shows the 410 for a run that has nothing in one cell, since a workload cannot tie a run to a cell. The feed's own tests do.

## What it found

Eighteen workloads of random faults, simulated, and `make soak`. Half of the eighteen had short retentions.

- **A bug.** A create of an expired key got 410, and started a sandbox. It had been offered to a second worker, and the
  key was freed between the two claims. A scheduler now says 410 only when no other offer is open, and 503 if one's outcome is
  unknown. The soak then met that 503 once in 2,300, with no fault. It is the true answer, so the checker allows just that case.
- **A regression**, in a rehearsal of the hour's run: a new overload control refused creates when they were slow but not many.
- **Two rules were too narrow.** An exit that was lost with its observer was dated from its start. And a reader that
  starts over after a 410 stands among the oldest results, so it may rightly get another.

## The two results with none of their bytes

In the first large run, two results said `killed` and failed the check of their bytes. We had read that as lost
output. The record says otherwise: the one that it shows was 80 s into a sleep of 107, so it had written nothing,
and no client had killed anything yet. What failed the check was text on stderr, and only one path wrote any with the reason
`killed`: the runtime's answer to a sandbox whose init vanished with no fence. Its host had the least memory
to spare of all 13 (14.9 of 16.1 GB used at a sample), and inits are the kernel's first choice when memory runs out.

Killing one init by hand on the old code gives the same record, to the letter: `killed, code 137, 0 bytes,
intact=false, nonce 0`. That the killer was the kernel is likely but not proven, since its log is gone. Either way it was a
wrong answer, because a trainer would score the platform's fault as its own kill. Such a sandbox now reads `lost`
(`TestASandboxWhoseInitIsKilledReadsLost`).

## Wrong guesses

We expected the stricter checker to find bugs in the old scenarios. It judged the saved histories of 28 scenarios and
four soak runs of the old code, and found nothing that the old checker had not. The system was better than its excuses; the bugs
were where no scenario went.

We also took the rewrite to be stricter everywhere. Someone who had not written it looked for histories that the old checker
caught and the new one passed, and found six. Most were one mistake: an aftermath stopped the clock for calls that were
sent after the fault. `TestAFaultThatIsOverExcusesNoMoreThanItDid` holds those that were taken back. Two excuses stay wider, as
the guarantees say: after three witnesses have crashed it takes two to resume, and a loss that was never published waits for the witnesses.
