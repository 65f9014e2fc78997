# A closed client, or a cancelled start, left sandboxes running

**How it showed.** `sdk_closed_client_leaves_sandboxes`, `sdk_cancelled_start_leaves_sandbox` and `sdk_late_create_outlives_its_run`.

**Cause.** The client closed before its blocks were left, so their kills failed unseen. A cancelled `start` forgot the key that it had made up. A cancelled run took a refusal as the end of a create that was in doubt.

**Mend.** `close` refuses new starts, waits for those in flight, and leaves the open blocks. A `start` that is given up on sends its key again and kills the answer. A cancelled run sends a create in doubt again after each kill, until it has a sandbox to kill, and raises after 20 s. A `start` that is still refused after 20 s has nobody to tell, so its held create could yet start.

**Test.** `test_closing_a_client_leaves_the_blocks_that_are_open`, `test_a_cancelled_start_leaves_no_sandbox` and `test_a_cancel_is_not_over_while_a_create_in_doubt_is_only_refused`.

**Cost.** Closing takes a round of kills, and up to 20 s more if a create is in doubt on a full fleet.

**Read by a non-author,** who looked for hangs in `close` and `cancel`, and found none. The independent check found that a cancelled `start` of a job with a key runs on after `close`. That is left: no answer says who made a key's sandbox, and a kill would destroy the work of a caller that retries the key, in this process or another.

They also measured the cost. With 2,000 creates in doubt and 16 slots, a cancel started and killed 255 of them in 20 s, and then raised (`sdk_cancel_with_many_doubts_raises`). A cure needs a call that bars a key without starting it.

The three cases that were left are [mended](given-up-create-starts.md).

**Commands in a sandbox that runs on, mended later.** An `exec` or `stream` that another task or thread had under way at the close raised, and its command ran on under a key that nobody had. So did one that Ctrl-C had just interrupted.
The close now kills those first, and they raise (`test_closing_a_client_kills_its_commands_in_a_sandbox_that_runs_on`). If their worker is silent, that costs up to 5 s.
Go's `Exec` had the same bug, and `Close` waits up to 2 s for its kills (`TestClosingKillsACommandWhoseKeyNobodyHas`).
A blocking `spawn` that Ctrl-C interrupts just as it returns still leaves its command, as if the interrupt had come on the next line.

**A non-author tried** reading the killing of commands at a close, and running its tests many times on a busy machine, and found nothing.
