# Large results, narrow links and slow stores kept results from ever arriving

**How it showed.** `large_results_jam_spool`, `large_result_on_narrow_link_blocks_spool`, `slow_store_stores_nothing`, `slow_link_never_ships`, `store_with_size_limit_stores_nothing` and
`narrow_link_to_ledger_commits_nothing`. Reading found the same in a read of the store, and in a scheduler's read from a collector.

**Cause.** Each hop had a fixed time, and each try sent the same bytes again. A batch had no bound in bytes, so it could be more than a certificate may have in flight.

**Mend.** Three rules, on every hop.

- *A transfer is given up only when it stands still* (`async/progress`). A store notes its bytes as they move. A connection reports a message that is slow to cross (`rpc/wire/moving.go`), and a collector tells
  its workers while its writes move. A commit that moves is not hedged. The time for a turn grows as a shipment's does.
- *What fails gets smaller.* A batch is at most 5 MiB or one result, and halves after a failure. A collector halves a segment if the store fails it and takes a probe, or if its commit breaks off.
  A single result or an index file then goes in pieces of 256 KiB, which also serves a store that hides its progress. Each success raises the size again.
- *Nothing waits behind what still fails.* A collector confirms what it has committed, and postpones the rest, which the worker sends again after its others.

**Tried first.** Progress alone passed the narrow link to the ledger in one run of two. The commit was hedged, the copies shared the link, and each kept moving and starting again. So a large commit
that breaks off is now divided. Doubling a lone result's time was replaced by pieces, which need no such state.

**Test.** The plan *backlog* of the independent check now comes clean. `collector/write_test.go`, `TestATurnIsWaitedForOnASlowLink`, `wire/moving_test.go`, `TestALargeResultIsShippedAloneAndWithNoDeadline`, `TestAPostponedResultBlocksNoOtherAndIsKept` and `TestAReadThatCrossesANarrowLinkHasNoDeadline`.

**Cost.** A new frame between nodes, and a new kind of object. Segments are smaller for a while after a failure. A worker leaves a collector whose store hangs after about 5 s, and not 3: in *collector-lost*, the slowest hundredth of results take 5.3 s, and took 3.4.
A read of a missing range of over 256 KiB asks for one more object.

**Limits.** A segment must be committed within 10 minutes, so a result of 16 MiB needs a store of 28 KB/s. Results behind a large one wait while it moves.
The Go client and the Python SDK lengthen their own timeouts after a page has used them up (`test_a_page_that_is_slow_to_come_gets_more_time`). A plain HTTP reader must do the same.

**A non-author broke the pieces.** If any piece but the last was lost, or deleted as docs/operations.md advises, the feed stopped there for ever: the loss was confirmed by asking for the extent's last byte, which was there.
It now asks for the first byte that is missing (`TestALostPieceReadsAsLost`).

**The SDK's longer time never shrank,** as a non-author showed: after five minutes of a scheduler that hung, every later read had 320 s. It now lapses once no read has needed it for a minute (`test_reads_get_their_usual_time_again_once_none_is_slow`).
The older tests of the collector, the feed, the spool and the store changed only in their signatures and stand-ins, and are as strict.

**Mended later.** A postponed result was copied to the end of the spool, [which a full disk refused](unstorable-result-holds-up-full-spool.md).
