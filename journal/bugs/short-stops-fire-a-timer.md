# Short stops fired a program's own timer, and the failure was scored

**Found by** a model that compared the promises with the documents' limits.

**How it showed.** A program that its host stopped for 3.6 s, in spells of 0.3 s, failed scorably.

**Cause.** `frozen_s` was the longest stop, though a timer adds them up.

**Fix.** For a failure, the stops that the tracer has seen are added up if they took a tenth of its time.

**Test.** `TestShortStopsAddUpForAFailure`.

**Cost.** Such a failure is run again.

**Still open.** One freeze under 0.8 s, or a stall of under a third of the time: `short_freeze_fires_a_programs_own_timer`. Short pauses of a whole machine are not added up either.
Any delay can fire a timer that is tight enough, and the kernel does not see a read of the clock. Lower bounds were not tried.
