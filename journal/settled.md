# What became of each doubt about 687ab01f

Models that reviewed that release listed its admitted bugs (K), its weakened promises and tests (W), leads from reading its design (D), and what it assumes of others (A).
Its testers left leads of their own. Each row here was filled in by the model that mended that part, and no other has checked it.

| row | what | state | evidence |
|---|---|---|---|
| K1 | the loss at full size | open | [programs_that_end_together_lose_their_host](../test/starved/exits_together.py). The other candidate, `short_pause_loses_a_busy_cell`, says ok |
| K2 | pending snapshots fill disks | fixed | [bug](bugs/nothing-reserved-for-promised-snapshots.md); not rerun at full size |
| K3 | one ledger node down, another reboots | no fix exists | with three replicas, two runs look the same and one loses data: [proof](bugs/one-ledger-down-and-one-reboots.md), [test](../test/known/ledger/one_ledger_down_and_one_reboots.py). Growing a live cell to five is a feature, and was not built |
| K4 | a paused worker loses a sandbox within its request | open | [its test](../internal/worker/runtime/linux/known_paused_worker_loses_a_sandbox_within_its_request_test.go) |
| K5 | a cut of 5 s fences workers of a crowded host | not settled | not tried |
| K6 | leases lost on slow disks with a replica out of reach, or a leader's death on 650 ms links | not settled | hung disks on slow links are [fixed](bugs/hung-disks-on-slow-links-lose-a-cell.md). limits.md still admits the leader's death; no known test |
| K7 | 128 waiting reads hold up an image's other sandboxes | open | [test](../test/known/images/waiting_reads_hold_up_an_image.py); [no fix was built](bugs/waiting-reads-hold-up-an-image.md). The loss of a start, which images.md admits, was not reproduced |
| K8 | a restore forgets sandboxes silently | fixed | [idle backup](bugs/restore-forgets-the-last-results.md), [a refused or late receipt](bugs/refused-or-late-receipt-hides-a-restore.md), [cut-off worker](bugs/cut-off-worker-vouches-for-a-backup.md), which names what remains |
| K9 | an expiring gap skips kept results | fixed | [bug](bugs/expiring-gap-skips-kept-results.md) |
| K10 | a result is confirmed into an old copy | fixed | [bug](bugs/results-are-confirmed-into-an-old-copy.md); not tested behind a balancer |
| K11 | results refused a week after a repair with no notes | no fix exists | [why](bugs/result-is-refused-a-week-after-a-repair.md), with its [test](../internal/ledger/state/known_result_is_refused_a_week_after_a_repair_test.go). The results stay on the worker's disk |
| K12 | stolen CPU reads `timeout` | fixed | [bug](bugs/stolen-cpu-reads-timeout.md) |
| K13 | unreaped children escape `cpu_time_s` | fixed | [bug](bugs/unreaped-children-escape-cpu-time.md) |
| K14 | a warm job needs no import | open | test (at 77872e88) |
| K15 | warm jobs share a hash seed | open | test (at 77872e88). Shared times and `.pth` files have none. |
| K16 | a failed write is judged only at the end | fixed | [bug](bugs/evicted-within-its-disk-request.md) |
| K17 | a short freeze fires a program's own timer | open | test (at 77872e88). [Stops by a program of the host](bugs/short-stops-fire-a-timer.md) are fixed. |
| K18 | a true failure escapes as `starved` | fixed | [A program no longer starves itself](bugs/program-starves-itself.md), and [reruns take turns](bugs/reruns-starve-each-other.md). A job that other runs starve on every try is still `Lost`. |
| K19 | inode numbers collide in Node.js | open | [test](../test/known/images/inode_numbers_collide_in_javascript.py) |
| K20 | a file that the host removed from a root | open | test (at 77872e88) |
| K21 | a fault in an E2B command's last moment | open | [sdk_e2b_last_moment_cut_reads_as_timeout](../test/known/clients/sdk_e2b_last_moment_cut_reads_as_timeout.py) |
| K22 | a stopped proxy with no keeper | not settled | not checked |
| K23 | adapters score a limit that nobody set | fixed | `test_no_limit_that_nobody_set_is_scored` |
| K24 | a paused collector undoes a tag's move | fixed | [bug](bugs/late-removal-undoes-a-pull.md) |
| K25 | an abandoned partial kill hits later sandboxes | open | [narrowed](bugs/kept-kill-spares-its-sandboxes.md) to cuts in which it looks like a new partial kill: [test](../test/known/ledger/abandoned_partial_kill_hits_later_sandboxes.py). [Attempts now expire](dated-kills.md), which leaves a fourth cut |
| K26 | `lost` becomes `exited` after a repair | open | [test](../internal/ledger/state/known_repair_forgets_what_was_not_yet_noted_test.go); 503 for every late result [was tried and undone](losses-that-were-not-noted.md#the-second-option-tried). Holding `lost` back was not built, since it breaks promise 6 in commoner faults |
| K27 | a key runs again after three old witness disks | no fix exists | no copy of the key is left: [test](../internal/claim/witness/known_three_copied_disks_forget_a_key_test.go) |
| K28 | a cloned machine runs sandboxes twice | no fix exists | nothing of ours runs between the cloning and the second run: [bug](bugs/clone-of-a-running-machine.md). The mismatch of exit codes has no known test |
| K29 | false losses from a very old disk, after an earlier repair | not settled | [the rest is fixed](tombstones.md#a-very-old-backup); this case has no test |
| K30 | a replaced ledger process counts again | fixed | [reproduced, and tenures are now on disk](bugs/replaced-process-counts-again.md) |
| K31 | `stored` turns `lost` after a late tombstone or a flipped bit | open | [the late tombstone](bugs/late-tombstone-loses-a-stored-snapshot.md) has a test. A flipped bit is found only by a read, and snapshots.md allows `lost` then |
| K32 | a fork splits hard links | not settled | snapshots.md states it, as Docker's behaviour |
| K33 | line ends in builds; a RUN above its tenant's cap | fixed | [line ends](bugs/line-ends-change-a-build.md); [a create's 400](bugs/cluster-refusal-blamed-on-a-line.md), which the cap gives too, though no test has a cap |
| K34 | a shell with an EXIT trap | fixed | [bug](bugs/shell-forgets-state.md) |
| K35 | brokered calls differ from the kernel's | open | its test (at 77872e88). Whether `sendfile` drops a reset was not checked |
| K36 | a short lack of threads reads as the program's | not settled | by reading it still does: `threads-max` is looked at once a second. A test would have to change that setting of the host |
| K37 | a move in the freezer, or a debugger, is a stop that never ends | open | test (at 77872e88). [A neighbour's tidying](bugs/freeze-never-ends.md) is fixed. |
| K38 | a paused sandbox reads `lost` only at its resume | not settled | By reading it still does, as for any sandbox: the worker looks for such a kill before each outcome, so no verdict is wrong. Not run. |
| K39 | a cookie of bare JSON is dropped | fixed | [bug](bugs/port-proxy-drops-a-json-cookie.md) |
| K40 | workers stay wedged by snapshots | fixed | [bug](bugs/unused-layers-outrank-everything.md) |
| K41 | moved replicas put out their successor | fixed | [bug](bugs/replica-retires-by-mistake.md) |
| K42 | three tests failed on refused code | not settled | the file with the data race is not in this tree; the other two failures were not traced |
| K43 | no quorum delays `lost` | open | [test](../test/known/ledger/no_quorum_delays_lost.py); a minority cannot tell dead peers from a cut |
| K44 | rebooted witnesses wait for another cell | no fix exists | to go on could run a key twice: [test](../test/known/repairs/restarted_witnesses_wait_for_other_cell.py) |
| K45 | a segment deleted with its mark gets 503 | open | [test](../internal/collector/known_segment_lost_with_its_mark_is_never_reported_test.go) |
| K46 | a stalled kernel with no cgroups | open | [its test](../test/known/verdicts/stall_without_cgroups_keeps_sandbox_accepted.py) |
| K47 | the map cannot change while cell 0 is down | not settled | still so, by design: that log orders the map, and no other design was tried. Changes get 503 meanwhile, and operations.md says so |
| K48 | no verdict while all replicas keep restarting | fixed | [bug](bugs/restarting-replicas-give-no-verdict.md) |
| K49 | a store far over its quota is never swept | no fix exists | to delete with no note makes a restored ledger wait or say `result_lost` ([options](marks.md#no-segment-is-deleted-before-its-expiry-is-noted)), and any ballast can be exceeded. `TestNoSegmentIsDeletedBeforeItsExpiryIsNoted` holds it to the error that it logs |
| K50 | keyed runs wait for a missing cell | open | [test](../test/known/clients/sdk_new_run_waits_for_missing_cell.py), [why](bugs/new-run-waits-for-a-missing-cell.md) |
| K51 | two untraced deaths in raftlog's tests | not settled | no log or description of them was kept, and [none recurred](bugs/replaced-process-counts-again.md#the-two-untraced-deaths) |
| K52 | revoked tokens are served | fixed | [bug](bugs/revoked-token-is-served.md). A cut-off scheduler goes by its last tokens for 15 s, since promise 10 has it serve through short cuts |
| K53 | a namesake gets a removed tenant's work | fixed | [bug](bugs/new-tenant-gets-a-removed-ones-work.md) |
| K54 | a hostile worker claims a key | open | [test](../test/known/holes/worker_claims_others_key.py), [attempt](bugs/hostile-witnesses.md#what-is-left) |
| K55 | a lying witness | open | [test](../test/known/holes/witness_that_lies_runs_keys_again.py), [proof for three witnesses](bugs/hostile-witnesses.md#what-is-left) |
| K56 | a hostile worker adds results | open | [test](../internal/ledger/state/known_worker_invents_ids_test.go), [attempt](bugs/worker-adds-false-lost-ids.md) |
| K57 | a hostile worker reports false use | open | [test](../internal/ledger/state/known_worker_reports_false_use_test.go) |
| K58 | a flood of TLS hellos | open | [test](../test/known/holes/handshake_flood_keeps_clients_out.py), [narrowed](bugs/scheduler-runs-out-of-connections.md) |
| K59 | memory beyond the limit | open | [stdin's test](../test/known/holes/stdin_is_kept_beyond_the_memory_limit.py). The other ways have none |
| K60 | locks on neighbours' files | open | [test](../test/known/holes/lock_on_sys_holds_up_a_neighbour.py), for `/sys` only |
| K61 | traces of earlier sandboxes | fixed | between tenants: [bug](bugs/counters-pass-between-tenants.md) |
| K62 | a reused pid, and pinned pages | not settled | not checked |
| K63 | a stranger learns a worker's name | fixed | [bug](bugs/revoked-token-is-served.md) |
| K64 | a host named `public` | fixed | the changelog has the upgrade step |
| K65 | starts wait for the lock on cgroups | open | [its test](../test/known/stalls/removed_cgroups_hold_up_starts.py), [what was changed](bugs/idle-cgroups-hold-up-starts.md) |
| K66 | the rollouts never passed | not settled | At 32 live, in 170 s, [17 of 25 gates pass](rollouts.md#two-gates-that-failed-for-the-set-up). No command erred, no verdict was wrong or missing, and nothing was lost on a live machine. It was not run larger |
| K67 | a slow host starts late | open | [its test](../test/starved/slow_host.py) |
| K69 | a tenant gets 82% of its share | open | [test](../internal/scheduler/shares/known_swinging_hosts_are_shared_unfairly_test.go), [attempts](bugs/swinging-hosts-are-shared-unfairly.md) |
| K70 | one tenant takes schedulers, bandwidth and the store | open | [test](../test/known/holes/tenant_fills_the_store_for_all.py), for the store only |
| K71 | a repair forgets pauses and tenants | fixed | [bug](bugs/repaired-cell-runs-a-paused-run.md); `TestARunsCallsReachAddedAndRepairedCells` |
| K72 | a new image waits for the store | mended | [collectors cache layers](collectors-cache-layers.md) |
| K73 | an old run waits for the store | open | [sdk_old_run_waits_for_store](../test/known/clients/sdk_old_run_waits_for_store.py) |
| K74 | full spools refuse creates | no fix exists | a disk is finite; [test](../test/known/clients/full_spool_refuses_creates.py) |
| K76 | lists lag in a burst on slow links | open | [test](../test/known/leases/exits_in_a_burst_are_late_on_slow_link.py); admitting by bytes of news was not tried |
| K77 | a status is refused just before a verdict | open | [test](../internal/ledger/state/known_status_is_refused_just_before_a_verdict_test.go); dating state by the heard clock [gave wrong answers](bugs/status-refused-before-a-verdict.md), and was not tried again |
| K78 | `List` gets 503 just after `cell add` | fixed | [bug](bugs/lists-fail-while-a-cell-is-added.md) |
| K79 | more evictions than needed | not settled | not measured again. Each of those sandboxes is above its request, so none is promised its life. [One needless eviction](bugs/ended-program-is-evicted.md) is fixed |
| K80 | waits by ID make many segments | not settled | still so, by reading: `collector/packer.go` trades up to 50 segments a second for those waits. Nothing is lost, and it was not measured again |
| K81 | neighbours hold the worker's descriptors | not settled | not checked |
| K82 | untraced stalls on loaded hosts | not settled | not checked |
| K83 | cgroup v2 and swap | not settled | `make test-cgroup-v2` passed 296 tests on an emulated CPU, and failed two: the guest lacked `fallocate`, and `TestDiskFiller` without root ran out of time on a loaded host. Its test of swap was not reached |
| K68 | refusals are slow in a flood | not settled | the independent check's plan *overload* measures it |
| K75 | a deaf scheduler holds creates | open | [test](../test/known/stalls/deaf_scheduler_holds_creates.py) |
| K84 | the documents say that every shortfall is listed | fixed | the README lists those that have no test |
| W1 | the loss at full size left the list | open | as K1 |
| W2 | a starved runner exits with 0 | open | [Fixed if it uses a signal, or any process fails](bugs/starved-runner-exits-with-zero.md). Otherwise: test (at 77872e88) |
| W3 | a moved replica starts again | fixed | `TestAMovedPeerIsHeardUnlessItGivesItsOldAddress` |
| W4 | a stall after the accept | not settled | not checked |
| W5 | revoked tokens were documented | fixed | as K52 |
| W6 | builds share steps whatever their secrets | fixed | [bug](bugs/build-gets-another-builds-secret.md) |
| W7 | a rollback that nothing shows | fixed | as K8. If every disk goes back together, nothing can show it |
| W8 | cloned workers | no fix exists | as K28 |
| W9 | a repaired cell runs a paused run | fixed | [bug](bugs/repaired-cell-runs-a-paused-run.md) |
| W10 | `--allow-untraced` still blames programs | open | [test](../test/known/verdicts/untraced_worker_blames_a_kill_on_the_program.py). Its case of `threads-max` is K36, and that of uncounted memory has no test. |
| W11 | shares and caps were weakened | open | shares as K69. [Caps are fixed](bugs/cap-is-passed-in-a-short-cut.md) |
| W12 | a lean command's wait for cgroups; a start behind hung reads | not settled | By reading, `join.c` now covers lean sandboxes. [Starts](bugs/start-and-file-call-give-up-on-the-store.md) outlast an outage. |
| W13 | a relay before the E2B proxy; slow links | not settled | both are still only in docs/e2b.md |
| W15 | the test of moved replicas skipped some | fixed | `TestEveryReplicaMovesUnderALiveSandbox` requires every old replica to refuse |
| W16 | two tests of eviction were loosened | not settled | both are still in the quiet step, and the program is as it was loosened |
| W17 | no cluster stops beside a load | open | [the stall's test](bugs/idle-cgroups-hold-up-starts.md). No scenario stops workers beside another cluster's load |
| W18 | a failure in a worker's pause has only `frozen_s` | fixed | It is `unscorable`: `TestAnOutcomeSaysHowLongItWasFrozen`, test_frozen.py |
| W19 | HumanEval's reruns are not counted | fixed | `test_nothing_is_run_again_for_any_cause_on_a_host_with_cores_to_spare`. The test that oversells still counts only losses. |
| W20 | the judge asked for 80% | fixed | `test/independent/judge.py` asks for 90% |
| W22 | a freeze near a command's end goes untold | does not happen | `TestACommandThatEndsAsItsHostThawsTellsOfTheFreeze` |
| W23 | two tests can pass without their fault | fixed in part | the test of cgroups requires a removal. The one of a paused worker can still pass without its fault |
| W24 | test_commands tries five times | fixed in part | `test_commands` has one try, and `TestACommandThatIsSlowToReadGetsAllItsInput` is back. A large write over a slow link still has no test in the proxy |
| W25 | P9's excuses, and the independent judge's | not settled | P9's excuse now ends once a ledger keeps its own worker out, and 300 seeds pass. The judge's excuse stays |
| W26 | a worker's stop is not timed | not settled | four workers with 400 slots stopped in 0.9 s at SIGINT, and left no cgroup. Nor did a drain, or a kill and one later worker. No test times it, and `Node.Stop` still kills after 10 s, which leaves the rest to the host's next worker |
| W27 | limits followed the design | not settled | not checked |
| W28 | the independent check in CI | fixed in part | `make test` runs the judge's self-test, and no plan |
| W29 | cgroup v2 in CI | not settled | `make test` does not run it. See K83 |
| W30 | known tests in CI | fixed | [bug](bugs/suites-rot-outside-make-test.md) |
| W31 | rollouts with faults in CI | not settled | not tried |
| W32 | scenarios that only the soak runs | fixed | [bug](bugs/suites-rot-outside-make-test.md) |
| W33 | frameworks and others in CI | fixed in part | [the frameworks](bugs/suites-rot-outside-make-test.md) run in `make test` |
| W34 | stolen time counts against a timeout | fixed | [bug](bugs/stolen-cpu-reads-timeout.md) |
| W35 | `ok` ignores `frozen_s` | fixed | The field `unscorable`: test_frozen.py. Short freezes are K17. |
| W36 | a slow store fires a test's own timer | open | A long wait sets `starved`, so what is left is W2's test (at 77872e88). |
| W37 | pending snapshots are not bounded in bytes | fixed | [bug](bugs/nothing-reserved-for-promised-snapshots.md) |
| W38 | builds reach private hosts | fixed | [bug](bugs/build-reaches-private-hosts.md), and K53 |
| W39 | a new hard link loses a root's readers | open | [its test](../test/known/host/new_hard_link_loses_a_roots_readers.py). A write in place during a flood of opens has none |
| W40 | counters pass between runs | fixed | as K61 |
| W41 | sandboxes exhaust threads or ports | not settled | a worker now admits by `kernel.threads-max`. Ports are as security.md says, and have no test |
| W42 | a store that does not fsync; a key with no date | no fix exists | S3 has no such request, and a required date breaks documented programs: [bug](bugs/store-that-does-not-fsync.md) |
| W14 | bugs that only the journal had | see their own rows | K78, K68, K80, K24 and K33 |
| W21 | a flood's failing seeds were dropped | fixed | `TestAFloodThatOnlyLaterIsTooMuch` runs seeds 2 and 3 |
| D1 | unused layers refuse creates | fixed | [bug](bugs/unused-layers-outrank-everything.md) |
| D2 | sandboxes are evicted while unused layers stay | fixed | [bug](bugs/unused-layers-outrank-everything.md) |
| D4 | a fenced worker waits for the store | fixed | `TestAFencedWorkerJoinsAgainWithoutTheStore` |
| D5 | `KillRun` in an outage loses a worker | fixed | [bug](bugs/kill-waits-for-the-store.md) |
| D6 | snapshots at exit stop all creates | fixed | [bug](bugs/nothing-reserved-for-promised-snapshots.md) |
| D7 | a damaged pending layer hangs | fixed | [bug](bugs/damaged-pending-layer-is-retried-for-ever.md) |
| D8 | a kept kill through a new scheduler | fixed | `TestAKillWithNoTimeOfItsCellIsDatedBeforeItsCall` |
| D9 | a worker replaces any image | fixed | [bug](bugs/worker-replaces-others-images.md) |
| D10 | a restore undoes a resume | fixed | [bug](bugs/calls-on-a-run-had-no-one-order.md) |
| D11 | an added cell copies a stale pause | fixed | `TestCellsComeToARunsLatestCallWhicheverCallsEachHasMissed` |
| D12 | a pull revives a deleted snapshot | fixed | [bug](bugs/snapshots-in-a-slow-store.md) |
| D13 | a stored snapshot needs its cell | fixed | `TestASharedStoreServesWhatACellThatIsDownHasStored` |
| D14 | a removed tenant runs on | fixed | [bug](bugs/removed-tenant-runs-on.md) |
| D15 | a stranger learns a snapshot's state | fixed | [bug](bugs/stranger-learns-of-a-deleted-snapshot.md) |
| D16 | made-up snapshots fill the store | fixed | [bug](bugs/made-up-snapshots-fill-the-store.md), for strangers; a sandbox's own tenant still leaves tombstones |
| D17 | a grown cluster has no `keys_kept_s` | fixed | [bug](bugs/cluster-of-one-cell-forgets-the-others.md) |
| D18 | an evicted RUN reruns with the same request | fixed | [bug](bugs/evicted-run-is-rerun-as-it-was.md); tested only with a fake cluster |
| D19 | a worker's 400 reads as the Dockerfile's failure | fixed | [bug](bugs/cluster-refusal-blamed-on-a-line.md) |
| D20 | E2B scores an operator's kill | fixed | [bug](bugs/e2b-scores-an-operators-kill.md) |
| D21 | Inspect forgets a spoiled command | fixed | [bug](bugs/trial-is-scored-though-spoiled.md) |
| D22 | a look-up brings a tag back | fixed | `TestALookUpThatRenewsATagUndoesNoChangeToIt` |
| D23 | sweeps free nothing | fixed | [bug](bugs/sweep-frees-nothing.md) |
| D24 | pending layers lose a neighbour | fixed | `TestPendingSnapshotsLeaveRoomForANeighboursReads` |
| D25 | made-up names empty the cache | fixed | `TestMadeUpNamesDisplaceNoStoredSnapshot` |
| D3 | not gone through for this table | not settled | some have files in [bugs](bugs/README.md) |
| A1 | a parent's ARGs | fixed | [bug](bugs/stage-forgets-args.md) |
| A2 | a dressed source of COPY | fixed | [bug](bugs/source-of-copy-is-dressed.md) |
| A3 | an archive's hosts file | fixed | [bug](bugs/source-of-copy-is-dressed.md) |
| A4 | a mount is undone by a copy | open | test (at 77872e88), [a design that was not built](bugs/mount-splits-hard-links.md) |
| A5 | chmod of an archive | fixed | [bug](bugs/copy-gives-wrong-modes.md) |
| A6 | a secret's mode and owner | fixed | [bug](bugs/secret-ignores-its-mode.md); a step that is not root's can still read a secret that names no mode or owner |
| A7 | chown to an unknown name | fixed | [bug](bugs/copy-gives-wrong-modes.md) |
| A8 | TARGETSTAGE | fixed | internal/build/plan.go sets it |
| A9 | stray directories in an E2B copy | fixed | [bug](bugs/e2b-copy-matches-twice.md) |
| A10 | patterns in an E2B copy | fixed | [bug](bugs/e2b-copy-matches-twice.md) |
| A11 | large uids in an E2B copy | fixed | [bug](bugs/e2b-copy-matches-twice.md) |
| A12 | links in an E2B copy | fixed | [bug](bugs/e2b-copy-matches-twice.md) |
| A13 | from_dockerfile with a CMD | not settled | refused with an error, as docs/e2b.md says. Serving a start command would be a feature |
| A14 | NeMo Gym needs bash | fixed | [bug](bugs/nemo-gym-needs-bash.md) |
| A15 | NeMo Gym runs the entrypoint | fixed | [bug](bugs/nemo-gym-refuses-an-entrypoint-that-ends.md) |
| A16 | NeMo Gym has no default timeout | does not happen | in 0.4.0 `AsyncSandbox.exec` itself defaults to 180 s. Only an explicit `None` means no limit |
| A17 | a new working directory is root's | fixed | [bug](bugs/new-workdir-is-roots.md) |
| A18 | verifiers' default directory | fixed | [bug](bugs/verifiers-runs-outside-app.md) |
| A19 | Inspect's 512 MiB | fixed | [bug](bugs/trial-is-scored-though-spoiled.md) |
| A20 | mini-swe-agent's settings | fixed | `test_dockers_settings_are_served_or_refused` |
| A21 | upload_file's mode, and a directory as its target | fixed | sdk/python/tests/test_trial.py uploads a file of mode 0600 into a directory |
| A22 | a copy fails inside a 200 | fixed | [bug](bugs/s3-failures-with-no-error.md) |
| A23 | a listing that is cut short looks whole | fixed | [bug](bugs/s3-failures-with-no-error.md) |
| A24 | a freeze gives `EINTR`, which is scored | fixed | [bug](bugs/short-freeze-interrupts-a-call.md), [in a container](bugs/eintr-death-is-missed-in-a-container.md) |
| A25 | attributes of 4,001 to 4,064 bytes | open | test (at 77872e88) |
| builds lead 1 | a second proxy denies a new template for 1 s | fixed | [bug](bugs/proxy-denies-a-new-template.md) |
| builds lead 2 | a URL with brackets | fixed | internal/build/copy.go gives curl -g |
| cells lead 1 | `status` says `drained` while the last worker is only down | fixed | [bug](bugs/cell-reads-drained-while-its-worker-is-down.md) |
| cells lead 2 | an added cell's only worker dies before it joins | fixed | [bug](bugs/lists-fail-while-a-cell-is-added.md), unless all its replicas restart too |
| clients lead 1 | output through tee | fixed | `test_output_that_is_logged_through_tee_or_proc_arrives` |
| clients lead 2 | run -o of a file that was not made | fixed | [bug](bugs/run-hides-a-missing-output-file.md) |
| clients lead 3 | download of a hard link to a link | fixed | `test_links_survive_an_upload_and_fail_no_download` |
| clients lead 4 | SWE-ReX's cat, Harbor's mean, the SWE-bench runner | not settled | [the runner is fixed](bugs/swe-bench-runner-scores-a-lost-sandbox.md). By reading, a freeze now shows without SWE-ReX's `cat`, and an agent that stops it holds up only its own call. Harbor's mean was not checked |
| core lead 1 | a killed run wakes on a slow link | fixed | [bug](bugs/killed-run-wakes-on-a-slow-link.md) |
| core lead 2 | an empty page is `caught_up` with gaps untried | fixed | [bug](bugs/partial-page-skips-untried-gaps.md) |
| core lead 3 | one machine's large shipments wait for each other | not settled | not tried with dozens of workers |
| core lead 4 | `max_result_bytes` above `--spool-mib` | does not happen | a worker refuses a `--spool-mib` below the largest result (cmd/swarmbox/roles.go) |
| faults lead 1 | `ListRuns` drops `incomplete` | fixed | [bug](bugs/go-client-drops-incomplete.md) |
| faults lead 2 | `WaitResult` gives up in an outage | fixed | [bug](bugs/wait-for-a-stored-result-gives-up.md) |
| faults lead 3 | a false call for consent in `init` | not settled | not checked |
| host lead 1 | steal, a freeze and `KillRun` together | not settled | not tried |
| host lead 2 | `Enclose` holds up the lease | not settled | by reading it still does, but only before an incarnation's first sandbox, so a second fence costs time and loses none |
| host lead 3 | a waiting start is forgotten after 3 s | does not happen | by reading: each publish counts a worker's stuck starts again (`Desk.Report`), and its own oldest start closes it (`longestWait`) |
| host lead 4 | new workers make cgroups all at once | fixed | [bug](bugs/idle-cgroups-hold-up-starts.md) |
| host lead 5 | a quota for each slot after a wave of exits | not settled | not checked |
| operator lead 1 | the sweep frees nothing after restarts | fixed | [bug](bugs/sweep-frees-nothing.md) |
| operator lead 2 | a collector lists another cluster's images | fixed | by reading: every listing checks the store before and after (`inOneLook`) |
| operator lead 3 | a directory's `Put` truncates first | fixed | [bug](bugs/directory-store-truncates-first.md) |
| snapshots lead 1 | pending snapshots' retries saturate a store | not settled | by reading, each still retries about once a second. Not run on a faster store |
| snapshots lead 2 | a removed working directory gives 127 | no fix exists | snapshots.md promises that deletions are kept, and the case "with no working directory" of `TestSnapshots` holds a fork to that. Not compared with Docker |
| snapshots lead 3 | a pending snapshot's parent layer is evicted | fixed | [bug](bugs/nothing-reserved-for-promised-snapshots.md) |
| snapshots lead 4 | the same as A25 | open | test (at 77872e88) |
| snapshots lead 5 | sweeps were only read | fixed | [bug](bugs/sweep-frees-nothing.md) |
| tenants lead 1 | a late call brings a token back | fixed | [bug](bugs/late-call-brings-back-a-token.md) |
| tenants lead 2 | a namesake inherits a pause | fixed | as K53 |
| tenants lead 3 | a wide rule permits the loopback | fixed | [bug](bugs/wide-rule-permits-the-loopback.md) |
| verdicts lead 1 | a program that prints much gets a false timeout | not settled | Its reader's waits are still not measured. A copy of its script did not show it in 8 jobs. |
| verdicts lead 2 | a program makes itself `lost` by stalls | not settled | Its finder could not make it happen. |
| verdicts lead 3 | a `timeout_s` of 1e-10 is none | fixed | [bug](bugs/tiny-timeout-is-none.md). The codes 126 and 127, and `started_us`, are as they were. |
| verdicts lead 4 | a slow link is blamed on the sandbox | fixed | [bug](bugs/slow-host-blames-a-file-call-on-the-sandbox.md). A pause's wait for a write, and the cost of short lines, were not checked. |
