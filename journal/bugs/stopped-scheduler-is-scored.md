# A scheduler's restart was scored against programs (open for a scheduler that dies)

**How it showed.** A scheduler got SIGTERM, as in a rolling restart, or SIGINT. Every `/run_code` call that was open lost its connection, which verl scores as a failed test. Every command of E2B's SDK raised
`SandboxUnreachableException`, which is a `TimeoutException`. Over TLS, a proxied answer in HTTP/1.0 that was cut short then could also end cleanly.

**Cause.** A drain waited only for commands with no key, since our own clients make any other call again elsewhere. The stop then closed each connection in order, with no answer.

**Mend.** A drain waits for `/run_code` and E2B's calls too. At the stop, those that are left get 504 or `aborted`, and connections into sandboxes are reset (`gateway/http.go`, `answeredAtStop`).

**Open.** A scheduler that is killed, or whose machine fails, says nothing (`sdk_e2b_dead_scheduler_reads_as_timeout`). Nor does one that has closed its port. No server can mend that: these clients have one URL, and decide for themselves
what a broken connection means. verl needs a proxy in front that retries, or that answers 504.

**Test.** `test_a_scheduler_that_is_stopped_answers_e2b_and_run_code`. The answer in HTTP/1.0 was checked by hand.

**Cost.** A command that E2B's SDK follows for ever keeps a drain going for all of `--drain-timeout`. A stop takes up to a second longer.

**A non-author tried** reading the order of the stop, and running its test 8 times on a busy machine, and found nothing.
