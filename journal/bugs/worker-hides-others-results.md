# A worker hid other workers' results

**How it showed.** `worker_hides_others_results`. Stored results were missing from their feed, with no error.

**Cause.** A shipped exit could say `result_lost`. That put a loss in the middle of a segment's results, and the next were marked as adjacent to it.

**Mend.** Only a publish can say `result_lost`, and a collector refuses a shipment that does. A result extends an entry only if the feed's last item is a result of the same run that ends where it begins.

**Test.** `TestAnExitThatSaysResultLostHidesNoResultOfItsSegment`, and an attack in `internal/lab/hostile`.

**Cost.** None.

A non-author read the mend for other orders and restarts, and found no fault.
