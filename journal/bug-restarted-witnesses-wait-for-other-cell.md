# Restarted witnesses wait for another cell's ledger

**How it shows.** `restarted_witnesses_wait_for_other_cell`: all of a cell's witnesses restart on their own disks while another cell's ledger is down. The cell takes no key until that ledger is back. It is still open.

**Cause.** Any disk may be old, so [witnesses that have only disks read every cell's published keys](bug-old-witness-disks-forget-published-keys.md).

**What failed.** With all three disks back, and [none known to be old](bug-old-witness-disks-forget-unpublished-keys.md), they went on after 5 s without that ledger.
Three disks that were copied after their witnesses' last publish then forgot the keys of the other cell's sandboxes, which could run twice. That is worse than a stall, so it was undone.
`TestWitnessesThatAllRestartWaitForEveryCellsKeys` fails with it.

**Why that cannot be made safe.** Such copies, and the cell's own ledger, are exactly as they would be had nothing more been decided. Only the other cell knows better.
Its workers know their live sandboxes, but not those that have ended. A mend would have to tell a key's home cell of each sandbox that another cell publishes.
