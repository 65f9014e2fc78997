# A kill that came as its command ended broke the next command

**Found by** a model that tested verdicts, with `kill_as_a_command_ends_wedges_the_next`.

**How it showed.** The next command never ran, and its key got 503 for good.

**Cause.** Signal 9 shuts down the socket to the command's helper, which was also being kept for the next command.

**Fix.** Whichever of the two comes first excludes the other.

**Test.** `TestAKillThatComesAsItsCommandEndsSparesTheNext`.

**Cost.** None.
