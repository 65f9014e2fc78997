# A scheduler that was stopped killed the commands that had no key

**How it showed.** `stopped_scheduler_breaks_its_calls`: SIGTERM, as in a restart of the nodes in turn, broke a command's call, and so killed the command.

**Cause.** The gateway closed every connection at once.

**Mend.** At SIGTERM a scheduler closes its port and takes no new call. It then waits until no command without a key runs through it, and 250 ms more for short calls and last answers.
It does not wait for its other long calls, which can be made again elsewhere. `fleet` and the Helm chart give it the time.

**Test.** `TestASchedulerThatIsStoppedFinishesACommandThatHasNoKey`.

**Cost.** Its restart takes as long as those commands do, up to `--drain-timeout`, after which they are killed as before. It serves nobody else meanwhile.

**A non-author** read who can hold a stop up. Both clients, terminals and E2B's commands have keys, so only a plain HTTP or gRPC caller's command does, or E2B's brief scripts for files. `up` and Ctrl-C do not wait, and systemd's and the chart's limits are longer than the drain.
