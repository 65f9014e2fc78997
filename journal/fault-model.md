# Which cases nothing can mend

**The problem.** The list of known issues mixed bugs with cases that no design can get right, so it could never be emptied, and a reader could not tell which to fear.
[docs/fault-model.md](../docs/fault-model.md) draws the line. The brief's promises do not change.

**The rule.** A case becomes a stated limit only if it has a test, and an argument that a model which did not write it has checked. It keeps that test and its defences.
Each argument gives two histories, A and B, that leave every surviving node and disk the same, and in which the promises demand different answers.
Answering 503 for ever is always a third choice, so each also says which promise that would break.

| | case, by its test | checked by a non-author |
|---|---|---|
| 1 | `restore_of_the_store_turns_exits_into_losses` | Holds. |
| 2 | `repair_forgets_what_was_not_yet_noted` | Holds, by the histories of a publish whose answer is lost. The first pair did not show it, since `lost` with a late result was right in both. |
| 3 | `result_is_refused_a_week_after_a_repair` | Holds. |
| 4 | `three_copied_disks_forget_a_key` | Holds for old copies, where a wait would break promise 13. **Not for empty disks**, which can be told from a restart. |
| 5 | `old_copy_passes_once_its_stamp_is_forgotten` | Holds for snapshots. **Not for tags.** |
| 6 | `unfinished_copy_of_store_loses_snapshots` | Holds. |
| 7 | `segment_lost_with_its_mark_is_never_reported` | Holds. |
| 8 | `one_ledger_down_and_one_reboots` | Holds for a reboot that outlasts an election. The test's is shorter. |

## The arguments

**1. The ledger and the store go back together.** A sandbox is running at the backup. In A it exits, is read as `exited`, and its worker deletes the stored result. In B its worker loses power first.
Both are then restored, and the worker's disk is replaced, or has dropped that exit. Nothing that is left names it. B must read `lost` (promise 6), and A must not (promise 5).
*The weak point:* with the worker's disk intact, a longer list of exits, synced each time, would narrow this. It could not close it, since a backup can be of any age and a disk is finite.

**2. A loss that only the ledger knew.** A worker is cut off just as it publishes an exit, and the ledger is cut from its store and its witnesses. In A the ledger took that publish and told a client `exited`, but its answer to the worker was lost.
In B it missed the publish, and said `lost` within 15 s, as promise 6 demands. Its disks then die. Schedulers keep nothing, so what survives is the same. A must go on reading `exited`, and B `lost` (promise 5).
To hold the verdict until another disk has it breaks promise 6 in every such cut. To give 503 hides every exit that was not acknowledged before a repair, and nearly all of those are true. [More](bugs/repair-changes-statuses.md).

**3. A result a week after the notes were lost.** In A a worker has a result that it never shipped. In B it shipped that result, whose segment has since expired, and it comes back on an old copy of its disk.
The ledger's disks and the store's notes are gone in both, and those were the only record of B's shipment. A must be stored (promise 7), and B must not be stored again (also 7). Swarmbox refuses it, and deletes nothing. [More](bugs/result-is-refused-a-week-after-a-repair.md).
*The weak point:* the 7 days are a choice. Within them the result is taken, so the same two histories could then repeat a result whose retention is shorter.

**4. Three witnesses go back.** In A all three restart at time t on their own disks. In B they decide a key just after t, its worker runs it and dies with its disk before any publish, and all three restart on copies from t.
A retry of that key is a first create in A, and must start, or the cell takes no key after any such restart. In B it must not (promise 2).
No publish has passed, so the ledger has nothing. To tell it of each key first would put it on the creation path, which the brief forbids. To wait out the retention after every restart of all three takes 15 minutes, which breaks promise 13, and still brings the first ID to no feed (promise 8). This holds only for old copies.

**5. An old copy that nobody can tell.** In A a collector that is cut from the ledger dies before it has stored a snapshot. In B it stores the snapshot, confirms it and dies, and the store is replaced by a copy from before.
The store has the same objects, and no node that knew of the snapshot is left. A snapshot whose worker is gone must read `lost` in A, and must not in B.
To confirm only after the ledger has the stamp would close it, but promise 17 wants snapshots stored while the ledger is down. [More](bugs/unstamped-snapshot-reads-lost.md).
This holds only for snapshots.

**6. An unfinished copy.** In A the store has lost a snapshot's layer for good. In B it is a copy that has every object but that one, which comes later. At the look-up they are the same, and B can stay so for any time.
A must say `lost` (promise 17), and for good (promise 5's rule for snapshots), while B must not. `TestASnapshotThatHasReadLostNeverReadsStored` takes the known test's steps, and demands the opposite. [More](bugs/unfinished-copy-of-store-loses-snapshots.md).

**7. A segment and its mark.** In A the store has lost both. In B it is a copy from just before them, and the true store will be back. A should read `result_lost`, and B must not.
Swarmbox gives 503 for both until an operator says which, so no answer is wrong. More marks only add to what must be lost together. [More](bugs/old-copy-of-store.md).

**8. One replica is down, and another reboots.** L leads. In A, replica X is down, and Y reboots on its own disk. In B, L is cut off while X and Y confirm results; X then dies, and Y comes back on an older copy.
L hears the same and Y has the same bytes, so they go on in both or in neither. B has only one bad disk, so to go on breaks promise 11. To stop costs A its sandboxes, but A has two faults, and promise 10 covers one.
[Four ways out were weighed](bugs/one-ledger-down-and-one-reboots.md). *The weak point:* a counter in hardware, or in a fourth place such as the store, would tell the disks apart. The ledger would then depend on that. And the proof is for a reboot that outlasts an election, while the test's takes under a second.

## Cases that stay bugs

The review that proposed this line also put these outside it. They do not meet the rule. The first three were argued here at first, and the check turned them down. It also found that our first histories for case 2 both allowed `lost`, and that the first model, whose store lost nothing, narrowed promises 7, 8 and 17.

| case | why |
|---|---|
| `untraced_worker_blames_a_kill_on_the_program` | The kernel tells a parent only which signal killed its child, but ptrace would see who sent it, without root. |
| Three witnesses on *empty* disks, in case 4 | They can be told from a plain restart, so to refuse new keys would cost only time. |
| A *tag* that goes back, in case 5 | A build could wait until the ledger has its stamp. |
| The four tests of hostile workers | A worker can always lie about its own sandboxes, but these show more. Signed offers would stop invented IDs, claims of others' keys and false use, and four witnesses could outvote a liar. They are outside the model by choice, and can be mended. |
| A machine that is cloned with its memory | [The argument](bugs/clone-of-a-running-machine.md) is sound, since nothing of ours runs between the two copies. But only the defences have tests, and the case has none. |
| False losses from a very old backup after an earlier repair (K29), and a restored ledger that serves before a collector has read the store | Neither has a test or a proof. |
| A short lack of threads (K36), and a host that removes a worker's cgroups | A worker could see both, and say `lost`. |
