# The end of an upload was lost to a drain or a slow peer

**Found by** a model that tested tenants and the network. Scripts: `drain_leaves_an_upload_behind`, `slow_peer_loses_the_end_of_an_upload`.

**How it showed.** A drain exited with 0 and 650 KB undelivered. A peer that read 2 KiB a second lost the last 6 MB.

**Cause.** The worker counted data as delivered once its own kernel had it, and took its own reads for the peer's progress.

**Fix.** A connection lasts until its peer has acknowledged everything, or has acknowledged nothing for 30 minutes. Progress is `tcpi_bytes_acked`.

**Tests.** `TestADrainWaitsForWhatOnlyItsKernelHolds` and `TestAPeerThatReadsSlowlyHasTimeToOpenItsWindow`. The whole case of the slow peer takes over five minutes, and has only its script.

**Cost.** A poll of `TCP_INFO` after each connection's end, from 1 ms to 250 ms apart. A peer that has hung holds up a drain for 30 minutes, where it was 5.

**Tried.** Going by acknowledgements alone, with the 5 minutes kept, still lost the slow peer's data. `ss` showed no new acknowledgement in the two minutes that we watched, since the peer's kernel had megabytes buffered and kept its window shut. With 30 minutes it failed again: the kernel gave up on the program's own closed socket. So a sandbox that has a network also gets a higher `tcp_orphan_retries`.

**The fix caused a bug**, which a model that tested it found: `hung_peer_stops_a_workers_creates`. Gateways that waited for a hung peer used up the descriptors of the worker's slots. They now borrow from the pool for connections, up to half of it (`TestUploadsToAHungPeerKeepNoLaterSandboxOut`).
