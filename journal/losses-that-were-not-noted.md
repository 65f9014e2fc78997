# A repair, and the ends that the store had no note of

**Problem.** A sandbox reads `lost` before the store's notes say so, since promise 6 cannot wait for the store. If the ledger's disks then go and its result comes late, a new life read it `exited`.

| option | |
|---|---|
| Show `lost` only once the store or two workers have the verdict | Two more publishes, about 2 s of the 3 s that promise 6 has to spare, and every status, list and feed needs the gate. Not built. |
| Give 503 for every exit that was not acknowledged | Every result of the seconds between a ledger's death and the fence would have no status, and nearly all are true. |
| Send the witnesses each verdict | The second after the verdict stays open. |
| **Send the witnesses each suspect** | An incarnation is a suspect at least 6.5 s before its verdict, so they have heard by then and nothing waits. |

A witness keeps the list on its disk, and shows it when it joins. The new life then gives 503 for a suspect's sandbox if only a late result says that it exited. It cannot know which the last life said, since the exit may have been published just before the cut.
For its first 10 s it does the same for every late result, until it has seated witnesses.

**Cost.** Nothing on a create. Three answers a second in each cell carry a list that is usually empty, and each witness writes a file when that changes.

**What remains.** If no witness hears the ledger for those seconds, or none comes back, only the ledger knew. A verdict could wait for that, but then `lost` would be late whenever the store and the witnesses are both out of reach, which is far likelier than that and a repair together.

## The other way round

A sandbox that read `exited` read `lost` if its exit was not noted and its worker's disk was gone too, because any worker of that name counted as the old one. A join now says that its directory is new.
Such a worker's earlier sandboxes reach their feeds as lost at once, and get 503 by ID, like those of a worker that stays away. Their runs' lists say `stale` until they expire. That is the price of not guessing.

## The second option, tried

A new life cannot tell a ledger that died from one that was cut off from every worker and collector for 12 s first. So only 503 for every late result closes the gap from its side, and that is a change of one line.
With it the known test's sandbox got 503, and not `exited`. But *cell-rebuilt* then broke: 1,447 of 41,434 reads failed with no fault on their path, and 12 of 128 results that had been read could not be read again.
It was undone, since it breaks two promises in every rebuild to keep one in a rare one.
