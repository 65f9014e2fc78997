# A write of E2B's SDK that was held up undid a later one (partly open)

**How it showed.** `sdk_e2b_late_write_undoes_confirmed_file`: a proxy held a write and broke its connection, and let it arrive after the next write.

**Cause.** E2B's SDKs give a call no ID and no time.

**Mend.** Each of E2B's answers closes its connection, so a call's connection is opened when the call is sent. The gateway tells the worker when that was, [by the worker's clock](e2b-call-held-before-worker.md). The worker refuses a write if the same path has had one that was sent later (`execs/writes.go`). It needs no common clock, and works across schedulers.

**Two more ways were mended later.**

- A held write undid what a command had written (`sdk_e2b_late_write_undoes_command`). If a command has been started since a write was sent, the write is now refused if its file's `ctime` is later than that.
  So a write and a command that are made side by side still both succeed, unless the file changes meanwhile.
- A scheduler that had been paused dated the calls in its kernel's queue from when it woke. Of 40 writes that had timed out so, 36 undid a later write through another scheduler. The gateway now drops any of E2B's calls,
  but for a kill, whose caller has closed its connection. None of 40 then did.

**Open.** Behind a proxy that keeps a connection open after its caller has gone, a held command can start late, and a held write can undo a removal or a rename (`sdk_e2b_late_write_undoes_removal`).
A file that is gone has no `ctime`, and its directory's changes with every neighbour. A write's date is also late by a call's trip from the scheduler, so calls that are closer than that can be misordered. A call's head must now come within the 10 s that a new connection has.

| considered | why not |
|---|---|
| Order all of a sandbox's calls in the same way | A held call and a slow one of a live caller look the same. Programs make calls side by side, so sound ones would be refused all the time. The worker cannot know which paths a command changes. |
| Have the caller prove that it is alive, by a redirect | E2B's Python SDK sets `follow_redirects=False`. |
| Refuse every overtaken call, with an answer that makes a live caller send it again | The SDK retries only the calls that manage sandboxes, and no command or file. |

The rest needs an ID or a deadline from the SDK.

**Test.** `test_a_write_that_was_held_up_does_not_undo_a_later_one` and `TestAWriteThatALaterOneHasOvertakenIsRefused`.
For the later mends, `test_a_write_that_was_held_up_lands_unless_a_later_command_has_changed_its_file` and `TestACallOfE2BsIsDroppedIfItsCallerHasHungUp`.

**Cost.** A TCP handshake, and one of TLS, for each of E2B's calls. Of two writes to one path at once, one may get 409, and so may a write whose file a program changes while another command is being started. A sandbox keeps the dates of up to 10,000 paths.

**Attacked by a non-author** with the JavaScript SDK: 192 writes in order got no 409, also after calls that were parallel, dropped or timed out. A proxy that dials ahead of its requests could cause one.

A second non-author made 2,880 writes and 1,440 commands from six threads in one sandbox, half of them over TLS. Each write followed a command or a write that had changed its file, and none was refused.
