# Empty ledger directories founded an empty cell

**How it showed.** After a missing mount, an edited `--ledgers` or swapped cells, feeds answered 200 with none of their results, and every key ran again
(`missing_ledger_disks_found_empty_cell`, `edited_ledger_list_founds_empty_cell`, `swapped_cells_come_back_empty`, `lone_ledger_founds_empty_cell`).
A rebuilt cell also did not wait for its last life if a fresh worker joined first (`fresh_worker_skips_wait_for_last_life`).

**Cause.** Empty disks cannot prove that a cell is new, and nothing else was asked.

**Mend.** A cell has an ID, which begins with the founding ID under which it was drawn and names an object in the store. The state starts with none, and answers only collectors.
They announce the IDs in their store, and draw one if there is none. One of the present founding is logged at once. One of another founding needs an operator's consent,
and its first life waits for the last. If the store is missing too, the cell looks new: it then gives 503 while it hears a worker of another cell and has had none of its own.

**Test.** `ledger/identity_test.go`, `state/identity_test.go`, and *cell-rebuilt*.

**Cost.** A first start needs the store, and takes a few tenths of a second longer. A rebuild needs a consent. Each cluster needs its own prefix in a store.

**Left.** The case where the ledger's disks and the store are both missing has [its own file](missing-ledger-and-store-read-as-empty.md).

**Attacked by a non-author.** Five first starts of two cells with two collectors each, with 24 kills at random moments in each, all served with no consent. The procedure for a ledger and a store that are both gone
works as written. Disks that come back after a rebuild [were not noticed](ledger-rolls-back-silently.md).
