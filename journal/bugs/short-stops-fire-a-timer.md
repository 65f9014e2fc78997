# Short stops fired a program's own timer, and the failure was scored

**Found by** a model that compared the promises with the documents' limits.

**How it showed.** A program that its host stopped for 3.6 s, in spells of 0.3 s, failed scorably.

**Cause.** `frozen_s` was the longest stop, though a timer adds them up.

**Fix.** For a failure, the stops that the tracer has seen are added up if they took a tenth of its time.

**Test.** `TestShortStopsAddUpForAFailure`.

**Cost.** Such a failure is run again.

## One short freeze

One stop of 0.6 s also failed a sound test scorably. The bound of 0.8 s is a margin for the holder's clock, which cannot tell a short freeze from ordinary scheduling. Stops that the tracer or the worker has measured need no margin.

**Fix.** An outcome that may have failed is `unscorable` after 0.1 s of stops by a program of the host. So it is after its user's own pauses or a snapshot, if those also took a tenth of its time. Without the tenth, a long command that spans routine snapshots could never be scored as failed.

**Test.** `TestOneShortFreezeSpoilsAFailureButNoSuccess`, which fails without the fix. `TestAFailureAfterAFreezeInterruptedACallIsNotScored` now lets its wrong program live for twenty times the freeze.

**Cost.** Such failures are run again. So the independent judge now allows a rerun of a failure whose `frozen_s` is 0.1 or more, and that says `unscorable`. The first version of that change lacked the second condition, as a model that had not written it found.

It also mends `harbor_scores_short_stops_of_its_verifier`, which a model that tested the clients found: a verifier's script exits with 0, so its stops were not added up.

## Still open

A pause or a snapshot of under a tenth of the time, a pause of a whole machine for under 0.8 s, or a stall of under a third of the time: `short_freeze_fires_a_programs_own_timer`.
Any delay can fire a timer that is tight enough, and the kernel does not see a read of the clock.
