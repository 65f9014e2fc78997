# A write of E2B's SDK that was held up undid a later one (partly open)

**How it showed.** `sdk_e2b_late_write_undoes_confirmed_file`: a proxy held a write and broke its connection, and let it arrive after the next write.

**Cause.** E2B's SDKs give a call no ID and no time.

**Mend.** Each of E2B's answers closes its connection, so a call's connection is opened when the call is sent. The gateway tells the worker how long ago that was. The worker refuses a write if the same path has had one that was sent later (`execs/writes.go`). It needs no common clock, and works across schedulers.

**Open.** A held write can still undo what a command or a removal has done, and a held command can start late (`sdk_e2b_late_write_undoes_command`). A call's head must now come within the 10 s that a new connection has.

| considered | why not |
|---|---|
| Order all of a sandbox's calls in the same way | A held call and a slow one of a live caller look the same. Programs make calls side by side, so sound ones would be refused all the time. The worker cannot know which paths a command changes. |
| Have the caller prove that it is alive, by a redirect | E2B's Python SDK sets `follow_redirects=False`. |

The rest needs an ID or a deadline from the SDK.

**Test.** `test_a_write_that_was_held_up_does_not_undo_a_later_one` and `TestAWriteThatALaterOneHasOvertakenIsRefused`.

**Cost.** A TCP handshake, and one of TLS, for each of E2B's calls. Of two writes to one path at once, one may get 409. A sandbox keeps the dates of up to 10,000 paths.

**Attacked by a non-author** with the JavaScript SDK: 192 writes in order got no 409, also after calls that were parallel, dropped or timed out. A proxy that dials ahead of its requests could cause one.
