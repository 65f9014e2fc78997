# A command's stalls were cancelled by an earlier command's

**Found by.** A model that tested verdicts.

**How it showed.** On a dense host, 10 of 16 commands that needed 0.6 s of their 1.5 s read `timeout`, with `stalled_s` 0 (`command_after_a_think_gets_a_false_timeout`).

**Cause.** A new timeout counted its stalls from a total that projected the last rate over all the time since the last look. The next look dropped the projection, and the timeout's base kept it.

**Fix.** The worker measures just before it asks for a command, and the base is never a projection. A timeout's start is now the helper's time, and not when the worker heard of it.

**Test.** `TestAnEarlierCommandsStallDoesNotCancelTheNextOnes`.

**Cost.** A command that starts over 25 ms after the last look costs a look: a few reads, and one for each of the sandbox's threads.
