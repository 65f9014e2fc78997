# A stalled handshake failed `TestTenants`

**Who found it.** A model that ran CI while a hypervisor took a third of the CPU.

**How it showed.** Once, a plain HTTP request of the test got "http: server closed idle connection". No more of that log was kept.

**Cause,** by elimination. Go's client repeats a GET whose old connection was closed, so the likely case is a new connection that was closed before its request.
A scheduler does that only to one that has not authenticated in 10 s, as it must. A client that was held for 10.5 s in its handshake got those very words in 4 tries of 6.

A race in reusing connections was the first guess, and did not show: 110,000 requests on 16 connections to a gateway closed none, and nor did 4,000 of the test's own on a real cluster.

**Fix.** The test connects again if, and only if, its handshake took 10 s. The project's own clients already do.

**Cost.** None.
