# A snapshot's fate is one conditional write, and a removal has a date

**The problem.** Two answers could be undone by something that came late.

- A store held up a tombstone for longer than its doubt lasted. The snapshot [read `stored` and then `lost`](bugs/late-tombstone-loses-a-stored-snapshot.md).
- A full store could not keep a removal's key, and its collector died. A late copy then [undid a later build](bugs/removal-from-a-full-store-forgets-its-key.md).

## The snapshot

A root beside a lapsed doubt has two histories. Either a reader has called it stored, or a burial is still on its way. To pick one is consensus, which plain reads and writes cannot do in a bounded number of steps.

| option | why or why not |
|---|---|
| One object for each snapshot's fate, which storing it claims too, and no doubts | The least code. But Alibaba's store answers 501 to `If-None-Match`, and Google's has only a header of its own, so those would lose today's defence. Every snapshot pays a write, and stored data needs a migration. |
| Probe for conditional writes at the start, and refuse a store that lacks them | It turns away stores that [now work](other-stores.md), for a race that no cluster has shown. |
| Let the reader claim the tombstone's own name | An earlier version's sweep deletes any root that has an object of that name. |
| **Keep doubts. A burial, and a reader of a lapsed doubt, each claim a new object** | Chosen. A sound snapshot costs nothing more, and no stored object changes. A burial takes four more calls of the store. |

Where the write is not conditional, a held-up claim still does no harm: its collector has given up by then, and a reader that has settled the doubt has removed it. Only a claim that lands while two readers are settling can split them.
Sweeps take doubts and fates after 3 hours, so a write that is held for longer is outside [the fault model](../docs/fault-model.md). During an upgrade, an earlier version's collectors bury and read as they did.

## The removal

A conditional write does not help, since the store takes no write at all, and a late copy would read the new version.

| option | why or why not |
|---|---|
| Give 503 until the key is written | An operator could not confirm a removal from a full store. |
| The caller sends the version that it saw | One more call, and a second way to say what `began_us` says for pauses and kills. |
| **`began_us`, compared with the time in the name's record** | Chosen. Every record of every format has that time. The clients send it, and date the call again on a 409. |

A caller that sends no date is as exposed as before, so keys stay. A caller's clock that is over half a second ahead of the collector's weakens the guard by as much.
