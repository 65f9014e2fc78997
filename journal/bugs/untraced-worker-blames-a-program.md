# A worker that cannot trace blames its host's failures on programs

**Open.** Such a worker starts only with `--allow-untraced`.

**Found by** a model that compared the promises with the tests' history. The bug's test had been removed when that flag was added.

**Cause.** Only a child's parent hears how it ended, and not who sent the signal. Without BPF the worker has nothing that tells a host's `kill` from the program's own, so no fix is known for a worker without root.

**Test.** [`untraced_worker_blames_a_kill_on_the_program`](../../test/known/verdicts/untraced_worker_blames_a_kill_on_the_program.py), which is expected to fail.
