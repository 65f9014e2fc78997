# An interrupted `swarmbox pause` undid a later resume

**Found by** a model that tested the clients: `interrupted_cli_pause_undoes_a_later_resume`.

**How it showed.** A pause was held up on its way, and its command was interrupted. A resume succeeded, and the pause then took effect. By reading, `swarmbox kill --run` did the same.

**Cause.** Only the process that gave a call up could name it as abandoned.

**Fix.** A pause, a resume or a kill says when it began. It is refused if another call on its subject has taken effect since, and so is a drain of a worker that has started since. A caller that is still there sends it again with a later time, so a slow clock costs only a round trip.

**Test.** `TestACallWhoseCallerHasGoneUndoesNoLaterCall`, `TestAKillThatSeemsOvertakenIsDatedAgain`.

**Cost.** Calls that race take another round trip. A caller's clock that is fast weakens the guard by as much. The Python SDK does not send the time.

**What lost.** A file of abandoned keys, which would cover only one user of one machine.
