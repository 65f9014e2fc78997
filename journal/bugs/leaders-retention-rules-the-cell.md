# One replica's retention flag ruled the cell once it led

**How it showed.** With `--result-retention 2s` on one replica, a rolling restart deleted every result (`replica_with_shorter_retention_deletes_results`).
With `--retention 2s`, keys ran again (`replica_with_shorter_retention_runs_keys_again`).

**Cause.** The leader put its own flags in each `Expire`, and each replica gave witnesses its own.

**Mend.** The retentions are in the log. Each replica's flags count once, and the longest is taken, so a mistyped flag does no harm at the founding either. After that a replica that differs logs an error.
A change must name the value that it replaces, in `--replace-retention` or `--replace-result-retention`. So a flag that is left in a settings file does nothing the next time.

**Test.** `state/retention_test.go`, and `TestOnlyAReplicaThatNamesTheRetentionChangesIt`.

**Cost.** Changing a retention takes a second flag. A rebuilt cell takes its replicas' flags again.

**Attacked by a non-author.** The documented change was made through the environment, with replicas restarted in turn, and took effect. Reading found no break.
