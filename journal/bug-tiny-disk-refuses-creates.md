# A quota that no disk could hold was refused for ever, as if for a moment

**How it showed.** Since [a worker promises only what it has](bug-worker-promises-what-it-lacks.md), a `disk_mib` larger than every disk got 429, and clients retried it without end.
On a disk of 1,400 MiB so did every create with the default, and four reproductions could not set up: the three `full_disk_*`, and `platform_fault_reads_failed_to_start`.

**Cause.** Schedulers did not know the sizes of workers' disks, and the default took no account of them.

**Mend.** A worker says the largest quota that it could ever give. Schedulers place by that, and give 400 if no worker could.
If no worker could give 4,096 MiB, a create that names no quota gets [a fixed share of its worker's disk](../docs/images.md#tiny-disks), which is promised like any other.

A program that writes 2,000 MiB on such a disk can only be refused, be `lost`, or meet a lower quota. `lost` lets it escape its score, and refusal lets nothing run.
The share depends on the disk's size and never on its free room, so no fault and no neighbour changes it.

**Test.** `TestAQuotaGoesOnlyToADiskThatCouldHoldIt` and `TestOnlyADiskThatCouldNeverHoldTheDefaultQuotaLowersIt`. The four reproductions say ok unchanged, and `neighbour_fills_disk_and_spoils_output` now runs its four programs.

**Cost.** On such a fleet a program can meet its quota well before 4,096 MiB, and only the worker's log warns of that. `WorkerInfo` has a new field. A worker must be restarted to learn that its disk has grown.
