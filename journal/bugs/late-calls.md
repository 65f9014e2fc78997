# A call that was given up on landed after a later one

**How it showed.** A proxy held a request and broke its connection. It arrived after a later call was confirmed, and undid a file, a timeout or stdin: `sdk_late_write_undoes_confirmed_file`, `sdk_late_set_timeout_kills_sandbox`, `sdk_cancelled_write_corrupts_stdin` and `go_client_late_call_undoes_confirmed_one`. A cancelled `spawn` ran on (`sdk_cancelled_spawn_runs_on`).

**Cause.** Nothing ordered these calls or told a copy from a new one.

**Mend.** Writes, signals, resizes, timeouts and keyed starts carry a session and a number, as Raft's clients do. The worker keeps each session's last call (`execs/sessions.go`), so it needs no entry for each write. A client that gives up sends `AbandonCall` at once, and waits for that before its next call of any kind on the sandbox. A start under a key that the client made up is killed in the same way. A file's write that has begun is finished, since a killed writer could still write.

E2B's gateway does this for its own calls, but keeps no state, so the next call does not wait for its `AbandonCall`. It can do nothing for a request that is held between E2B's SDK and the scheduler, which has no ID. Nor can a client that dies first abandon its call.

**Test.** `execs/sessions_test.go`, `TestACallThatWasGivenUpOnIsAbandonedBeforeTheNext`, and `test_network_faults.py`, which has a seeded proxy.

**Cost.** A field and a call in the API, and about 250 bytes for each session in a sandbox, up to 100,000. After a failure, the next call waits for one round trip, or for the write that is running. Closing a client waits for these too.

**Read by a non-author,** who also ran `test_network_faults.py` three times at once, and found nothing.
