# A disk that failed only its reads lost a spool's results

**How it showed.** By reading. A worker's disk took writes while every read failed for over 10 s, and the results in its spool read `result_lost`.

**Cause.** A synced write was taken as proof that the disk was there, and so that the blocks were bad.

**Mend.** The probe is also read back, past the page cache. On a full disk, some other block of the failing file must be read.

**Test.** `TestADiskThatTakesWritesAndFailsEveryReadCostsNothing`.

**Cost.** On a full disk, a file of which no block can be read holds its spool up until there is room.

**A non-author** tried direct reads and writes with every alignment, and loops of `fsync` and of zeroing until a timeout. None got its sandbox lost. A host's disk with sectors of 4 KiB was tried only as a loop device.
