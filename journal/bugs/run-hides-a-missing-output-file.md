# `swarmbox run` said nothing of a missing output file

**Found by** a model that tested the clients, as a lead with no script.

**How it showed.** `swarmbox run -o answer -- true` exited with 0, so an older `answer` passed for the new one.

**Cause.** A result leaves out the files that do not exist, and the command did not compare it with what was asked for.

**Fix.** It names the missing files, and exits with 125 if the program exited with 0, as it does for other missing output.

**Test.** `testRun` in test/e2e.

**Cost.** A script that names a file which is only sometimes made must now make it always.
