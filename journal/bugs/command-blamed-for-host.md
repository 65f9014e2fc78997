# Commands and file calls were blamed for the host

**How it showed.** A command read `failed_to_start` when the host had no room for a thread, though it had run (`command_that_ran_reads_failed_to_start`), or when neighbours held every terminal (`neighbours_take_every_terminal`).
A write got a final 400 when its writer could not be forked, or was killed (`file_call_blames_caller_for_host`, `killed_writer_gives_final_400`).

**Cause.** Any helper's failure was the caller's, and a visitor started its threads after its command.

**Mend.** Failures [say whose they are](host-failure-reads-failed-to-start.md). The threads come first, and a reaper that cannot be started is no longer fatal. So a failure means that nothing ran: the command is refused, and its key is free.
A killed writer is the sandbox's fault only if the sandbox met its own memory limit meanwhile. A want of terminals is the sandbox's only if a new devpts can still give one. A worker that is root raises `kernel.pty.max`.

**Test.** `TestACommandThatTheHostCannotStartHasNotRun`, `TestAFileCallThatTheHostFailsCanBeRetried`, `TestAWriterThatTheHostKillsIsNotTheCallersFault` and `TestAKeyIsFreeAgainOnlyIfItsCommandNeverRan`.
For the converse, `TestASandboxThatHoldsAllItsTerminalsIsBlamed`. The host's own want of terminals has no test, since the limit is the whole kernel's.

**Cost.** A worker changes one more setting of its host.

**A non-author's attack.** A keyed command can be refused after its `attached` event. Its key was then forgotten, so the Go client, which attaches again, got a final 404 for the host's failure.
The worker now keeps the refusal for calls that name the key, until the key is used again, and the Go client returns it at once (`TestARefusalThatComesAfterTheStartIsKeptForOtherCalls`, `TestACommandThatIsRefusedLateIsNotAttachedAgain`).
From reading, a visitor's child cannot hang on a lock of its parent's threads: until the fork they allocate nothing, and the child takes neither of their mutexes.
