# A resume took another tenant's reserve

**Who found it.** A model that tested tenants.

**How it showed.** `reserve_is_taken_by_a_resume`. A tenant paused a run, started another and resumed the first. It then held all 16 cores, of which 8 were another's reserve.

**Cause.** Paused CPU counted as free, and a resume passes no gate.

**Fix.** Workers publish the CPU of sandboxes that are paused or waiting to resume. It does not count as free for a tenant if any other has a reserve of CPU, even one that is in use, since that may be idle by the time of the resume.

**Test.** `TestRoomIsLeftForAReserveOncePausedSandboxesResume` and `TestPausedCPUIsPublishedUntilItsSandboxResumesOrEnds`.

**Cost.** Beside another tenant's reserve of CPU, pausing a run makes no room for a second run.
