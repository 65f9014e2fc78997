# Adding and draining cells, and moving a replica

**Problem.** A key's home was its hash modulo the number of cells, and the list of ledgers named the cluster. So growth meant a second cluster, and one new address meant stopping every node.

## Who orders the map

| option | |
|---|---|
| The operator's command writes each cell | Two commands can each win in some cells, and one that dies leaves the job half done. |
| A majority of cells | It is a second consensus, and two cells have no majority without both. |
| **Cell 0's log** | One compare-and-swap. The others copy. While cell 0 is down nothing can change, and a move that is under way cannot end. |

A repaired cell 0 may have lost versions that others hold, so it asks them all before it makes another. Any repaired cell asks them before it seats witnesses, or it might decide keys that have left it.
A rebuilt first cell may not know that there are others, so the map also goes into the store's notes.

`--ledgers` stays the founding list for ever. Letting it grow would have read better, but a node places keys by its length until it has a map, and every disk's identity has that length in it.

## Moving keys

| option | |
|---|---|
| Look each key up in its old home, and claim it in the new, until the old ones have expired | Nothing is copied, and nothing waits. But a move lasts as long as the longest sandbox, and "none, and never will be" needs all three old witnesses. |
| The new witnesses copy from the old ones | They would merge two cells' terms and epochs, in the part of the protocol that is hardest to get right. |
| **The new ledger logs what one settled old witness holds** | Logged winners already beat whatever witnesses hold, and a new epoch already lays them over the maps. A witness needed only a filter on its copy. |

Three things kept it small.

- **A panel carries its share of the keys**, and a key is put only to a panel that has it. Epochs are sealed already, so no node's map matters to safety. A bitmap would add 512 bytes to every offer. As intervals, a share in a cluster of four cells is under 64.
- **A cell's share follows from its map alone.** At first the new home was to take the keys as soon as it had copied them. But if it was then rolled back, it would copy again, and could log an old loser over a new winner.
- **Imported keys leave the log once the fast path opens**, since they are then just like fast winners. Otherwise a ledger would hold a quarter of the cluster's keys for a whole retention.

A create for a moving key waits in its scheduler. At a worker it would hold room, and make that worker look cut off.

A scheduler that has not heard of a new cell would leave it out of a list or a kill. So the cell serves only once every other ledger has logged it, and such calls ask one ledger for the map's version as they run.
In a cursor, each partition takes its part of every added cell by position, so no partition's place in an older cell changes.

## Moving a replica

Raft's own change of members would have meant new member IDs in tenures, pulses and the rule that all must answer. But a host name could already pass to a new machine while the old one ran.
So a move only changes where the peers dial, and the log's code is as it was. The cost is that the cell is one replica short while the new one copies, where a learner would have copied first. It cannot take a cell from three replicas to five.

## New schedulers

Schedulers meet in the memory of some ledger replicas, as collectors do, and name each other in the answer to a client's ping. The map was the wrong place, since they come and go without an operator.
It needs `--client-host`, because a scheduler cannot know whether its clients reach it by its own name or through a load balancer, and a client that was told wrong would spend attempts on addresses that never answer.

## What was checked

`models/claim.pml` holds with `MOVE`, also with restarts (17 million states), a closing panel (20 million) and expiry (8 million). It fails if a key is put to a panel without it, if the copy is made before the old seats have settled or from a disk, or if imports are forgotten early.
The model uses one set of variables for both cells, and has no repairs. The simulation has both: 200 seeds began 1,303 drains among their faults.

A copy of reshape.json cut to 45 s ran once, with simulated sandboxes on 12 cores of a busy machine. At 1,500 creates a second, a fourth cell had its keys 10 s after its nodes started, a leader moved in under 2 s, and a cell was drained in 7 s.
All 67,552 creates were accepted and none was lost. A second's p99 to accept was 20 ms otherwise, and up to 504 ms while keys moved.
In one run at 12,000 a second, a third cell was added to a cluster of about 450,000 keys in 14 s, with 15,000 keys in a step. That p99 was at most 393 ms. A cluster that holds a full retention's millions has not been timed.

## Wrong guesses

- A relay whose whole batch had moved away ran a round with no claims, and a missing vote then counted as a complete one. The simulation's second seed crashed on it.
- A command that lost a race took the winner for another operator. In one seed it was its own earlier try.
- Every test passed without TLS, and with it no key moved: a ledger was not allowed to read another's panel. Only the test of the document's commands showed it.
- A scheduler made an added cell's lane in a second place. Lanes then gained a field, which only the first place set, and every scheduler crashed.
