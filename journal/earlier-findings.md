# The reproductions from before 0.3.0, run again

Earlier reviews left 46 scripts and 3 Go tests, each of which showed a bug that 0.3.0 or 0.2.0 mended. They are not in this repository. All were run on `10a504b`, and those that failed also on `8b3fe9f` (0.3.0).
**No bug is back.** 37 scripts and one test pass unchanged. The other 11 can no longer set their case up, and each passes as an adapted copy with the same verdict.

## Unchanged, and passing

`aio_quota`, `autogroup`, `checker_reused_keys_test`, `cpu_debt`, `cursor_of_other_cluster`, `damaged_segment_blocks_feed`, `dev_null_deputy`, `exec_leftovers`, `forge_platform_fault`, `idle_lane_410`,
`key_expiry_needs_ledger`, `kill_run_kills_next_use`, `labels_fence_worker`, `list_runs_fences_cell`, `lost_key_never_expires`, `outlive_timeout_and_kill`, `oversize_offer`, `read_file_memory`, `read_from_other_cell`,
`rebinding_ledger_port`, `rename_hides_output`, `run_code_memory`, `scheduler_memory`, `sdk_busy_feed_starves_resume`, `sdk_cancel_skips_kill`, `sdk_crashes_use_up_reruns`, `sdk_false_result_lost`,
`sdk_flush_refused_by_own_jobs`, `sdk_patience_spent_idle`, `sdk_pause_reruns_finished_jobs`, `sdk_resume_expired`, `sdk_unfinished_stream_hangs`, `shared_cpu_starves`, `ship_to_other_cell`, `slow_death`,
`slow_reaping`, `tls_doors` and `watched_root`.

## Adapted because of 0.4.0

These pass unchanged on 0.3.0, and **fail unchanged now**. The first three take a step of 0.3.0 that was itself a bug, so no safe system can let them run.

| | what stops it | the copy |
|---|---|---|
| `accept_loss_never_serves` | It consents with an empty `accept-loss`. Such a file [could approve a later loss](bugs/late-consent-approves-next-loss.md), so the cell waits. | Renames `loss-found`. No create fails, and no ID is given twice. |
| `rebuilt_cell_never_serves` | It empties a ledger's disks and gives no consent. That [looks like a missing mount](bugs/empty-ledger-founds-a-cell.md), so the cell waits. | The same. No create fails. |
| `sdk_stuck_on_lost_index` | It deletes every object, and so the cell ID. That [looks like another store](bugs/collector-uses-another-store.md), so results wait in the spools. It was stopped after 300 s. | Leaves the `id-` object empty, as operations.md says. All 20 jobs get their outcome. |
| `ledger_growth_test` | It does not compile, since the retentions are now in the log and not in `Expire`. | Stores as many results in the same runs, and files the index. A day takes 0.14, 0.15 and 1.09 GB, where its limit is 4. |

## Adapted, and already stale on 0.3.0

| | what stops it, on both commits | the copy |
|---|---|---|
| `answers_unbounded`, `bad_text`, `map_entry_bomb`, `ship_never_sent` | They greet with version 1 of the protocol, and end with an exception. | Greets with version 3, and the cluster's identity. Each attack is refused or does no harm. |
| `publish_fences_cell`, `result_bomb` | The same, so they exit with 0 without having attacked. | The same |
| `checker_excuses_test` | It does not compile, since a helper now returns a value. | Drops that value. The checker catches all seven violations. |

The review's patches of the ledger are for `etcdlog`, which 0.3.0 removed, so they apply to neither commit. Three of their four faults are in `TestALeaderThatCannotServeIsReplacedInOneElection`
and `TestACutWhileACheckpointIsFetched`, which pass. The fourth was a slow read inside etcd's server.
