# An agent that fills its trainer's disk is not scored (open)

**Found by** the model that mended [the copy without `tar`](agent-escapes-a-copy-without-tar.md).

**How it shows.** An agent leaves more in its logs than the trainer has room for, or replaces `tar` with a program that sends as much. The download fails, and the trial is spoiled.

**Cause.** A full disk on the trainer is taken for the platform's failure, as it must be when the files are a right solution's.

**Attempt.** Holes and hard links no longer take more room on the trainer than in the sandbox, so a few megabytes cannot do it through a sound `tar`.
Leaving out the large files after a failure was weighed and not built: a verifier that needs one would then score a right solution as wrong.
A fix needs a limit on a task's logs that is known before the trial, which Harbor's tasks do not have.

**Mended since:** see [the journal](../adapters-as-docker.md#the-trainers-disk). Its tests are in `sdk/python/tests/test_trial.py`.
