# SWE-ReX's deployment crashed with an event loop for each call

**Found by** a model that tested the clients. Scripts: `swe_rex_fails_with_one_event_loop_for_each_call`.

**How it showed.** "Event loop is closed", and the sandbox ran on.

**Cause.** Its client belonged to the first loop.

**Fix.** A trial makes a new client when it finds itself in another loop.

**Tests.** `test_each_call_may_have_an_event_loop_of_its_own`.

**Cost.** Such a caller connects again for each call.

**Not chosen.** The SDK's background loop: `deployment.sandbox` is awaited in the caller's.
