# Who may vouch for a restarted ledger

**Problem.** A ledger whose disks are all restored from backups cannot tell. [Receipts](bugs/ledger-rolls-back-silently.md) show it, but 0.4.0 took the store's word when no worker was up,
and the store hears only of results. With ten sandboxes started after the backup, none exited and the workers gone, the feed answered 200 with none of the ten.

**Chosen.** While the log has live incarnations, only one of their workers ends the doubt, by a join or a publish. After 15 s without one, the ledger writes `loss-found`. Consent begins a new life, as after a proven rollback.
With no live incarnation, any worker with a signed receipt will do, or the store.

| option | |
|---|---|
| Only stop believing the store | One line, and the bug still showed in one run of two. A replica that caught up after a new worker's join took that worker for an earlier one. |
| Log the boundary between earlier and new workers | It needs a second entry to clear it, and a rule for a restart in between. |
| **Keep new workers out while in doubt** | No boundary is needed, and no format changes. Their sandboxes could not have been read meanwhile anyway. |
| Let consent go on in the same life | Cursors would survive, but consent would have two meanings, and on old disks forgotten IDs would read as never given. |
| Never believe the store | A drained cell could not restart its ledger without an operator. |

**Cost.** Nothing on a create. A cell whose whole ledger restarts just as all of its workers are lost for good needs an operator, and its cursors end.

**What remains.** A backup from a time with no live workers is shown up only by the store, and so only once a result has been stored since. A worker that was cut off [in the last 3 s](bugs/cut-off-worker-vouches-for-a-backup.md) before the backup can vouch wrongly in the same way.
If every disk is restored together, the cell is bit for bit what it once was.

## Every life is marked in the store

Two losses accepted from one backup gave two lives of equal rank, and the first's disks could come back unseen. Only a life that followed a rollback had a mark of its own.
Now one that follows an accepted loss has too, and no repaired cell takes a worker until its mark is in the store. The first list of marks that has its own is taken whole, so a second repair needs one consent and not two.
The command says that it awaits a mark, so that a log of 0.4.0 replays to the state that its checkpoints have.

The simulation's collector had never listed marks. Once it did, 16 seeds of 150 stopped a cell that had just been rebuilt: a replica that did not yet know its founding took a list that was made for none, since both were zero.
