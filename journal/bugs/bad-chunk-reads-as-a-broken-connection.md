# A malformed chunk reads as a broken connection (open)

**Found by** a model that tested [the fix for SWE-ReX behind a balancer](swe-rex-scores-a-schedulers-fault.md), which brought this escape in. Script: `swe_rex_agent_escapes_with_a_bad_chunk`.

**How it shows.** An agent puts its own server on SWE-ReX's port, and answers with a bad chunk. Its trial is spoiled, and not scored.

**Cause.** The port proxy aborts before it has flushed the answer's headers. The adapter takes a connection that drops with no answer for the platform's, unless nothing listens on the port.

**Fix.** None was built. The proxy should flush the headers before it copies the body. The earlier fix stays, since without it an ordinary fault is scored against a sound agent.

**Test.** `sdk_bad_chunk_reads_as_a_broken_connection` (at 77872e88), which is expected to fail. It shows the proxy's part.
