# `/run_code` gave 503

**How it showed.** Under an overload 24 of 40 calls got 503, which verl scores as a failed test (`run_code_overload_is_503`).

**Cause.** The gateway refused before the handler that maps errors.

**Mend.** The gateway's three refusals use the route's own errors. A call waits up to 7 s for room, and its deadline counts from its arrival. A refused body is read for up to 2 s, since verl scores a broken connection too. A body that comes too slowly is the platform's error on every route.

**Test.** `TestARefusalAtTheDoorIsOneThatItsCallerDoesNotScore`.

**Cost.** A refused call keeps its connection for longer.
