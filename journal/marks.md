# A mark proves that its segment is in the cell's store

**The problem.** A store's address can lead to a second store for single requests. A write and its read-back could go there while every check of the cell's ID went to the right one, so a segment was confirmed and then [in no store that anybody reads](bugs/old-copy-of-store.md).
A proof needs one answer that ties the segment to the ID.

| option | |
|---|---|
| A listing from the segment's name to the ID | Tried for 0.4.0: 54 ms in a rebuilt cell, and it did not reach the ID. |
| Names that count down, so that the newest sort just after the ID | On paper. A new format, and a slow write falls off the first page. |
| Names that begin with the life and the minute, and a copy of the ID under each such prefix | The review's. A new format, and listings of hundreds of names. |
| **The mark is that copy** | Chosen. It already shares its segment's stem, so no name changes, and a listing has two names. |

Only a store that has the ID can copy it. So a listing that shows the mark is the cell's store's, and shows whether the segment is there too. A directory checks both through one descriptor. Notes now get marks as well.

**Cost.** Three requests for a segment, where there were five: a put, a copy and a listing. S3 charges for a listing as for a put, so that is three such requests where there were two. Notes are two objects each. I did not time it.

**Left.** If the copy fails for another reason than a missing ID, the collector writes a plain mark, lists both, and reads the segment back. A balancer gets past that only if all four go astray and the check of the ID does not. A damaged `id-` object, or a server that cannot copy, must not stop a cell.
An old copy of the store has the ID, and cannot be told from the store.

## No segment is deleted before its expiry is noted

A sweep used to delete even if the store refused the note, since a full store would otherwise stay full. A ledger that then went on from a backup waited for those segments.

| option | |
|---|---|
| Delete segments one by one until the note fits | A store that refuses every write still loses them all unnoted. |
| Keep the marks of segments that are deleted unnoted | The backup then calls expired results `result_lost`. |
| **Delete a ballast of 128 KiB, and expired notes** | Chosen. A store that is further over its quota than that stays full, and collectors log an error until an operator makes room. |
