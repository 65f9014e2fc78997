# A connection lost its last bytes

**How it showed.** A program sent 12 MB and exited. Its peer missed up to 3.5 MB, and saw a clean end (`network_loses_last_bytes`).

**Cause.** At a sandbox's end the worker closed its sockets with data unread, and cancelled its dials.

**Mend.** After a sandbox's own end the worker accepts what waits in its listeners, finishes the dials and copies until the data ends. It resets what is left after 30 s, and at once after a loss or when the worker stops.

**Test.** `TestAConnectionDeliversWhatWasSentBeforeTheSandboxEnded`.

**Cost.** A network namespace and its sockets can last 30 s longer. They count towards the worker's limit on connections out, and the schedulers' on connections in.

**Attacked by a non-author.** A peer that pauses for 5 s gets every byte. One that pauses for 35 s loses the rest, and gets a reset (`slow_peer_loses_last_bytes`).

That is [mended too](slow-peer-loses-last-bytes.md).
