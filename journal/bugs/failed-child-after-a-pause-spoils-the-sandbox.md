# A test that failed just after a pause made every later command `unscorable`

**Found by** a model that read the fix for [a server that dies of a freeze](short-freeze-interrupts-a-call.md), with `failed_test_after_a_pause_spoils_the_sandbox`.

**Cause.** A process that fails within a second of an interrupted call is taken to have died of it. That was forgotten at a command's end only for the command's first process, and not for a child of its shell.

**Fix.** The worker notes which command each interrupted process descends from. That command's exit reports the death, and later ones do not.

**Test.** `TestAChildThatFailsAfterAFreezeSpoilsOnlyItsOwnCommand`.

**Cost.** If a server dies while the command that started it still runs, only that command is `unscorable`.
