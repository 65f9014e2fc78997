# One founding or repair began two lives

**How it showed.** `cell_begins_two_lives` and `repair_begins_two_lives`: a replica restarted while the others waited for their first write. When it was next heard,
the cell lost its sandboxes, and keys ran twice.

**Cause.** The log's generation was the high bits of its term, which came from the replicas' starting times. A restart chose a later one, and any rise began a life.

**Mend.** A term now has a count of accepted losses between the clock and the count of elections. It comes from the log that is kept, so every replica finds the same.
The generation is that count alone.

**Test.** `TestEachFoundingOrLossIsOneGeneration`, which also has two losses in a row.

**Cost.** Terms change their meaning. The count has room for 1,023 losses in one founding, and for 4 million elections between two losses.
