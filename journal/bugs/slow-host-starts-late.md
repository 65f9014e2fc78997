# A slow host accepted sandboxes that it started late

**Found by** a model that traced the fault suite's failures. Scripts: `slow_host_starts_accepted_sandboxes_late`.

**How it showed.** A host that started 270 sandboxes a second was offered 1,700. It refused most, but 80 of 9,426 started over 3 s late. In another run some were lost.

**Cause.** Candidates that wait for slow witnesses did not count against a slow host, and all won at once. Also, a host is taken to start 32 sandboxes for each core in a burst, until it has been seen to be slow.

**Fix.** Only the first is fixed. For 30 s after it was slow, a host lets no more candidates wait than it has lately started in 1.5 s. The second, which the script showed, [was mended later](../host-cpu-shares.md#bursts).

**Tests.** `TestASlowHostTakesNoMoreCandidatesThanItCouldStartInTime`, in whose model the longest wait was 8.3 s. The real case was not run again.

**Cost.** A host that was slow refuses more while its witnesses are slow too.

**What failed.** To hold every burst to that bound broke `TestASlowHostTakesNoBurstEvenAsALastResort`, which requires that a host that has recovered takes a whole burst.
