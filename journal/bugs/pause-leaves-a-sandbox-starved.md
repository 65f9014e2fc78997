# A sandbox's details read `starved` after a pause

**Found by.** A model that tested the new `usage` of details.

**How it showed.** An idle sandbox that was inspected during a pause was `starved` after its resume (`pause_leaves_an_idle_sandbox_starved`).

**Cause.** The look counted the pause as time without stalls. The resume took that time back, which looked like a stall.

**Fix.** Nothing is noted during a pause.

**Test.** `TestAskingDuringAPauseStarvesNobody`.

**Cost.** None.
