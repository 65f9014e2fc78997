# With credentials, a large look-up was refused

**How it showed.** `tls_refuses_a_large_look_up`: up to a third of a burst on a full fleet got 503 after 6 s.

**Cause.** A relay passed on all that waited in one round. The other witnesses take at most 8,192 keys from a worker, and the round was sent again unchanged.

**Mend.** A claimant splits its keys into requests of half that, and a relay starts a round before its batch would pass it. Both sides use `nodev1.MaxBindings`.

**Test.** `TestNoRoundHasMoreKeysThanAWorkerMaySend`.

**Cost.** More rounds for such a burst.
