# The cluster's map, and who founds a cell

**Problem.** In 0.4.0 an empty ledger with an empty store founded itself. If both were only missing and a new worker joined, a feed answered 200 with none of its five results.
Nothing in a cluster said what it was made of, either, so cells could never change and a newer version could not keep an older node out.

## Founding

Only `swarmbox init` has a cell ID drawn. Its word lasts 10 s, in one replica's memory, so no restart repeats it. It founds nothing unless every cell answers and none has been in use.

The hard case is to tell an `init` that was cut short from a cluster that has lost one cell whole: in both, some cells are founded and one is empty.
So a new cell takes no worker until it has the map, and no map is made until every cell has an ID. A cell that is in use thus proves that all were founded once.

| option | |
|---|---|
| A flag or variable on the nodes, such as `--new` | It stays in the unit file, and founds again after the fault that it was meant for. |
| `init` writes the map to each cell | A cluster of 0.4.0 and a rebuilt cell need another way, so there would be two. |
| **`init` only permits the IDs, and ledgers make the map** | A cell with no map copies another's, or makes the first from all the cells' IDs. That one rule serves all three cases. |
| A Helm hook | With `--wait`, hooks run once the pods are ready, and they wait for it. So it is a plain Job that only an install renders. |

The cluster's ID is a hash of its first cells' IDs. Drawing it would have needed the cells to agree on who draws, and a cluster of one cell would have lost it in a rebuild.

A step between starting and founding made a new case: a copy of the ledger's disks from before `init`, put back later, would have found its own ID in the store and gone on as new.
A store that has any ledger's mark now makes that a rebuild, which needs consent.

**What remains.** If every ledger and store is missing, no old node is up, and an operator runs `init`, it founds a new cluster. Nothing is left that could tell it.

## Keys

A key's range is its hash modulo the number of ranges, which is the least multiple of the cells from 4,096. Range r begins in cell r modulo the cells, so every key of 0.4.0 keeps its home. A fixed 4,096 would have moved two keys in three of a cluster of three cells.

At feature level 1 the homes follow from the number of cells. So a node places keys by the same table before it has heard the map, checks the map against it, and exits if they differ.
Making nodes wait for the map would have kept a cluster of 0.4.0 down while any one of its cells was.

**Cost.** A create reads one entry of a table. The map is about 4 KiB, and goes once to each watcher of a cell and with each join. An answer to a publish has three more bytes.
