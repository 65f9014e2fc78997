# Starts waited while a shared CPU quota ended

**How it showed.** `shared_quota_end_queues_starts`: on a crowded host, accepted sandboxes waited for seconds to start.

**Cause.** The worker wrote every sandbox's own quota under a lock that each start needs, and each write walks all the host's cgroups.

**Mend.** That lock is held only to lift the shared quota. Each sandbox's own is then written under its berth's lock, if the sandbox is still there.

**Test.** `TestBerthsAreTakenWhileASharedQuotaEnds`. A non-author ran the reproduction once after the mend: none of its 160 creates was refused, or waited 0.1 s to start.

**Cost.** New sandboxes' quotas now share the kernel's lock with those writes, so the switch can take a little longer.
