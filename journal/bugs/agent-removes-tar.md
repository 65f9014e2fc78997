# An agent that removed `tar` escaped its verdict

**Found by** the model that [made trials spoil as a whole](trial-is-scored-though-spoiled.md). It had no script.

**How it showed.** After `rm /usr/bin/tar`, Harbor could copy no tests in and no logs out, and so did not count the trial. An adapter's download also left out links to outside its directory, and said nothing.

**Cause.** Directories travel through the sandbox's own `tar`, where `docker cp` needs nothing inside.

**Fix.** Where that fails, a trial copies file by file, with the platform's file calls and a listing by bash. What a download leaves out is logged. Harbor itself drops such links before a verifier sees them, so they change no score.

**Tests.** `test_files_go_in_and_out_whatever_the_agent_does_to_tar` and `test_an_agent_that_removes_tar_is_graded`.

**Cost.** Such a copy takes a call for each file, keeps only the executable bit of each mode, and uploads no file of over 100 MiB.

**Not chosen.** Scoring a failed copy as 0 would fail a right solution whose task is to remove packages. A call of the platform's for whole directories would be the cleaner mend, and a larger one.

**Left.** Harbor grades nothing once an agent has removed bash or filled its disk, in any environment.
