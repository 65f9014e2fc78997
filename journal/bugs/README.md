# Bugs

One file for each bug: how it showed, its cause, the mend, its test and its cost. What is still open is in [docs/known-issues.md](../../docs/known-issues.md).

| | |
|---|---|
| [abandoned-candidate-answers-ended](abandoned-candidate-answers-ended.md) | Calls in a lost sandbox were not told that it was lost |
| [accept-key-loss-while-witnesses-vote](accept-key-loss-while-witnesses-vote.md) | `accept-key-loss` while the witnesses were only cut off |
| [agent-escapes-a-copy-without-tar](agent-escapes-a-copy-without-tar.md) | An agent escaped its verdict through the copy that needs no `tar` |
| [agent-escapes-with-a-sparse-file](agent-escapes-with-a-sparse-file.md) | An agent escaped its verdict with a sparse file |
| [agent-fills-the-trainers-disk](agent-fills-the-trainers-disk.md) | An agent that fills its trainer's disk is not scored (open) |
| [agent-kills-its-service](agent-kills-its-service.md) | An agent escaped its score by killing its service's program |
| [agent-removes-tar](agent-removes-tar.md) | An agent that removed `tar` escaped its verdict |
| [another-disk-loses-a-fork](another-disk-loses-a-fork.md) | A fork was lost for a disk that it had never read |
| [backlog-of-news-not-stale](backlog-of-news-not-stale.md) | A backlog of news did not read `stale` |
| [bad-chunk-reads-as-a-broken-connection](bad-chunk-reads-as-a-broken-connection.md) | A malformed chunk reads as a broken connection (open) |
| [bad-disk-of-a-root](bad-disk-of-a-root.md) | A failed read of a root is blamed on the program (open) |
| [bad-download-is-cached](bad-download-is-cached.md) | One bad download failed every later build |
| [bad-job-fails-batch](bad-job-fails-batch.md) | Good jobs got another job's error |
| [bad-sector-stops-a-spool](bad-sector-stops-a-spool.md) | One bad sector stopped a whole spool |
| [bench-cancels-its-racers](bench-cancels-its-racers.md) | The bench cancelled its own creates, and blamed the cluster |
| [blocked-log-fences](blocked-log-fences.md) | A log line that could not be written fenced a worker, or a cell |
| [broken-connections](broken-connections.md) | A broken connection looked whole, or was blamed on the program |
| [broken-websocket-ends-cleanly](broken-websocket-ends-cleanly.md) | A WebSocket whose sandbox was lost ended cleanly |
| [build-gets-another-builds-secret](build-gets-another-builds-secret.md) | A build got what another build's secret gave |
| [build-misses-a-push-while-collectors-restart](build-misses-a-push-while-collectors-restart.md) | A build missed a push while the collectors restarted |
| [build-reaches-private-hosts](build-reaches-private-hosts.md) | A build reached private hosts by default |
| [builds-differ-from-recorded-trees](builds-differ-from-recorded-trees.md) | Builds differed from BuildKit's in seven more ways |
| [burst-waits-for-networks](burst-waits-for-networks.md) | A burst of starts waited for seconds, with idle cores |
| [caller-reaches-collectors-loopback](caller-reaches-collectors-loopback.md) | A caller reached a collector's loopback |
| [calls-on-a-run-had-no-one-order](calls-on-a-run-had-no-one-order.md) | A run's pauses, resumes and kills had no one order |
| [cancelled-run-reruns-killed-job](cancelled-run-reruns-killed-job.md) | A cancelled run ran its killed job again |
| [candidate-never-given-up](candidate-never-given-up.md) | A worker never gave a candidate up |
| [cap-is-passed-in-a-short-cut](cap-is-passed-in-a-short-cut.md) | A cap was passed in a short cut |
| [cell-command-follows-a-lost-map](cell-command-follows-a-lost-map.md) | A `cell` command went by a map that a repair had lost |
| [cell-reads-drained-while-its-worker-is-down](cell-reads-drained-while-its-worker-is-down.md) | A cell read `drained` while its worker was only down |
| [cgroup-v2-tests-fail](cgroup-v2-tests-fail.md) | `make test-cgroup-v2` failed |
| [cgroup-v2-worker-exits-or-has-no-limits](cgroup-v2-worker-exits-or-has-no-limits.md) | Under cgroup v2 a worker exited, or silently had no limits |
| [cgroup-v2-worker-fails-every-sandbox](cgroup-v2-worker-fails-every-sandbox.md) | Under cgroup v2 a worker joined, and failed every sandbox |
| [chatty-processes-get-no-stall](chatty-processes-get-no-stall.md) | Processes that talk to each other got no time for their stalls |
| [checker-forgets-a-new-lifes-fence](checker-forgets-a-new-lifes-fence.md) | The checker blamed a new life for an exit that raced its fence |
| [client-attempt-races-on-its-timeout](client-attempt-races-on-its-timeout.md) | An attempt of the Go client raced with the next for its timeout |
| [clone-of-a-running-machine](clone-of-a-running-machine.md) | A clone of a running machine makes live sandboxes read `lost` |
| [closed-client](closed-client.md) | A closed client, or a cancelled start, left sandboxes running |
| [closed-connections-keep-their-places](closed-connections-keep-their-places.md) | Closed connections used up a sandbox's network |
| [cluster-of-one-cell-forgets-the-others](cluster-of-one-cell-forgets-the-others.md) | A cluster that began with one cell forgot that it had more |
| [cluster-refusal-blamed-on-a-line](cluster-refusal-blamed-on-a-line.md) | What the cluster could not run was blamed on the Dockerfile |
| [collector-uses-another-store](collector-uses-another-store.md) | A collector used an empty or a different store |
| [collectors-move-and-snapshots-stay-pending](collectors-move-and-snapshots-stay-pending.md) | Snapshots stayed pending, and reads hung, after collectors moved |
| [command-blamed-for-host](command-blamed-for-host.md) | Commands and file calls were blamed for the host |
| [command-line-leaves-programs](command-line-leaves-programs.md) | The command line left programs running that nobody could find |
| [command-line-small-faults](command-line-small-faults.md) | Three small faults of the command line |
| [commands-wait-on-a-deaf-scheduler](commands-wait-on-a-deaf-scheduler.md) | Commands stayed on a scheduler that reached no worker |
| [compose-reads-without-end](compose-reads-without-end.md) | A Compose file that named `/dev/zero` or a pipe was read without end |
| [containers-share-memory](containers-share-memory.md) | Workers in two containers each promised all of their host's memory |
| [containers-share-uids](containers-share-uids.md) | Workers in two containers gave their sandboxes the same uids |
| [copied-mark-stops-a-sound-cell](copied-mark-stops-a-sound-cell.md) | A store's backup stopped a sound cell |
| [copy-gives-wrong-modes](copy-gives-wrong-modes.md) | `COPY` and `ADD` gave other modes and owners than BuildKit's |
| [copy-of-a-workers-disk](copy-of-a-workers-disk.md) | A copy of a worker's directory made live sandboxes read lost |
| [costly-death-test-fails-by-chance](costly-death-test-fails-by-chance.md) | `TestAVerdictDoesNotWaitForACostlyDeath` failed by chance |
| [counters-pass-between-tenants](counters-pass-between-tenants.md) | A sandbox read counters that another tenant's had left |
| [creates-that-need-the-store](creates-that-need-the-store.md) | Some creates need the store (open) |
| [creates-time-out-as-links-turn-slow](creates-time-out-as-links-turn-slow.md) | Creates timed out in the first seconds after links turned slow |
| [crossed-cuts-hold-commands](crossed-cuts-hold-commands.md) | Crossed cuts hold commands up |
| [cursor-skips-after-rollback](cursor-skips-after-rollback.md) | A cursor skipped results after a rollback that no receipt showed |
| [cut-off-worker-vouches-for-a-backup](cut-off-worker-vouches-for-a-backup.md) | A worker that was cut off before a backup vouched for it |
| [cut-output-succeeds](cut-output-succeeds.md) | Output that was cut or unread passed for a success |
| [cut-upload-looks-whole](cut-upload-looks-whole.md) | A connection that was cut short read as a clean end |
| [damaged-cached-image-runs](damaged-cached-image-runs.md) | A damaged image ran from a worker's cache |
| [damaged-pending-layer-is-retried-for-ever](damaged-pending-layer-is-retried-for-ever.md) | A damaged pending snapshot hung |
| [dead-collector-hides-a-refusal](dead-collector-hides-a-refusal.md) | A dead collector hid why another refused |
| [dead-trainers-call-undoes-a-later-one](dead-trainers-call-undoes-a-later-one.md) | A dead Python trainer's call undid its successor's |
| [dead-worker-fails-tenants-reads](dead-worker-fails-tenants-reads.md) | With tenants, a worker's death failed reads |
| [dead-workers-sandbox-dies-slowly](dead-workers-sandbox-dies-slowly.md) | A dead worker's sandbox took over 20 minutes to die |
| [deaf-scheduler-holds-creates](deaf-scheduler-holds-creates.md) | A scheduler that is cut from all workers holds creates |
| [debian-outlasts-the-tests-patience](debian-outlasts-the-tests-patience.md) | Under the race detector, converting Debian outlasted the tests' patience |
| [debugger-stops-a-sandbox-for-good](debugger-stops-a-sandbox-for-good.md) | A debugger's stop never ends |
| [direct-write-blames-program](direct-write-blames-program.md) | A full disk failed a direct write, and the program was blamed |
| [directory-store-truncates-first](directory-store-truncates-first.md) | A failed write to a directory store destroyed the object that was there |
| [disk-that-fails-reads](disk-that-fails-reads.md) | A disk that failed only its reads lost a spool's results |
| [drain-drops-command-output](drain-drops-command-output.md) | A drain threw commands' output away |
| [drain-leaves-refused-results](drain-leaves-refused-results.md) | A drain exited with code 0 while its disk had the only copy of results |
| [drain-never-ends-on-slow-link](drain-never-ends-on-slow-link.md) | A drain never ended on a slow link |
| [e2b-call-held-before-worker](e2b-call-held-before-worker.md) | E2B's calls were held up between scheduler and worker, and landed late or read as timeouts |
| [e2b-copy-locks-its-directory](e2b-copy-locks-its-directory.md) | A template's `copy` with a mode locked its directory |
| [e2b-copy-matches-twice](e2b-copy-matches-twice.md) | A template's `copy` matched its pattern a second time |
| [e2b-copy-of-a-name-with-a-bracket](e2b-copy-of-a-name-with-a-bracket.md) | A template's `copy` took every `[` for a wildcard |
| [e2b-exists-denies-a-file](e2b-exists-denies-a-file.md) | E2B's `exists` denied a file that was there |
| [e2b-follower-loses-output](e2b-follower-loses-output.md) | An E2B caller lost output to a failover, or to a faster caller |
| [e2b-late-write](e2b-late-write.md) | A write of E2B's SDK that was held up undid a later one (partly open) |
| [e2b-sandbox-from-a-snapshot-shrinks](e2b-sandbox-from-a-snapshot-shrinks.md) | An E2B sandbox from a snapshot shrank |
| [e2b-scores-an-operators-kill](e2b-scores-an-operators-kill.md) | E2B's callers scored an operator's kill |
| [e2b-silent-cut](e2b-silent-cut.md) | Through E2B's SDK, a silent cut read as a timeout, and a stale list as whole (partly open) |
| [e2b-slow-start-reads-as-timeout](e2b-slow-start-reads-as-timeout.md) | A stall before an E2B command's start reads as a timeout |
| [e2b-timeouts](e2b-timeouts.md) | E2B's SDK took the platform's faults for timeouts |
| [e2b-unread-handle-holds-up-another](e2b-unread-handle-holds-up-another.md) | An E2B handle that nobody read held up another |
| [e2b-writes-land-in-another-file](e2b-writes-land-in-another-file.md) | E2B's writes landed in another file |
| [e2b-writes-through-a-link-lose-their-order](e2b-writes-through-a-link-lose-their-order.md) | E2B's writes to two names of one file lose their order (open) |
| [earlier-stall-cancels-the-next](earlier-stall-cancels-the-next.md) | A command's stalls were cancelled by an earlier command's |
| [eintr-death-is-missed-in-a-container](eintr-death-is-missed-in-a-container.md) | A worker in a container misses a server that dies of a freeze |
| [elections-outlast-a-lease](elections-outlast-a-lease.md) | An election on slow disks or links outlasted a lease |
| [empty-ledger-founds-a-cell](empty-ledger-founds-a-cell.md) | Empty ledger directories founded an empty cell |
| [empty-marks-keep-lost-results-waiting](empty-marks-keep-lost-results-waiting.md) | Empty marks kept lost results waiting |
| [replaced-process-counts-again](replaced-process-counts-again.md) | A replaced ledger process counted again after its peers rebooted |
| [empty-replica-passes-on-foreign-tenures](empty-replica-passes-on-foreign-tenures.md) | A replica on an empty disk passed on another founding's tenures |
| [end-of-an-upload-is-lost](end-of-an-upload-is-lost.md) | The end of an upload was lost to a drain or a slow peer |
| [ended-program-is-evicted](ended-program-is-evicted.md) | A program that had ended was evicted |
| [evicted-layers-stay-open](evicted-layers-stay-open.md) | Evicted layers kept their room and their descriptors |
| [evicted-run-is-rerun-as-it-was](evicted-run-is-rerun-as-it-was.md) | An evicted `RUN` was run again with the same request |
| [evicted-within-its-disk-request](evicted-within-its-disk-request.md) | A sandbox within its disk request was evicted |
| [exec-batch-hangs](exec-batch-hangs.md) | One local exception hung every exec of its batch |
| [exec-takes-its-commands-flags](exec-takes-its-commands-flags.md) | The clients took or ignored the wrong words |
| [exited-reads-lost-after-a-restore](exited-reads-lost-after-a-restore.md) | `exited` became `lost` after a ledger and its store were restored |
| [exits-repeat-their-labels](exits-repeat-their-labels.md) | Exits repeated their labels, and made statuses late |
| [exits-together-cost-leases](exits-together-cost-leases.md) | Programs that ended together cost their host its leases |
| [expired-key-gives-a-dead-id](expired-key-gives-a-dead-id.md) | Around its expiry, a key gave an ID that never ran |
| [expiring-gap-skips-kept-results](expiring-gap-skips-kept-results.md) | A feed skipped a kept result when an older unreadable one expired |
| [expiry-of-many-runs-stalls-ledger](expiry-of-many-runs-stalls-ledger.md) | The expiry of many runs stalled the ledger |
| [failed-bpf-call-closes-a-file](failed-bpf-call-closes-a-file.md) | A failed `bpf` call closed another file |
| [failed-child-after-a-pause-spoils-the-sandbox](failed-child-after-a-pause-spoils-the-sandbox.md) | A test that failed just after a pause made every later command `unscorable` |
| [failed-disk-keeps-its-lease](failed-disk-keeps-its-lease.md) | A worker whose disk had failed kept its readers waiting for ever |
| [failed-trim-damages-a-log](failed-trim-damages-a-log.md) | One failed trim made a sound log read as damaged |
| [failed-write-destroys-a-file](failed-write-destroys-a-file.md) | A write that failed destroyed the file that was there |
| [failing-disk-blames-program](failing-disk-blames-program.md) | A disk that failed a read, or stalled, was blamed on the program |
| [failing-index-copy](failing-index-copy.md) | One failing copy of an index hid the other |
| [failing-object-stops-its-feed](failing-object-stops-its-feed.md) | An object that failed, or was slow, stopped its feed for good |
| [falling-numbers-stop-ledger](falling-numbers-stop-ledger.md) | Falling sequence numbers stopped the ledger |
| [feed-is-caught-up-during-a-repair](feed-is-caught-up-during-a-repair.md) | A feed said `caught_up` without its stored results |
| [fg-kills-the-trainer](fg-kills-the-trainer.md) | `fg` could kill the trainer |
| [file-size-limit-loses-a-sandbox](file-size-limit-loses-a-sandbox.md) | A write past `ulimit -f` lost a sandbox that had an image |
| [first-cursor-skips-expired-results](first-cursor-skips-expired-results.md) | A first cursor skipped a cell's expired results |
| [flood-queues-accepted-creates](flood-queues-accepted-creates.md) | In a flood, accepted sandboxes waited for seconds |
| [foreign-ledger-disk-overwrites-a-cell](foreign-ledger-disk-overwrites-a-cell.md) | One foreign ledger disk overwrote a cell's history |
| [forks-of-forks-count-removed-files](forks-of-forks-count-removed-files.md) | A chain of forks could not be snapshotted |
| [freeze-never-ends](freeze-never-ends.md) | A sandbox counted as frozen for the rest of its life |
| [full-disk-and-restart-stop-a-ledger](full-disk-and-restart-stop-a-ledger.md) | A full disk and a restart stopped a ledger |
| [full-disk-spoils-output](full-disk-spoils-output.md) | A full disk spoiled files under exit 0, and then spoiled later sandboxes |
| [full-publish-drops-a-sandbox](full-publish-drops-a-sandbox.md) | A full publish left out a sandbox that its mark had passed |
| [full-store-fails-a-removal-that-it-made](full-store-fails-a-removal-that-it-made.md) | A full store failed a removal that it had made |
| [given-up-create-starts](given-up-create-starts.md) | A create that was given up on started later, or ran on with no owner |
| [go-client-drops-incomplete](go-client-drops-incomplete.md) | The Go client's list of runs looked whole when it was not |
| [go-client-gives-up-on-failing-object](go-client-gives-up-on-failing-object.md) | The Go client gave a feed up while the store failed one object |
| [go-client-never-learns-schedulers](go-client-never-learns-schedulers.md) | A busy Go client never learned of other schedulers |
| [held-publish-reads-running](held-publish-reads-running.md) | A publish that was held up across a restart read `running` (S13) |
| [held-try](held-try.md) | A dead trainer's later try arrived late, and ran beside the resumed job |
| [held-up-output-fires-a-timer](held-up-output-fires-a-timer.md) | A command failed by its own timer while the platform held up its output |
| [host-failure-reads-failed-to-start](host-failure-reads-failed-to-start.md) | A failure of the host at a start read `failed_to_start` |
| [host-out-of-memory-blames-program](host-out-of-memory-blames-program.md) | The host's want of memory was the program's |
| [host-without-pids-blames-program](host-without-pids-blames-program.md) | A program failed for its host's want of processes |
| [hostile-witnesses](hostile-witnesses.md) | A hostile witness could stall its cell, and can still lie |
| [hung-disk-holds-up-killrun](hung-disk-holds-up-killrun.md) | A hung disk held up the kill of a run that it had no part in |
| [hung-disk-keeps-its-lease](hung-disk-keeps-its-lease.md) | A worker whose disk hung kept its readers waiting for ever |
| [hung-disk-keeps-lists-stale](hung-disk-keeps-lists-stale.md) | One hung disk kept every list stale |
| [hung-disks-on-slow-links-lose-a-cell](hung-disks-on-slow-links-lose-a-cell.md) | Hung ledger disks on slow links lost a cell |
| [hung-file-blocks-its-feed](hung-file-blocks-its-feed.md) | A file whose reads hung blocked its feeds |
| [idle-cgroups-hold-up-starts](idle-cgroups-hold-up-starts.md) | Making and removing idle cgroups held up starts |
| [image-changes-under-a-sandbox](image-changes-under-a-sandbox.md) | A sandbox that was running read damage to its image |
| [image-tests-race-the-background-fill](image-tests-race-the-background-fill.md) | Four tests of images raced the worker's background fill |
| [image-watches-neighbours](image-watches-neighbours.md) | A sandbox with an image and a root watched its neighbours |
| [inode-numbers-are-too-large](inode-numbers-are-too-large.md) | Inode numbers were too large for JavaScript |
| [interrupt-as-a-start-returns](interrupt-as-a-start-returns.md) | Ctrl-C just as a blocking `spawn` or `start` returned left it running |
| [interrupted-drain-exits-with-0](interrupted-drain-exits-with-0.md) | An interrupted drain exited with 0 |
| [interrupted-pause-undoes-a-resume](interrupted-pause-undoes-a-resume.md) | An interrupted `swarmbox pause` undid a later resume |
| [join-with-a-witness-boot](join-with-a-witness-boot.md) | A join with a witness's boot erased a cell's keys |
| [joins-stop-schedulers](joins-stop-schedulers.md) | One worker's joins stopped every scheduler |
| [kept-kill-spares-its-sandboxes](kept-kill-spares-its-sandboxes.md) | A kept kill spared the sandboxes that it was for |
| [kept-output-dropped-early](kept-output-dropped-early.md) | Commands' output was dropped early |
| [key-expiry-starts-again](key-expiry-starts-again.md) | A key's expiry started again |
| [kill-as-a-command-ends](kill-as-a-command-ends.md) | A kill that came as its command ended broke the next command |
| [kill-from-the-host-reads-137](kill-from-the-host-reads-137.md) | A kill by a program of the host read as the program's own |
| [kill-run-after-a-repair](kill-run-after-a-repair.md) | `KillRun` returned early after a repair |
| [kill-waits-for-the-store](kill-waits-for-the-store.md) | A kill, KillRun and the fence waited for the store |
| [killed-run-wakes-on-a-slow-link](killed-run-wakes-on-a-slow-link.md) | A paused run that was killed could wake on a slow link |
| [killed-sandbox-runs-later](killed-sandbox-runs-later.md) | A program began seconds after its kill was answered |
| [killed-while-its-init-is-made](killed-while-its-init-is-made.md) | A sandbox that was killed while its init was being made could still run |
| [labels-outgrow-ledger](labels-outgrow-ledger.md) | Labels took a replica past its documented memory |
| [large-attribute-refuses-a-snapshot](large-attribute-refuses-a-snapshot.md) | A large attribute makes a snapshot fail (open) |
| [large-directory-never-converts](large-directory-never-converts.md) | An image with one large directory got 429 for ever |
| [large-look-up-refused](large-look-up-refused.md) | With credentials, a large look-up was refused |
| [largest-sandbox-never-starts](largest-sandbox-never-starts.md) | The largest sandbox never started beside idle workers |
| [last-bytes](last-bytes.md) | A connection lost its last bytes |
| [last-life-decides-keys](last-life-decides-keys.md) | The last life's witnesses went on deciding keys |
| [late-call-accepts-a-later-key-loss](late-call-accepts-a-later-key-loss.md) | A late `AcceptKeyLoss` accepted a later loss |
| [late-call-brings-back-a-token](late-call-brings-back-a-token.md) | A late call, or a cut, kept a revoked token working |
| [late-calls](late-calls.md) | A call that was given up on landed after a later one |
| [late-consent-approves-next-loss](late-consent-approves-next-loss.md) | A late consent approved the next loss |
| [late-host-refuses-on-slow-links](late-host-refuses-on-slow-links.md) | On slow links, a host that was briefly late caused refusals |
| [late-kill-after-a-repair](late-kill-after-a-repair.md) | After a repair, a late attempt of a kill hit the run's later sandboxes |
| [late-removal-undoes-a-pull](late-removal-undoes-a-pull.md) | A late copy of a removal undid a later pull or build |
| [late-tombstone-loses-a-stored-snapshot](late-tombstone-loses-a-stored-snapshot.md) | A late tombstone loses a snapshot that has read stored |
| [late-worker-loses-a-timeout](late-worker-loses-a-timeout.md) | With stolen CPU, endless and sound programs were `lost` at their deadlines |
| [leaders-retention-rules-the-cell](leaders-retention-rules-the-cell.md) | One replica's retention flag ruled the cell once it led |
| [lean-kill-spares-descendants](lean-kill-spares-descendants.md) | A kill spared a lean command's descendants |
| [lean-worker-takes-networks](lean-worker-takes-networks.md) | Lean workers accepted creates that need a network |
| [ledger-outage-loses-a-snapshot](ledger-outage-loses-a-snapshot.md) | With credentials, an outage of the ledger kept snapshots from being stored |
| [ledger-rolls-back-silently](ledger-rolls-back-silently.md) | A ledger that was rolled back went on in the same life |
| [line-ends-change-a-build](line-ends-change-a-build.md) | A Dockerfile's line ends changed its build |
| [list-hides-that-it-is-behind](list-hides-that-it-is-behind.md) | `List` did not say that it might be missing sandboxes |
| [list-lacks-a-lost-sandbox](list-lacks-a-lost-sandbox.md) | A list lacked a lost sandbox, and did not say `stale` |
| [list-of-runs-stops-ledger](list-of-runs-stops-ledger.md) | A long list of runs stopped the ledger |
| [list-omits-an-image-in-use](list-omits-an-image-in-use.md) | A list of images left out one that was in use |
| [list-says-running-after-fence](list-says-running-after-fence.md) | `List` said `running` long after the fence |
| [lists-fail-while-a-cell-is-added](lists-fail-while-a-cell-is-added.md) | Lists got 503 while a cell was added |
| [lock-on-sys-holds-up-a-neighbour](lock-on-sys-holds-up-a-neighbour.md) | A lock on a file of `/sys` holds up a neighbour (open) |
| [locked-pages-starve-neighbour](locked-pages-starve-neighbour.md) | A sandbox made its neighbour read `out_of_memory`, with `mlock` |
| [locked-terminal-reads-as-bad-disk](locked-terminal-reads-as-bad-disk.md) | A program got itself lost with a link to a locked terminal |
| [long-run-fences-its-worker](long-run-fences-its-worker.md) | A long run of a later tenant fenced its worker |
| [loser-wins-a-freed-key](loser-wins-a-freed-key.md) | A losing candidate could win its key once that was freed |
| [losses-wait-for-the-whole-store](losses-wait-for-the-whole-store.md) | After a repair, losses and lists waited for the whole store |
| [lost-is-late-after-restart](lost-is-late-after-restart.md) | A restart of the ledger made `lost` late |
| [lost-reads-as-ended](lost-reads-as-ended.md) | A lost sandbox was scored |
| [lost-snapshot-never-reads-lost-in-a-slow-store](lost-snapshot-never-reads-lost-in-a-slow-store.md) | In a slow store, a lost snapshot never read `lost` |
| [made-up-names-empty-the-cache-of-snapshots](made-up-names-empty-the-cache-of-snapshots.md) | Made-up names emptied a scheduler's memory of snapshots |
| [made-up-snapshots-fill-the-store](made-up-snapshots-fill-the-store.md) | A stranger's made-up snapshots left records in the store |
| [memory-beyond-high-mark](memory-beyond-high-mark.md) | A worker promised memory beyond its cgroup's `memory.high` |
| [memory-kill-after-an-exit](memory-kill-after-an-exit.md) | A kill for memory after a command's exit became its reason |
| [mirror-takes-a-tag-back](mirror-takes-a-tag-back.md) | A mirror took a tag back |
| [missing-ledger-and-store-read-as-empty](missing-ledger-and-store-read-as-empty.md) | A cell whose ledger and store were both missing read as empty |
| [mixed-shapes-refused](mixed-shapes-refused.md) | A mixed fleet refused creates with a third of its CPUs free |
| [model-escapes-score](model-escapes-score.md) | A model could fail its own sample, and so escape its score |
| [mount-splits-hard-links](mount-splits-hard-links.md) | A `RUN --mount` splits the hard links of the directory that it hides (open) |
| [moved-store-brings-back-a-deleted-snapshot](moved-store-brings-back-a-deleted-snapshot.md) | A store that a cell had left brought back its deleted snapshots |
| [mute-replica-says-ready](mute-replica-says-ready.md) | A replica that nobody heard said that it was ready |
| [neighbour-holds-a-lock](neighbour-holds-a-lock.md) | A neighbour's lock on a file of the root times a program out |
| [nemo-gym-needs-bash](nemo-gym-needs-bash.md) | Every command of NeMo Gym's SWE agent gave 127 |
| [nemo-gym-refuses-an-entrypoint-that-ends](nemo-gym-refuses-an-entrypoint-that-ends.md) | NeMo Gym could not use an image whose entrypoint ends |
| [nemo-gym-scores-an-error](nemo-gym-scores-an-error.md) | NeMo Gym's SWE agent gives a lost sandbox a reward of 0 |
| [new-directories-ignore-setgid](new-directories-ignore-setgid.md) | A build's new directories did not inherit from a setgid parent |
| [new-hard-link-loses-a-roots-readers](new-hard-link-loses-a-roots-readers.md) | A new hard link loses a root's readers |
| [new-life-forgets-keys](new-life-forgets-keys.md) | A new life threw the witnesses' keys away |
| [new-life-leaves-lost-ids-out](new-life-leaves-lost-ids-out.md) | Lost IDs reached no feed after a repair |
| [new-life-refuses-spooled-results](new-life-refuses-spooled-results.md) | A new life refused the results in workers' spools |
| [new-life-strands-stored-results](new-life-strands-stored-results.md) | A new life stranded stored results, and then deleted them |
| [new-life-turns-exited-into-lost](new-life-turns-exited-into-lost.md) | A new life turned `exited` into `lost` |
| [new-run-waits-for-a-missing-cell](new-run-waits-for-a-missing-cell.md) | A new run waits for a missing cell (open) |
| [new-tenant-gets-a-removed-ones-work](new-tenant-gets-a-removed-ones-work.md) | A new tenant got a removed one's work |
| [new-workdir-is-roots](new-workdir-is-roots.md) | An agent could not write in its working directory |
| [new-workers-remove-stale-cgroups-together](new-workers-remove-stale-cgroups-together.md) | New workers stalled their host by removing stale cgroups together |
| [no-quorum-delays-lost](no-quorum-delays-lost.md) | Without a quorum, nothing reads `lost` (partly open) |
| [no-quorum-new-scheduler-never-says-lost](no-quorum-new-scheduler-never-says-lost.md) | While all of a ledger is down, a scheduler that has started meanwhile cannot ask the workers |
| [nothing-reserved-for-promised-snapshots](nothing-reserved-for-promised-snapshots.md) | A store that fell behind cost snapshots, neighbours and all creates |
| [odd-users-and-mnt](odd-users-and-mnt.md) | An odd `/etc/passwd` read `failed_to_start`, and a link at `/mnt` was emptied |
| [old-backup-calls-expired-lost](old-backup-calls-expired-lost.md) | After a repair from a very old disk, sandboxes that had expired are called lost ([mended later](../tombstones.md#a-very-old-backup)) |
| [old-copy-of-store](old-copy-of-store.md) | An old copy of a store, or a balancer, made results read `result_lost` |
| [old-copy-of-store-gives-old-build](old-copy-of-store-gives-old-build.md) | An old copy of the store gave a tag's old build |
| [old-copy-of-store-loses-snapshots](old-copy-of-store-loses-snapshots.md) | A moment on an old copy of the store lost snapshots for good |
| [old-disk-lists-deleted-segments](old-disk-lists-deleted-segments.md) | After a repair from an old disk, a feed waited for segments that had expired |
| [old-disk-shortens-retention](old-disk-shortens-retention.md) | A repair from an old disk brought a shorter retention back |
| [old-id-reads-lost](old-id-reads-lost.md) | After a rebuild, an ID that had expired long ago read `lost` |
| [old-ledger-acts-before-it-is-found-out](old-ledger-acts-before-it-is-found-out.md) | Old ledger disks did harm before the rollback was found |
| [old-map-after-a-repair](old-map-after-a-repair.md) | A repaired cell gave out an old map |
| [old-witness-disks-forget-published-keys](old-witness-disks-forget-published-keys.md) | Old witness disks forgot published keys |
| [old-witness-disks-forget-unpublished-keys](old-witness-disks-forget-unpublished-keys.md) | Old witness disks forgot keys that were never published |
| [one-ledger-down-and-one-reboots](one-ledger-down-and-one-reboots.md) | With one ledger node down, a reboot of another stops the cell. No safe mend exists |
| [one-ledger-down-and-one-restarts](one-ledger-down-and-one-restarts.md) | With one ledger node down, a restart of another lost the cell's sandboxes |
| [one-repair-begins-two-lives](one-repair-begins-two-lives.md) | One founding or repair began two lives |
| [outage-gives-new-scheduler-old-image](outage-gives-new-scheduler-old-image.md) | In a registry's outage, a scheduler that had just started got an older image |
| [outage-in-a-download-says-the-image-does-not-exist](outage-in-a-download-says-the-image-does-not-exist.md) | An outage in a download said that the image did not exist |
| [outage-of-one-object](outage-of-one-object.md) | An outage of one object read as `result_lost` |
| [outer-mount-wipes-inner](outer-mount-wipes-inner.md) | A `RUN`'s mount was wiped by the next |
| [overlay-listings-take-host-memory](overlay-listings-take-host-memory.md) | A sandbox took the host's memory by listing directories |
| [own-reserve-and-idle-room-do-not-add-up](own-reserve-and-idle-room-do-not-add-up.md) | A tenant's reserve and idle room did not add up |
| [partial-page-skips-untried-gaps](partial-page-skips-untried-gaps.md) | A partial page said `caught_up` though it owed results |
| [pause-answers-ahead-of-the-ledger](pause-answers-ahead-of-the-ledger.md) | A sandbox read `accepted` after a pause had answered `running` |
| [pause-answers-state-unknown](pause-answers-state-unknown.md) | A pause answered with the state `unknown` |
| [pause-counted-before-the-stop](pause-counted-before-the-stop.md) | The bench counted a pause before the node had stopped |
| [pause-gives-no-cpu-back](pause-gives-no-cpu-back.md) | A pause gave no CPU back on a worker with the default capacity |
| [pause-leaves-a-sandbox-starved](pause-leaves-a-sandbox-starved.md) | A sandbox's details read `starved` after a pause |
| [paused-scheduler-runs-keys-again](paused-scheduler-runs-keys-again.md) | A scheduler woke from a pause, and ran keys again |
| [paused-worker-holds-up-network](paused-worker-holds-up-network.md) | A paused worker made a program fail for want of its network |
| [platform-delay-reads-timeout](platform-delay-reads-timeout.md) | The platform's delays read as timeouts |
| [port-proxy-changes-requests](port-proxy-changes-requests.md) | The port proxy changed paths and headers, or reached the host |
| [port-proxy-drops-a-json-cookie](port-proxy-drops-a-json-cookie.md) | The port proxy dropped a cookie whose value was bare JSON |
| [procedures-test-empties-too-soon](procedures-test-empties-too-soon.md) | The test of the procedures failed by chance, and CI refused a session |
| [program-makes-its-snapshot-lost](program-makes-its-snapshot-lost.md) | A program made its own snapshot read as lost |
| [program-starves-itself](program-starves-itself.md) | A failing program made itself `starved` |
| [proxy-denies-a-new-template](proxy-denies-a-new-template.md) | A second proxy denied a new template for a second |
| [proxy-hangs-up-on-its-caller](proxy-hangs-up-on-its-caller.md) | The end of the proxy's command killed its caller's stopped processes |
| [pull-takes-an-earlier-pulls-answer](pull-takes-an-earlier-pulls-answer.md) | A pull gave the image from before a push |
| [pulled-digest-needs-registry](pulled-digest-needs-registry.md) | The digest that a pull had printed needed the registry |
| [race-detector-slows-large-transfers](race-detector-slows-large-transfers.md) | Two tests of large files ran out of time when CPU was stolen |
| [rare-reader-never-hears-of-damage](rare-reader-never-hears-of-damage.md) | A reader that came seldom never heard of damage |
| [readme-examples-hang-or-leak](readme-examples-hang-or-leak.md) | The README's examples hung on four cores, or left sandboxes running |
| [rebuild-shortens-the-retention](rebuild-shortens-the-retention.md) | A rebuild shortened the retention |
| [rebuilt-cell-cannot-be-added](rebuilt-cell-cannot-be-added.md) | A cell that was rebuilt while it was being added could not be added |
| [refused-or-late-receipt-hides-a-restore](refused-or-late-receipt-hides-a-restore.md) | A receipt that was refused, or landed late, hid a restore |
| [refused-password-keeps-its-images](refused-password-keeps-its-images.md) | A password that had been refused kept its images |
| [registry-outage-forgets-image](registry-outage-forgets-image.md) | A registry's outage gave a final 400, and deleted an image's record |
| [relay-asked-twice-on-slow-links](relay-asked-twice-on-slow-links.md) | On slow links, a key that needed the ledger was asked about twice |
| [removal-from-a-full-store-forgets-its-key](removal-from-a-full-store-forgets-its-key.md) | A removal from a full store forgot its key |
| [removal-succeeds-with-no-store](removal-succeeds-with-no-store.md) | A removal succeeded with no store |
| [removed-tenant-runs-on](removed-tenant-runs-on.md) | Removing a tenant succeeded, and its sandboxes ran on |
| [removed-token-still-works](removed-token-still-works.md) | A token that was removed still worked |
| [removing-one-tag-forgets-a-pulled-digest](removing-one-tag-forgets-a-pulled-digest.md) | Removing a tag forgot a digest that had been pulled by itself |
| [renewal-brings-back-an-old-build](renewal-brings-back-an-old-build.md) | Renewing a built tag could bring its old image back |
| [renewal-waits-behind-cancellations](renewal-waits-behind-cancellations.md) | On a slow link, a renewal's answer waited behind cancelled runs |
| [renewal-waits-behind-changes](renewal-waits-behind-changes.md) | On a slow link, a renewal waited behind its own changes |
| [reopened-run-needs-store](reopened-run-needs-store.md) | A trainer that restarted could not create while the store was down |
| [repair-changes-statuses](repair-changes-statuses.md) | A repair changed statuses that had been read |
| [repair-fills-ledger](repair-fills-ledger.md) | Indexing a large store again filled the ledger's memory |
| [repaired-cell-believes-an-old-copy](repaired-cell-believes-an-old-copy.md) | A rebuilt cell believed an old copy of its store |
| [repaired-cell-runs-a-paused-run](repaired-cell-runs-a-paused-run.md) | A repaired cell ran a paused run's new sandboxes |
| [replica-retires-by-mistake](replica-retires-by-mistake.md) | A replica retired itself, or its successor, by mistake |
| [replica-trims-its-checkpoint-record](replica-trims-its-checkpoint-record.md) | A replica trimmed the record of its checkpoint |
| [reruns-starve-each-other](reruns-starve-each-other.md) | Reruns starve each other on oversold workers |
| [reserve-is-taken-by-a-resume](reserve-is-taken-by-a-resume.md) | A resume took another tenant's reserve |
| [restart-gives-one-tenant-the-whole-spool](restart-gives-one-tenant-the-whole-spool.md) | A restart gave one tenant the whole spool |
| [restarted-witnesses-wait-for-other-cell](restarted-witnesses-wait-for-other-cell.md) | Restarted witnesses wait for another cell's ledger |
| [restarting-replicas-give-no-verdict](restarting-replicas-give-no-verdict.md) | Replicas that kept restarting gave no verdict |
| [restore-forgets-the-last-results](restore-forgets-the-last-results.md) | A restored ledger forgot results and sandboxes, and asked for no consent |
| [result-after-seven-days](result-after-seven-days.md) | A result that comes after 7 days is not stored (mended by [tombstones](../tombstones.md)) |
| [result-is-refused-a-week-after-a-repair](result-is-refused-a-week-after-a-repair.md) | A result is refused a week after a repair that had no notes (open) |
| [results-are-confirmed-into-an-old-copy](results-are-confirmed-into-an-old-copy.md) | Collectors confirmed results into an old copy of the store |
| [resume-misses-a-try](resume-misses-a-try.md) | A trainer that resumed missed a job's later try, or believed a false `result_lost` |
| [resume-runs-job-twice](resume-runs-job-twice.md) | A resume ran a job twice |
| [resume-with-new-token](resume-with-new-token.md) | A trainer that resumed with another token ran finished jobs again |
| [resumed-ledger-machine-forgets](resumed-ledger-machine-forgets.md) | A ledger machine that was resumed from a snapshot forgot what it had confirmed |
| [retry-answered-after-its-deadline](retry-answered-after-its-deadline.md) | A retried create was answered after its deadline |
| [retry-is-refused-just-before-a-verdict](retry-is-refused-just-before-a-verdict.md) | A retry got 503 just before its sandbox's verdict |
| [retry-near-expiry](retry-near-expiry.md) | A retry near its key's expiry ran the key again |
| [reused-call-number-crashes-worker](reused-call-number-crashes-worker.md) | A reused call number crashed a worker |
| [reused-key-gets-expired-id](reused-key-gets-expired-id.md) | A reused key got its expired ID |
| [revoked-token-is-served](revoked-token-is-served.md) | A revoked token was still served |
| [rollback-that-nothing-shows](rollback-that-nothing-shows.md) | A rollback that nothing shows forgets sandboxes |
| [root-loses-a-file-unseen](root-loses-a-file-unseen.md) | A program is blamed for a file that the host has removed from its root |
| [rootless-worker-loses-last-output](rootless-worker-loses-last-output.md) | Without root, a command's last output was dropped |
| [run-after-a-push-gets-the-old-image](run-after-a-push-gets-the-old-image.md) | A run just after a push got the old image |
| [run-code-calls-a-memory-leak-its-own-error](run-code-calls-a-memory-leak-its-own-error.md) | `/run_code` called a memory leak its own error |
| [run-code-overload](run-code-overload.md) | `/run_code` gave 503 |
| [run-code-runs-twice](run-code-runs-twice.md) | `/run_code` ran a program twice |
| [run-code-scores-an-unset-limit](run-code-scores-an-unset-limit.md) | `/run_code` scored a limit of memory that nobody set |
| [run-hides-a-missing-output-file](run-hides-a-missing-output-file.md) | `swarmbox run` said nothing of a missing output file |
| [run-numbers-wrap](run-numbers-wrap.md) | Run numbers wrapped onto a run that existed |
| [s3-failures-with-no-error](s3-failures-with-no-error.md) | Two failures of an S3 store gave no error |
| [salvaged-results-lost-at-next-restart](salvaged-results-lost-at-next-restart.md) | Intact results after a damaged one were lost at the second restart |
| [same-uid-elsewhere-fails-forks](same-uid-elsewhere-fails-forks.md) | Processes elsewhere with a sandbox's uid fail its forks |
| [scheduler-runs-out-of-connections](scheduler-runs-out-of-connections.md) | Sandboxes, or a flood of handshakes, used up a scheduler's connections (partly open) |
| [sdk-stalls-in-a-rolling-update](sdk-stalls-in-a-rolling-update.md) | The Python SDK stalled in a rolling update of schedulers |
| [sdk-takes-forged-result](sdk-takes-forged-result.md) | The SDK took a forged result |
| [sdk-takes-forged-tag](sdk-takes-forged-tag.md) | A worker that knew a job's request could forge its result |
| [second-download-spoils-a-trial](second-download-spoils-a-trial.md) | A second download spoiled a trial if a file had changed its kind |
| [secret-ignores-its-mode](secret-ignores-its-mode.md) | A secret's mount ignored `mode`, `uid` and `gid` |
| [shared-pages-count-many-times](shared-pages-count-many-times.md) | One file in many sockets reads `out_of_memory` |
| [shared-quota-end-queues-starts](shared-quota-end-queues-starts.md) | Starts waited while a shared CPU quota ended |
| [shell-forgets-declarations](shell-forgets-declarations.md) | A shell forgot declarations, options and limits |
| [shell-forgets-state](shell-forgets-state.md) | `shell()` forgot state in silence |
| [shell-keeps-a-killed-commands-state](shell-keeps-a-killed-commands-state.md) | `shell()` kept the state of a command that timed out after an `exec` |
| [shell-runs-a-scripts-error-trap](shell-runs-a-scripts-error-trap.md) | Saving a shell's state ran a script's trap on ERR |
| [short-cut-fences-worker-with-labels](short-cut-fences-worker-with-labels.md) | A short cut fenced a worker whose sandboxes had many labels |
| [short-freeze-interrupts-a-call](short-freeze-interrupts-a-call.md) | A snapshot made a system call fail, and the failure was scored |
| [short-stops-fire-a-timer](short-stops-fire-a-timer.md) | Short stops fired a program's own timer, and the failure was scored |
| [signal-stops-a-worker-from-opening](signal-stops-a-worker-from-opening.md) | A signal stopped a worker from opening its runtime |
| [silent-witness-delays-a-restart](silent-witness-delays-a-restart.md) | After a power loss, one silent witness kept its cell from taking keys for over 10 s |
| [slow-clock-reads-running](slow-clock-reads-running.md) | A replica whose clock had fallen behind said `running` late |
| [slow-disk-reads-timeout](slow-disk-reads-timeout.md) | A slow disk read as a program's timeout |
| [slow-disks-depose-a-working-leader](slow-disks-depose-a-working-leader.md) | Slow disks deposed a leader that was committing |
| [slow-host-blames-a-file-call-on-the-sandbox](slow-host-blames-a-file-call-on-the-sandbox.md) | A file call that the platform held up was blamed on the sandbox |
| [slow-host-drops-last-output](slow-host-drops-last-output.md) | A slow host dropped a command's last output |
| [slow-host-starts-late](slow-host-starts-late.md) | A slow host accepted sandboxes that it started late |
| [slow-image-server](slow-image-server.md) | A grader timed out while the server of images was slow |
| [slow-image-holds-back-a-stream](slow-image-holds-back-a-stream.md) | A slow registry held back a whole stream |
| [slow-ledger-disks-refuse-lists](slow-ledger-disks-refuse-lists.md) | Slow ledger disks made `List` give 503 |
| [slow-ledger-gets-nine-times-the-calls](slow-ledger-gets-nine-times-the-calls.md) | A ledger that fell behind once lost its cell |
| [slow-peer-loses-last-bytes](slow-peer-loses-last-bytes.md) | A peer that paused, or whose worker drained, lost a connection's last bytes |
| [slow-registry-blocks-other-images](slow-registry-blocks-other-images.md) | One slow registry blocked every other image |
| [slow-registry-gives-old-image](slow-registry-gives-old-image.md) | A slow registry made a tag give the image from before a push |
| [slow-root-reads-timeout](slow-root-reads-timeout.md) | A wait for a root's slow disk read as a timeout |
| [slow-store-never-tags-a-build](slow-store-never-tags-a-build.md) | In a slow store, a build with a tag never ended |
| [slow-store-starves-notes](slow-store-starves-notes.md) | On a slow store, some workers' keys never expired |
| [small-images-kill-collector](small-images-kill-collector.md) | Four small images killed a collector |
| [small-result-waits-behind-a-backlog-after-an-outage](small-result-waits-behind-a-backlog-after-an-outage.md) | After an outage, a small result waited behind a backlog |
| [small-sandbox-loses-output](small-sandbox-loses-output.md) | A small sandbox's output was lost with a scheduler |
| [snapshot-lookup-crashes-a-fenced-worker](snapshot-lookup-crashes-a-fenced-worker.md) | Looking up a snapshot crashed a fenced worker |
| [snapshot-of-another-cells-image-is-never-mended](snapshot-of-another-cells-image-is-never-mended.md) | A snapshot got 503 for ever once the store lost a layer that another cell had pulled |
| [snapshots-expire-by-the-old-retention](snapshots-expire-by-the-old-retention.md) | Snapshots expired by the old retention |
| [snapshots-in-a-slow-store](snapshots-in-a-slow-store.md) | A slow store hid deep snapshots, and kept deleted ones running |
| [snapshots-with-a-store-for-each-cell](snapshots-with-a-store-for-each-cell.md) | Snapshots were lost, or not listed, with a store for each cell |
| [socket-options-take-host-memory](socket-options-take-host-memory.md) | A sandbox took the host's memory with socket options |
| [source-of-copy-is-dressed](source-of-copy-is-dressed.md) | `COPY --from` dropped and added files |
| [spare-init-meets-the-last-one](spare-init-meets-the-last-one.md) | A spare init was thrown away if the last one was still leaving |
| [spliced-pages-starve-neighbour](spliced-pages-starve-neighbour.md) | A sandbox made its neighbour read `out_of_memory`, with `splice` |
| [stage-forgets-args](stage-forgets-args.md) | A stage forgot its parent's ARGs |
| [stale-view-gives-final-refusal](stale-view-gives-final-refusal.md) | A scheduler with a stale view gave a final 400 |
| [stalled-disk-blames-caller](stalled-disk-blames-caller.md) | A stalled disk was blamed on a file call, or on a start |
| [stalled-handshake-fails-a-test](stalled-handshake-fails-a-test.md) | A stalled handshake failed `TestTenants` |
| [stalled-kernel](stalled-kernel.md) | On a stalled kernel a restarted worker exited, and an accepted sandbox waited |
| [start-and-file-call-give-up-on-the-store](start-and-file-call-give-up-on-the-store.md) | A start and a file call gave up on the store |
| [start-up-set-has-only-two-seconds](start-up-set-has-only-two-seconds.md) | A start-up set often had only the first 2 s |
| [starts-wait-behind-their-keys](starts-wait-behind-their-keys.md) | Starts waited behind their keys and labels |
| [starved-runner-exits-with-zero](starved-runner-exits-with-zero.md) | A starved test runner that exited with 0 was scored |
| [status-batch-breaks-memory-budget](status-batch-breaks-memory-budget.md) | Status reads took a scheduler far beyond its memory budget |
| [status-keeps-result-lost](status-keeps-result-lost.md) | A status kept `result_lost` after a repair |
| [status-refused-before-a-verdict](status-refused-before-a-verdict.md) | A sound ledger refuses a status just before its verdict |
| [stdin-dropped](stdin-dropped.md) | Input was dropped or doubled |
| [stdin-is-kept-beyond-the-memory-limit](stdin-is-kept-beyond-the-memory-limit.md) | A sandbox keeps its stdin beyond its memory limit (open) |
| [stolen-cpu-reads-timeout](stolen-cpu-reads-timeout.md) | Time that a hypervisor stole counted against a timeout |
| [stop-interrupts-a-threaded-splice](stop-interrupts-a-threaded-splice.md) | A stop interrupted a threaded program's `splice` |
| [stopped-cpu-reads-timeout](stopped-cpu-reads-timeout.md) | A sound program read `timeout` while a hypervisor stole 40% of the CPU |
| [stopped-scheduler-is-scored](stopped-scheduler-is-scored.md) | A scheduler's restart was scored against programs (open for a scheduler that dies) |
| [stopped-scheduler-kills-commands](stopped-scheduler-kills-commands.md) | A scheduler that was stopped killed the commands that had no key |
| [store-that-does-not-fsync](store-that-does-not-fsync.md) | SeaweedFS does not fsync unless its operator says so |
| [stored-keys-run-again-after-a-rebuild](stored-keys-run-again-after-a-rebuild.md) | Stored keys ran again after a rebuild |
| [stranger-learns-of-a-deleted-snapshot](stranger-learns-of-a-deleted-snapshot.md) | A stranger learned that a snapshot was deleted |
| [stuck-cell-stalls-others](stuck-cell-stalls-others.md) | One cell that could not decide keys stalled the others |
| [suites-rot-outside-make-test](suites-rot-outside-make-test.md) | Suites rotted outside `make test` |
| [swe-bench-runner-scores-a-lost-sandbox](swe-bench-runner-scores-a-lost-sandbox.md) | The SWE-bench runner scored a lost sandbox |
| [swe-rex-needs-one-loop](swe-rex-needs-one-loop.md) | SWE-ReX's deployment crashed with an event loop for each call |
| [swe-rex-scores-a-schedulers-fault](swe-rex-scores-a-schedulers-fault.md) | SWE-ReX scored a scheduler's fault |
| [sweep-deletes-a-tag-that-is-built-again](sweep-deletes-a-tag-that-is-built-again.md) | A sweep deleted an expired tag that was being built again |
| [sweep-deletes-live-layers](sweep-deletes-live-layers.md) | The sweep deleted layers that were in use |
| [sweep-frees-nothing](sweep-frees-nothing.md) | The sweep of layers freed nothing in three ordinary cases |
| [swinging-hosts-are-shared-unfairly](swinging-hosts-are-shared-unfairly.md) | Hosts whose pace swings are shared unfairly (open) |
| [tag-goes-back-to-its-stale-second-copy](tag-goes-back-to-its-stale-second-copy.md) | A built tag went back to its stale second copy |
| [tag-moved-back-returns-early](tag-moved-back-returns-early.md) | A build returned before its tag had moved back |
| [tag-moves-backwards](tag-moves-backwards.md) | A second collector moved a tag backwards |
| [tar-fails-in-an-overlay](tar-fails-in-an-overlay.md) | `tar -x` failed at random in an image or a writable root |
| [tee-loses-a-commands-output](tee-loses-a-commands-output.md) | A command that logged through `tee` lost its output |
| [tee-through-a-fifo-loses-output](tee-through-a-fifo-loses-output.md) | A command that logs through a named pipe loses its last output |
| [tenant-at-its-cap-keeps-others-from-idle-room](tenant-at-its-cap-keeps-others-from-idle-room.md) | A tenant at its cap kept others from idle room |
| [tenant-fills-the-store-for-all](tenant-fills-the-store-for-all.md) | One tenant can fill the store for all (open) |
| [textual-import-failed-once](textual-import-failed-once.md) | The Python tests once could not import `textual.events` (not reproduced) |
| [timeouts-that-the-platform-caused](timeouts-that-the-platform-caused.md) | Three more ways in which the platform's delay read as a program's |
| [tiny-disk-refuses-creates](tiny-disk-refuses-creates.md) | A quota that no disk could hold was refused for ever, as if for a moment |
| [tiny-timeout-is-none](tiny-timeout-is-none.md) | A timeout below a nanosecond was no timeout |
| [trainer-loses-no-job-by-chance](trainer-loses-no-job-by-chance.md) | A trainer that must lose a job lost none, by chance |
| [transfers-have-fixed-times](transfers-have-fixed-times.md) | Large results, narrow links and slow stores kept results from ever arriving |
| [trial-is-scored-though-spoiled](trial-is-scored-though-spoiled.md) | Harbor and Inspect scored a right solution as wrong |
| [two-collectors-convert-one-image](two-collectors-convert-one-image.md) | Two collectors converted one image, and a test failed by chance |
| [two-lives-from-one-disk](two-lives-from-one-disk.md) | The disks of one repair came back after another, and nothing showed it |
| [two-processes-as-one-replica](two-processes-as-one-replica.md) | Two processes counted as one replica |
| [two-spellings-give-two-images](two-spellings-give-two-images.md) | Two spellings of one name gave two images |
| [uncharged-memory](uncharged-memory.md) | A sandbox took the host's memory through sockets and file locks |
| [uncharged-packets-and-access-lists](uncharged-packets-and-access-lists.md) | A sandbox took the host's memory through TCP, UDP and access lists |
| [uncounted-result-is-acknowledged](uncounted-result-is-acknowledged.md) | The ledger acknowledged a result that it had never counted |
| [unfinished-copy-of-store-loses-snapshots](unfinished-copy-of-store-loses-snapshots.md) | An unfinished copy of the store loses snapshots |
| [unread-output-fails-a-drain](unread-output-fails-a-drain.md) | Output that nobody read failed a drain |
| [unreadable-first-copy-hides-the-second](unreadable-first-copy-hides-the-second.md) | An unreadable record hid its sound second copy |
| [unreadable-segment-forgets-keys](unreadable-segment-forgets-keys.md) | After a repair, a key that only an unreadable segment knew ran again |
| [unreaped-children-escape-cpu-time](unreaped-children-escape-cpu-time.md) | A command's `cpu_time_s` left out children that nobody reaped |
| [unstamped-snapshot-reads-lost](unstamped-snapshot-reads-lost.md) | A snapshot that was stored during a cut read lost in an old copy |
| [unstorable-result-holds-up-full-spool](unstorable-result-holds-up-full-spool.md) | A result that could not be stored held up a full spool |
| [untraced-worker-blames-a-program](untraced-worker-blames-a-program.md) | A worker that cannot trace blames its host's failures on programs |
| [unused-layers-outrank-everything](unused-layers-outrank-everything.md) | Unused layers wedged a worker, and cost it snapshots |
| [unused-tag-fails-the-small-disks-test](unused-tag-fails-the-small-disks-test.md) | A tag that went unused failed the small disk's test |
| [unwatched-stall-reads-timeout](unwatched-stall-reads-timeout.md) | A stall that a paused worker missed read as a timeout |
| [unwritten-tag-gives-old-image](unwritten-tag-gives-old-image.md) | A pull succeeded though its record was not written |
| [up-forgets-a-change-of-retention](up-forgets-a-change-of-retention.md) | `up` forgot a change of retention |
| [upgrade-hides-other-cells-snapshots](upgrade-hides-other-cells-snapshots.md) | During an upgrade, a list of snapshots had only the first cell's |
| [upgrade-restarts-schedulers-too-soon](upgrade-restarts-schedulers-too-soon.md) | The documented upgrade restarted schedulers before the last ledger |
| [upgraded-store-reads-as-an-old-copy](upgraded-store-reads-as-an-old-copy.md) | A store that 0.4.0 had written read as an old copy |
| [upload-replaces-a-link](upload-replaces-a-link.md) | `upload` replaced a link to a directory |
| [uploads-take-promised-memory](uploads-take-promised-memory.md) | Large requests took memory that a sandbox had been promised |
| [valid-images-fail-to-start](valid-images-fail-to-start.md) | Images that Docker runs read `failed_to_start` |
| [verifiers-runs-outside-app](verifiers-runs-outside-app.md) | verifiers' agents ran in `/`, and its graders looked in `/app` |
| [verifiers-scores-a-spoiled-rollout](verifiers-scores-a-spoiled-rollout.md) | verifiers scored a spoiled rollout, or could run none |
| [wait-for-a-stored-result-gives-up](wait-for-a-stored-result-gives-up.md) | `WaitResult` gave up while the store was down |
| [waiting-calls-crowd-out-renewals](waiting-calls-crowd-out-renewals.md) | Calls that waited took the renewals' memory |
| [waiting-reads-hold-up-an-image](waiting-reads-hold-up-an-image.md) | Reads that wait for the store hold up an image's other sandboxes (open) |
| [warm-job-differs](warm-job-differs.md) | A warm job ended otherwise than a cold one, in three ways |
| [warm-job-needs-no-import](warm-job-needs-no-import.md) | A warm job reaches a preloaded submodule without importing it |
| [warm-jobs-share-a-hash-seed](warm-jobs-share-a-hash-seed.md) | Warm jobs share a hash seed |
| [wide-rule-permits-the-loopback](wide-rule-permits-the-loopback.md) | A wide rule permitted a worker's loopback |
| [window-on-slow-links](window-on-slow-links.md) | On slow links, the window refused creates |
| [witness-cannot-read-ledger](witness-cannot-read-ledger.md) | A witness could not read a long list of keys, or a silent scan |
| [witnesses-never-catch-up](witnesses-never-catch-up.md) | Witnesses never caught up on slow links, or with a large map |
| [witnesses-that-cannot-write](witnesses-that-cannot-write.md) | Witnesses that could not write kept their seats |
| [woken-witness-splits-the-vote](woken-witness-splits-the-vote.md) | A witness that woke from a pause split the vote |
| [worker-adds-false-lost-ids](worker-adds-false-lost-ids.md) | A hostile worker reported others' sandboxes that never existed |
| [worker-adopts-others-results](worker-adopts-others-results.md) | A worker moved another's results into a run of its choice |
| [worker-at-dead-workers-address](worker-at-dead-workers-address.md) | A hostile worker answered for a dead one |
| [worker-empties-the-stores-folder](worker-empties-the-stores-folder.md) | A worker emptied the store's folder of images |
| [worker-hides-others-results](worker-hides-others-results.md) | A worker hid other workers' results |
| [worker-is-slow-to-stop](worker-is-slow-to-stop.md) | A worker on a crowded host is slow to join and to stop |
| [worker-joins-another-cluster](worker-joins-another-cluster.md) | A few seconds in the wrong cluster erased a witness's keys |
| [worker-keeps-kill-run-waiting](worker-keeps-kill-run-waiting.md) | A hostile worker kept `KillRun` waiting |
| [worker-outgrows-its-bounds](worker-outgrows-its-bounds.md) | Four things that a hostile worker could do without bound |
| [worker-promises-what-it-lacks](worker-promises-what-it-lacks.md) | A worker promised disk, memory, processes and descriptors that it had not got |
| [worker-replaces-others-images](worker-replaces-others-images.md) | A worker could replace any snapshot or built image |
| [worker-reports-false-use](worker-reports-false-use.md) | A worker that has been taken over reports false use (open) |
| [worker-says-ended-of-lost-sandbox](worker-says-ended-of-lost-sandbox.md) | A worker said "ended" of a sandbox that it had lost |
| [worker-short-of-descriptors](worker-short-of-descriptors.md) | A worker that was short of descriptors panicked, or broke its programs |
| [worker-shortens-new-lifes-wait](worker-shortens-new-lifes-wait.md) | A hostile worker shortened a new life's wait for the last witnesses |
| [worker-takes-earlier-incarnation](worker-takes-earlier-incarnation.md) | After a repair, a hostile worker could take another's incarnation |
| [worker-takes-every-turn](worker-takes-every-turn.md) | One worker's certificate took every turn, and shipped past its share |
| [worker-waits-for-anothers-sandboxes](worker-waits-for-anothers-sandboxes.md) | A worker waited 10 s for another worker's sandboxes |
| [workers-cut-from-witnesses](workers-cut-from-witnesses.md) | Workers that were cut from the witnesses stalled creates |
| [workers-promise-what-they-use](workers-promise-what-they-use.md) | Workers promised the memory and processes that they used themselves |
| [workers-share-cgroups](workers-share-cgroups.md) | Two workers took the same cgroups, and one killed the other's programs |
| [workers-share-one-disk](workers-share-one-disk.md) | Workers that shared a disk each promised all of it |
| [working-dir-in-dev](working-dir-in-dev.md) | A working directory in `/dev`, or a user with a high number, read `failed_to_start` |
| [write-as-a-sandbox-ends-tears-the-file](write-as-a-sandbox-ends-tears-the-file.md) | A sandbox that ended during a write had half of each version in its result |
| [write-cut-by-a-loss-reads-conflict](write-cut-by-a-loss-reads-conflict.md) | A write to stdin that a loss cut short got 409 |
