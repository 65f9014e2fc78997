# Breaking the ledger's leases, restarts and founding

A non-author ran these on real processes, once each, with about ten sandboxes and no other load. The first table's sandboxes were real, and each status was compared with whether its process was alive.
Disks were hung by freezing the ledgers' filesystem.

| tried | what happened |
|---|---|
| Disks hung for 35 s, with one worker; for 20 s, with a follower stopped too | `stale` by 4 s, 503 from 14 s, and nothing lost. |
| Disks hung for 82 s | Fenced at 63 s. `lost` came only 10 s after the disks were back: a mend below. |
| Disks hung, and the leader stopped | All fenced by 9.5 s, and `lost` from their workers at 15 s. For 10 s after the ledger was back they got 503 again. |
| A worker cut off, and the leader restarted 51 times in 20 s | `lost` at 10.9 s. |
| A worker killed, and all replicas restarted in turn, each every 3 to 6 s | `lost` at 10.4 to 12.1 s, as in 0.4.0. |
| The same, each every 2 s or less | **No verdict until the restarts end.** Every status gets 503, unless a worker says `lost`. No replica lives long enough to log a silence. limits.md now says so. |

No sandbox read `lost` while it ran. These held too, with simulated sandboxes:

- A full stop and start needs no consent, by SIGINT, by SIGKILL or workers first, with /dev/shm emptied. With the workers 25 s late, `loss-found` comes and goes by itself. Keys keep their sandboxes.
- Two cells of 0.4.0 start with no step, after a stop or a crash, and get their map.
- One worker says goodbye and another restarts, and the ledger's disks are then emptied or put back from a copy. After the repair every sandbox reads as it should, and the run's counts are right.
- `init` changes nothing on a live cluster. It refuses a shorter or reordered list, a cell with empty disks, and one whose store is empty too.
- A date over a minute off, either way, gets a retryable 503. A key's retry under another date gets its sandbox.

## Mended

- **A leader with a sound disk gave way 3 s after a stall that it had shared.** Its lag was counted without a bound, and forgotten only as fast as it grew. In seed 9 of `TestNoWorkerIsFencedWhenLedgersDisksStall`
  the disks stalled again just then, so the new leader could not commit, extended nothing, and a worker was fenced. The count now stops at a second. A leader that is really lost as the disks hang still costs the leases.
- **A fenced sandbox got 503 for as long as its ledger's disks hung**, though its worker knew. Such a ledger answers, with an error for each ID, and workers were asked only when the whole call failed. They are now asked about every retryable error.
  That comes after the wait for a verdict, so that a dead worker delays none: such a read takes 8 s. A 503 can take a second longer.
- **Errors over HTTP lacked `scheduler_time_us`**, by which their message says to date the retry, and also `object_failing` and `cursor`.

## Is there no mend for the known issues?

| issue | no mend? | says unknown? |
|---|---|---|
| A clone | Agreed for its publishes, which are the same bytes. **Not for its goodbye**: that could always retire, if lists and `KillRun` did not wait for a worker that left with nothing open. | No: it gives a wrong answer. |
| Three copied disks | Agreed, short of a ledger's write on every create. | No, and nothing is left that could know. |
| No quorum | Agreed. The 503s after the ledger is back could be spared where the worker has rejoined. | Yes. |
| One ledger down, and one reboots | Agreed: the rebooted disk may be an old copy. | Yes, and the losses are true. |
| Restarted witnesses | Agreed: the other cell may have published the key. | Yes. |
| A repair forgets | **Not agreed.** `lost` could wait until the store or a witness has the suspicion. It is a choice between this and a late `lost`. | No: `lost` becomes `exited`. |
| A status is refused | **Not agreed.** State could be dated by the clock that its worker last heard, with the worker's `Overdue` to match. It only costs time. | Yes. |

Those verdicts come from reading. Not tried: any of this under load, real skew between schedulers, dates through the proxy or during long waits for images, a restart of `up`, and the third witness's disk on real processes.
