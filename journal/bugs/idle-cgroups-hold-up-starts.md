# Making and removing idle cgroups held up starts

**Found by** a model that tested a crowded host, with `removed_cgroups_hold_up_starts`.

**How it showed.** While 48 new workers began, a third of the creates were refused, and starts took up to 2.5 s.

**Cause.** New workers all made their spares at once, and read the table of mounts at each look for a cgroup. Cgroups outside the memory hierarchy were removed with no rest. Each takes a lock that starts need.

**Fix.** Four workers of a host make spares at a time, and rest while any start has waited over 0.1 s. Removals rest in every hierarchy. The table is read once.

**Test.** `TestSparesGiveWayToStartsThatAreLate`, `TestASweepRestsBetweenTheCgroupsOfEveryHierarchy`.

**Cost.** On a busy host a worker joins with fewer spares, and stops up to a second later.

**Not shown.** The script needs a whole machine, and was not run again, so the gain has not been measured and this stays a known issue.
