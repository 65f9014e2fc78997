# A disk that failed a read, or stalled, was blamed on the program

**How it showed.** By reading, and then in the tests. A program got `EIO` from its own file, and its failure stood. One that waited for a frozen disk read `timeout`.

**Cause.** The worker looked only for failed writes.

**Mend.** A BPF program on `block_rq_error` counts failed reads of the sandbox's two loop devices, and any loses it. The worker also reads those devices' statistics each second.
If one has had requests in flight at two looks and completed none between them, a timeout of a program or command that was running then is `lost`.

**Test.** `TestASandboxWhoseDiskFailsAReadIsLost` and `TestATimeoutAfterTheDiskStalledIsNotThePrograms`.

**Cost.** One small read a second for each live sandbox with an image.

**Left.** A disk that is slow but moves still counts (`slow_disk_reads_timeout`). No mend is possible without a promised speed: a program can keep any disk busy, so if time spent waiting for it were excused, it could escape any timeout.
The files of a root that is not an image are the host's own, and [are not watched](bad-disk-of-a-root.md).

**Attacked by a non-author.** Only by reading, which found nothing.
