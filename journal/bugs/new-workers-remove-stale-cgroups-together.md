# New workers stalled their host by removing stale cgroups together

**Found by** a model that traced the fault suite's failures.

**How it showed.** After a run that had left 10,000 cgroups in each hierarchy, six clusters took over a minute to become ready. Then they refused most creates. In a typical sample about 30 of their threads, and 50 of the kernel's, waited for the lock on cgroups.

**Cause.** A worker that takes the dock of one that was started under other cgroups cannot reuse its slots. Each such worker removed them before it joined, with no rest and no turn.

**Fix.** It joins first, and removes them with its sweep. A host's workers take turns at that, and remove only five a second while it has starts.

**Tests.** `TestANewWorkerJoinsBeforeItRemovesStaleCgroups`, `TestWorkersTakeTurnsToRemoveStaleCgroups`, `TestStaleCgroupsAreRemovedSlowlyBesideStarts`.

**Cost.** The stale cgroups keep their memory for 15 s or more, and 10,000 for half an hour on a busy host.

**What failed.** With rests of a few milliseconds, 16 scenarios that followed such a run [still failed](../cost-of-the-fixes-to-687ab01f.md). The slower pace has not been tried at that size.
