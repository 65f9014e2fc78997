# After a repair, a key that only an unreadable segment knew ran again

**Found by** the model that made keys wait for the store, by reading. It had no script.

**How it showed.** A cell is rebuilt without its witnesses' disks, and the store gives I/O errors for one recent segment. After 30 s the collectors pass it over. The new witnesses then take its keys for new ones.

**Cause.** The ledger took "indexed as far as it can be read" for "read". So a timer gave an answer where it should only have given doubt.

**Fix.** Those keys are treated as a missing map of the witnesses is. The ledger gives no copy of its keys until the segment is read, the retention has passed, or an operator runs `accept-key-loss`. `swarmbox status` says so.

**Test.** `TestKeysWaitForAnUnreadableSegment`.

**Cost.** With all three faults at once, a cell takes no keys for up to its retention unless an operator acts. Another cell waits too, if its own witnesses need every ledger's keys meanwhile.
