# Sandboxes, or a flood of handshakes, used up a scheduler's connections (partly open)

**How it showed.** `sandboxes_take_schedulers_connections` and `handshake_flood_keeps_clients_out`.

**Cause.** Connections into sandboxes were bounded only by memory, which under a low `ulimit -n` allows more than there are. And a port recognised a flood only if one address had half of its strangers.

**Mend.** Such a connection now costs at least its share of the connections, so they take at most half, and the stalled ones are evicted as before. A full port that admits few takes any address for a flooder that has four strangers and no admission for a while. It closes that one's newcomers at once, and its strangers make way for others.

A silent flood from 7,000 addresses still kept a new client out. But a client speaks as soon as it has connected, however slow its link. So once a new address's connection has been silent for 1 s
at a scheduler's full port, silent ones make way for newcomers, the longest silent first. The new client then waited for under 1 s.

A flood that sent a whole TLS hello on each connection still delayed every new client by about 10 s (`handshake_flood_keeps_clients_out`). The longest wait of that test's two clients, on an overloaded machine:

| tried | wait |
|---|---|
| The oldest handshake makes way after 250 ms. | 4.5 to 8.4 s. Hellos came faster than they could be signed, so the kernel's queue stayed full and dropped the client's SYNs. |
| Once a handshake has been silent for 2 s, a full port closes new addresses at once, and known ones displace a handshake. | 4.4 and 7.2 s |
| That, and no walk over every address for each newcomer. This was kept. | 2.6 to 4.6 s. In one run nine later clients waited for 0 to 1.0 s. |

**Open.** A client that comes in a flood's first seconds still waits. And an address that has never been admitted cannot be told from the flood, so it gets in only by chance, after retries.

**Test.** `TestTunnelsLeaveHalfOfTheConnections`, `TestAFloodFromManyAddressesKeepsNoOtherWaiting`, `TestAFloodOfHellosKeepsNoKnownAddressWaiting` and `TestASilentFloodFromAnyNumberOfAddressesKeepsNoOtherWaiting`.

**Cost.** Under a `ulimit -n` of 1,024 a scheduler has 320 connections into sandboxes. While a port is full and stalled, a host with many handshakes under way has some closed, and must dial again. During a silent flood, so must a new address that is slow to send its first message, which may have only 20 ms.

**Attacked by a non-author,** who broke it: an honest crowd behind one address, whose handshakes took over a second, had three quarters of its connections closed. E2B's SDKs open one for each call, and retry nothing. An address that has ever been admitted now has the whole grace of 5 s before it counts as flooding (`TestACrowdFromAnAddressThatHasBeenAdmittedIsNoFlood`). The cost above remains for an address that has not been, since nothing tells it from a flooder.

**Another broke the mend for silent floods.** Whether a connection could be closed as silent was settled when its read began. So a new trainer's late handshakes had 1 s, or 20 ms, although its address had been admitted meanwhile.
So did an authenticated connection without TLS, in the middle of its first call, if the HTTP server had begun to read on before the admission. The port now looks again before it closes one
(`TestASilentFloodClosesNothingOfACallerThatWasAdmittedDuringARead`).

A third read that mend, for a connection that leaves the list twice, an address that is forgotten, and a silent one that is passed over. It found only that a caller can still be admitted in the instant between that look and the close, and must then dial again.
