# Closed connections used up a sandbox's network

**Found by** a model that tested tenants and the network, and by one that tested builds. Scripts: `closed_connections_use_up_the_network`, `sdk_closed_connections_block_the_network`.

**How it showed.** After giving up on 128 requests to a busy server, a program could reach nothing, and read a scorable `timeout`.

**Cause.** The gateway cannot tell `close` from `shutdown`, and freed a place only when both directions had ended.

**Fix.** When a connection has to wait, the gateway asks sock_diag which sockets inside still have a process. The others free their places, and are closed once their data is acknowledged.

**Tests.** `TestConnectionsThatAProgramHasClosedFreeTheirPlaces`, which also keeps a half-closed connection alive.

**Cost.** One more descriptor for each sandbox that has a network. The kernel needs `tcp_diag`.

**Not chosen.** Keepalives are answered by a closed socket for 60 s. Evicting the oldest half-closed connection would reset a program that is waiting for its answer.

**Left.** 512 closed connections whose peers take nothing still hold up the next, for up to 30 minutes.
