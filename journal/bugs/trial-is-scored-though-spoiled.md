# Harbor and Inspect scored a right solution as wrong

**Found by** a model that tested the clients. Scripts: `harbor_separate_verifier_scores_a_lost_sandbox`, `harbor_scores_a_frozen_agent_as_too_slow`, `sdk_inspect_scores_a_frozen_sample_as_too_slow`, `harbor_misses_a_freeze_between_commands`, `harbor_large_artifact_is_scored_as_missing`.

**How it showed.** A valid reward of 0, after a lost worker, a freeze that ended in the framework's own timeout, a freeze between two commands, or an artifact of 101 MiB.

**Cause.** Adapters looked only at the exits of commands that returned, and remembered a fault for one sandbox. Harbor grades after an error whose name it does not know, and takes a failed download for a missing file.

**Fix.** All six adapters share `Trial`. After each call it asks the worker what has befallen the whole sandbox, and counts how long its calls have waited. A trial's sandboxes share one mark. Harbor gets an error whose name its policy does not grade, also from `stop`, since it drops a step's later errors. Large files are streamed.

**Tests.** `test_trial.py`, and `test_a_separate_grader_scores_no_agent_whose_sandbox_was_killed`.

**Cost.** One `Inspect` for each call of an adapter's. An Inspect sample reserves 2 GiB by default, where it reserved 512 MiB. A call that waits long for a resume now spoils its trial.

**Not chosen.** A field in each exit would spare that call, but a grader may only read files.

**Mended later.** [An agent that removed `tar`](agent-removes-tar.md) spoiled its own trial.

**The fix caused a bug**, which a model that tested it found: `harbor_agent_makes_its_failure_the_platforms`. A directory that was too deep for the trainer's machine failed a download, and so spoiled the trial. Such paths are now left out, and tar's own failure spoils nothing.
