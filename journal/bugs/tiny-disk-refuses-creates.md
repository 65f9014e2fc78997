# A quota that no disk could hold was refused for ever, as if for a moment

**How it showed.** Since [a worker promises only what it has](worker-promises-what-it-lacks.md), a `disk_mib` larger than every disk got 429, and clients retried it without end.
On a disk of 1,400 MiB so did every create with the default, and four reproductions could not set up: the three `full_disk_*`, and `platform_fault_reads_failed_to_start`.

**Cause.** Schedulers did not know the sizes of workers' disks, and the default took no account of them.

**Mend.** A worker says the largest quota that it could ever give. Schedulers place by that, and give 400 if no worker could.
If no worker could give 4,096 MiB, a create that names no quota still gets that, and its worker sets aside only a share of its disk ([no longer](../disk-requests.md)). A disk that fills is the host's failure, and reads `lost`.

**A mend that was undone.** At first such a create silently got the share as its quota. A program within the documented default then met "No space left on device", and that read as its own verdict. That is a wrong answer, so a non-author took it out.
A `--scratch-mib` under 4,096 now gives 400 for the default, since the operator has asked for that bound.

**Test.** `TestAQuotaGoesOnlyToADiskThatCouldHoldIt`, `TestOnlyADiskThatCouldNeverHoldTheDefaultQuotaPromisesLess`, `TestATinyDiskPromisesAShareOnlyForTheDefaultQuota` and `TestTheDefaultQuotaIsRefusedAndNotLowered`.
Each was seen to fail with its part of the mend taken out. The four reproductions say ok unchanged, and `neighbour_fills_disk_and_spoils_output` now runs its four programs.

**Cost.** `WorkerInfo` has two new fields. A worker must be restarted to learn that its disk has grown.

**Left.** On such a fleet a program can fill the disk, and so get itself and its neighbours `lost` (`sandbox_fills_tiny_disk_and_is_lost`).
A program that writes 2,000 MiB on a disk of 1,400 can only be refused, be `lost`, or meet a lower quota. Refusal was tried, and lets nothing with the default run there. A lower quota was tried, and gives wrong answers.
