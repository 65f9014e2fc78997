# A broken connection looked whole, or was blamed on the program

**How it showed.** A reset, a dead worker, a dead scheduler and a fence each read as a clean end (`network_reset_reads_as_clean_end`, `port_cut_short_looks_whole`). A proxied request got 409 when its worker died (`port_blames_sandbox_for_platform`).

**Cause.** Sockets were closed in order after an error, as the kernel also does for a dead process and for a program that the fence kills. The proxy blamed the sandbox for any error that it did not know.

**Mend.** `tunnel.Socket` is set to reset from the start, until its data has really ended. It also notices a reset that a write has consumed. The runtime passes an end on only if the sandbox is not fenced and its init is alive. The worker ends a tunnel with `conflict` only if the program broke it, and only that, a clean end or bad HTTP is a 409.

**Test.** `tunnel_test.go` and `TestABrokenConnectionNeverLooksWhole`.

**Cost.** A few system calls for each connection.

A first try closed a proxied request's connection with a reset, which killed a simple server in `TestAClientReachesAPortInside`. A caller that has ended its data now lets the worker close in order.

**Read by a non-author.** They noted, but did not show, that after a proxied request has upgraded, what a client writes to a closed peer is dropped with no error until the client reads.
