# The command line left programs running that nobody could find

**How it showed.** After `swarmbox exec ID -- yes | head -1`, `yes` ran on under a key that was never shown. So did a command if stderr could not be written, if stdin could not be read, or at SIGHUP.
`swarmbox run` left its sandbox at SIGHUP, or if it could not print the ID. By reading, so could a create whose outcome was still unknown when the retries ended.

**Cause.** They cleaned up only after SIGINT and SIGTERM, and `exec` after a failed write to stdout. SIGPIPE and SIGHUP ended the process at once.

**Mend.** Without `--key`, every failure kills the program, and voids a create that is in doubt. If that fails too, the error gives the key. A closed pipe is an error of the write, and SIGHUP is an interrupt.

The Go client had a related bug. If it could not write an event's stdout it still counted its stderr, so a second `Follow` skipped bytes. It now stops at the first failure.

**Test.** `TestCommands/no_owner` and `TestOffsetStaysBeforeOutputThatCouldNotBeWritten`. SIGHUP was checked by hand.
A non-author added `TestCommands/create_in_doubt`, in which a proxy delivers the create before the void or after it, or fails the void too. It fails without the void.

**Cost.** A closed pipe gives 125 and a message, where it gave 141. With no scheduler in reach, `run` and `exec` take up to 10 s longer to fail.

**A non-author tried** closed pipes on either side, `nohup`, `exec -d`, a bad ID and no scheduler, and found nothing. `TestRunUndoesACreateOfUnknownOutcomeUnlessItsCallerHasTheKey` was added, and fails without the void.
