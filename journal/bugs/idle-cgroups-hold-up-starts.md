# Making and removing idle cgroups held up starts

**Found by** a model that tested a crowded host, with `removed_cgroups_hold_up_starts`.

**How it showed.** While 48 new workers began, a third of the creates were refused, and starts took up to 2.5 s.

**Cause.** New workers all made their spares at once, and read the table of mounts at each look for a cgroup. Cgroups outside the memory hierarchy were removed with no rest. Each takes a lock that starts need.

**Fix.** Four workers of a host make spares at a time, and rest while any start has waited over 0.1 s. Removals rest in every hierarchy. The table is read once.

**Test.** `TestSparesGiveWayToStartsThatAreLate`, `TestASweepRestsBetweenTheCgroupsOfEveryHierarchy`.

**Cost.** On a busy host a worker joins with fewer spares, and stops up to a second later.

**What that left.** Spare inits were made outside the gate, and so were removals. And a pass lasted 50 ms, so whenever the lock was held for longer, four more workers joined its queue.
Now all three take a pass, which lasts 500 ms. `TestAWorkerThatStopsTakesATurnForEachCgroup` holds that.

| a neighbour's slowest `true`, in s, on four cores of a busy host | before | after |
|---|---|---|
| eight workers of 500 spare inits are killed and replaced, one run each | 1.6 | 0.1 |
| 80 lean workers of 40 slots start; stop | 0.22; 0.18 | 0.17; 0.34 |
| 80 default ones, two runs each | 0.17, 0.16; 0.23, 0.08 | 0.16, 0.18; 0.10, 0.21 |
| 64 of 16 slots stop, beside 10,000 superblocks | 0.27 | 0.10 |

**Not shown.** The first row is the known test, whose limit was 2 s, so it did not show the bug before either. Its first run also paid for [the growth of the host's tables](../sandbox-memory.md),
so part of that gain is not the change's. The other rows differ only by noise. The 18 s of the tenth check were never reproduced. Workers that do not share `/dev/shm` do not share the gate. So this stays a known issue.
