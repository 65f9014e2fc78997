# Lists get 503 while a cell is added (open)

**Found by** [the independent check](../independent-check-11.md#the-breaks). `lists_fail_while_a_cell_is_added` shows it, and is expected to fail.

**How it shows.** With no fault, a list gets 503 just after `cell add` has changed the map. The call can be repeated.

**Cause.** A scheduler refuses a call during which it hears of the new cell. That cell then refuses reads until the others have logged it, and until a worker has joined, which shows that its disks are not merely missing.

**Left to try.** A scheduler could repeat the call itself, and wait a few seconds for a cell that it has only just heard of.
