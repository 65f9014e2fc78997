# A stalled handshake failed `TestTenants`

**Who found it.** A model that ran CI while a hypervisor took a third of the CPU.

**How it showed.** Once, a plain HTTP request of the test got "http: server closed idle connection". No more of that log was kept.

**Cause,** by elimination. Go's client repeats a GET whose old connection was closed, so the likely case is a new connection that was closed before its request.
A scheduler does that only to one that has not authenticated in 10 s, as it must. A client that was held for 10.5 s in its handshake got those very words in 4 tries of 6.

A race in reusing connections was the first guess, and did not show: 110,000 requests on 16 connections to a gateway closed none, and nor did 4,000 of the test's own on a real cluster.

**Fix.** Tests stalled together whenever the race detector mapped its shadow memory anew, which the Makefile's `GORACE` now prevents. That this was the stall here is inferred.
Having the test connect again after a handshake of 10 s was tried, and undone: a non-author found that it would hide a scheduler that stalls one.

**Cost.** None.
