# The journal

One file for each design decision: the problem, the options with their numbers, and the wrong guesses.
Each describes the code as it was then; [the docs](../docs/architecture.md) describe it as it is.

## The control plane

| | |
|---|---|
| [key-protocol.md](key-protocol.md) | One sandbox for a key: how panels of witnesses change, and how keys expire |
| [expiry-by-terms.md](expiry-by-terms.md) | Expiry put the ledger on the creation path, so votes now have a shelf life |
| [one-witness-relays.md](one-witness-relays.md) | A claim goes to one witness, which batches it to the others |
| [keys.md](keys.md) | Witnesses against a ledger and against no key, healthy and under faults |
| [hedging-and-the-ledger.md](hedging-and-the-ledger.md) | A second offer waits until the ledger could settle a split vote |
| [messages-per-sandbox.md](messages-per-sandbox.md) | The first large run collapsed; fewer messages, and a bound on every retry, cured it |
| [transport.md](transport.md) | Calls between nodes use a framing of our own: against gRPC, its streams and DRPC |
| [thrift.md](thrift.md) | A node takes threads and heap in proportion to its work |
| [single-creates.md](single-creates.md) | What a single create costs now, the highest rate, and 2 cells against 24 |
| [answers-as-they-come.md](answers-as-they-come.md) | A batch waited for the slowest of its offers, so creates are answered in a stream |
| [overload.md](overload.md) | Little's law and a standing queue say when to refuse; singles share offers; slow is not busy |
| [stalls.md](stalls.md) | Our own hedges turned a stall into a collapse, so all extra work takes tokens from one throttle |
| [sorting-by-cell.md](sorting-by-cell.md) | Clients send each cell's single creates to one scheduler, which makes 100,000 a second |
| [placement.md](placement.md) | Workers are drawn by their room, offers sized by the view's error, and room kept for large shapes |
| [images.md](images.md) | One collector converts an image once, and workers pass it to each other |
| [image-placement.md](image-placement.md) | An image's creates go to an arc of a hash ring, so nobody has to say who has what |
| [state-streams.md](state-streams.md) | Digests against every update, and why cells should be few and large |
| [ledger-state.md](ledger-state.md) | What a ledger keeps, which clocks it trusts, and how often it writes |
| [reads-after-a-restart.md](reads-after-a-restart.md) | A restarted ledger can say neither running nor lost for 10.5 s, so the last reads wait |
| [killing-a-run.md](killing-a-run.md) | KillRun waits for every worker, so that it spares the run's next use |
| [ledger-log.md](ledger-log.md) | Raft believes its disk, so a replica compares disks before etcd starts |
| [raft-library.md](raft-library.md) | The ledger leaves etcd's server for its Raft library, runs in a seeded simulation, and survives an election on slow links |
| [renewals-first.md](renewals-first.md) | Cancelling runs took the ledgers' CPU, so all other work now yields to renewals |
| [slow-links.md](slow-links.md) | Raft's clock keeps pace with the network, and publishes overlap, so that slow is not taken for dead |
| [readers-and-renewals.md](readers-and-renewals.md) | Reads take short turns and share their round trips, and a replica steps aside for a checkpoint |
| [result-segments.md](result-segments.md) | Results travel in segments that many workers share, not in an object each |
| [turns.md](turns.md) | After an outage, workers ship in turns; pacing them was tried, and went |
| [following-many-runs.md](following-many-runs.md) | One poll for each cell serves all readers, and a lone result waits for no company |
| [feed-index.md](feed-index.md) | A day of the feed is indexed in the store, and names each result, so damage costs only what it touches |
| [catching-up.md](catching-up.md) | Readers, and not the store, were slow after an outage, so pages come in a stream |
| [stopping-and-upgrading.md](stopping-and-upgrading.md) | SIGTERM drains, one readiness check for all roles, and what a real old build, a container and systemd showed |
| [credentials.md](credentials.md) | A certificate's role says what it may call; what TLS costs |
| [identity.md](identity.md) | A connection names its cluster, cell and life, so that no address is trusted and no ID is given twice |
| [one-budget.md](one-budget.md) | All that comes from a peer is charged to one budget, of which a worker has only its part |
| [ports.md](ports.md) | Budgets that are taken back from whoever stalls, and reading gRPC's sizes off the wire |

## One host

| | |
|---|---|
| [sandbox-starts.md](sandbox-starts.md) | Why starts pile up in the kernel, and what each cure gains |
| [sandbox-memory.md](sandbox-memory.md) | What an idle sandbox costs, and why there are lean ones |
| [one-host-speed.md](one-host-speed.md) | The nodes shared one session, and so one share of the CPU; the mount lock is what is left |
| [fence-on-a-full-host.md](fence-on-a-full-host.md) | Killing takes time, so a crowded host has a shorter lease |
| [fence-by-design.md](fence-by-design.md) | No estimate was enough, so a fence ends the programs first, at the highest weight |
| [cold-slots.md](cold-slots.md) | CPU quotas, superblocks and polling inits: what grows with a host's cgroups |
| [helpers-out-of-reach.md](helpers-out-of-reach.md) | A payload attacked its init and not the host, so helpers keep three rules |
| [verdicts.md](verdicts.md) | A result is reported before its sandbox is gone; and what neighbours can still do to each other |
| [keyed-commands.md](keyed-commands.md) | A command's key and output live on its worker, in a log that keeps what was last sent |
| [sandbox-network.md](sandbox-network.md) | Listeners on the sandbox's loopback, and a hop limit that keeps it off the nodes |
| [scratch-disks.md](scratch-disks.md) | A container writes to a sparse ext4 file, which is used again if it is clean |
| [restarting-a-full-host.md](restarting-a-full-host.md) | A restarted worker keeps its cgroups, once they are empty |

## Clients and tools

| | |
|---|---|
| [python-sdk.md](python-sdk.md) | gRPC in batches, and a loss that cannot be scored as a failure |
| [resuming.md](resuming.md) | A trainer that comes back knows its results by a fingerprint, and whose kill it was |
| [one-client.md](one-client.md) | The load generator uses the shipped client, and one Python process keeps up |
| [run-state-machine.md](run-state-machine.md) | A run guesses nothing that the cluster can tell it; what a model found, and one budget for retries |
| [e2b.md](e2b.md) | A scheduler serves E2B's daemon too, and keeps no state for it |
| [local-clusters.md](local-clusters.md) | Addresses, lifetimes and readiness for many clusters on one machine |

## Testing and measuring

| | |
|---|---|
| [full-size.md](full-size.md) | The customer's run on 105 machines: what only real machines showed, and what is still unexplained |
| [bench.md](bench.md) | The load generator's failover, and faults on one machine |
| [checker.md](checker.md) | Judging ten million sandboxes without believing the system |
| [narrow-excuses.md](narrow-excuses.md) | A fault excuses only what it can have caused; and runs that outlive their retentions |
| [fault-suite.md](fault-suite.md) | The fault scenarios, and every run of them |
| [simulation.md](simulation.md) | The seeded simulation, the model of the key protocol, and the fuzzers |
| [bugs-found.md](bugs-found.md) | Every bug that those found, and the limits that they showed |
| [replaced-tests.md](replaced-tests.md) | Each test that was replaced, and whether its replacement is as strict |
| [tests-that-usually-pass.md](tests-that-usually-pass.md) | One green run proves little, so every test was run many times |
| [final-check.md](final-check.md) | The promises, checked under faults by someone who wrote none of the system |
| [independent-check-2.md](independent-check-2.md) | The same for the second round: single creates, short retentions, five ledgers and a damaged store |
| [independent-check-3.md](independent-check-3.md) | The same for the third round, on one machine and on twelve: a killed sandbox that completed, and four other findings |
| [attack-3.md](attack-3.md) | An outsider attacks images, root inside, terminals, the network and E2B: what held, and what was mended |
| [independent-check-4.md](independent-check-4.md) | The check again, by somebody new, before and after the last fixes: cuts between every pair of roles, and new lives |
| [attack-4.md](attack-4.md) | The attack again, by somebody who mended nothing: ten holes, of which two are the kernel's and remain |
| [independent-check-5.md](independent-check-5.md) | The check that is kept in `test/independent`, before and after the mends of 0.4.0 |
| [independent-check-6.md](independent-check-6.md) | The same with another seed, after the second round of mends |
| [independent-check-7.md](independent-check-7.md) | The same after the third round of mends, on a busy machine |
| [independent-check-8.md](independent-check-8.md) | The same after the last round of mends, on a quiet machine |
| [earlier-findings.md](earlier-findings.md) | The reproductions of bugs from before 0.3.0, run again: none is back |
| [cost-of-the-mends.md](cost-of-the-mends.md) | Those mends, timed against 0.3.0 on one machine |
| [baseline.md](baseline.md) | The commit that later versions are measured against |

## Bugs

One file for each bug that 0.4.0 mends: how it showed, its cause, the mend, its test and its cost. What is still open is in [the README](../README.md#known-issues).

| | |
|---|---|
| [accept-key-loss-while-witnesses-vote](bug-accept-key-loss-while-witnesses-vote.md) | `accept-key-loss` while the witnesses were only cut off |
| [backlog-of-news-not-stale](bug-backlog-of-news-not-stale.md) | A backlog of news did not read `stale` |
| [bad-job-fails-batch](bug-bad-job-fails-batch.md) | Good jobs got another job's error |
| [bad-sector-stops-a-spool](bug-bad-sector-stops-a-spool.md) | One bad sector stopped a whole spool |
| [bench-cancels-its-racers](bug-bench-cancels-its-racers.md) | The bench cancelled its own creates, and blamed the cluster |
| [blocked-log-fences](bug-blocked-log-fences.md) | A log line that could not be written fenced a worker, or a cell |
| [broken-connections](bug-broken-connections.md) | A broken connection looked whole, or was blamed on the program |
| [broken-websocket-ends-cleanly](bug-broken-websocket-ends-cleanly.md) | A WebSocket whose sandbox was lost ended cleanly |
| [burst-waits-for-networks](bug-burst-waits-for-networks.md) | A burst of starts waited for seconds, with idle cores |
| [caller-reaches-collectors-loopback](bug-caller-reaches-collectors-loopback.md) | A caller reached a collector's loopback |
| [cancelled-run-reruns-killed-job](bug-cancelled-run-reruns-killed-job.md) | A cancelled run ran its killed job again |
| [candidate-never-given-up](bug-candidate-never-given-up.md) | A worker never gave a candidate up |
| [overlay-listings-take-host-memory](bug-overlay-listings-take-host-memory.md) | A sandbox took the host's memory by listing directories |
| [deaf-scheduler-holds-creates](bug-deaf-scheduler-holds-creates.md) | A scheduler that is cut from all workers holds creates (open for plain callers) |
| [flood-queues-accepted-creates](bug-flood-queues-accepted-creates.md) | In a flood, accepted sandboxes waited for seconds |
| [retry-near-expiry](bug-retry-near-expiry.md) | A retry near its key's expiry ran the key again |
| [loser-wins-a-freed-key](bug-loser-wins-a-freed-key.md) | A losing candidate could win its key once that was freed |
| [exits-repeat-their-labels](bug-exits-repeat-their-labels.md) | Exits repeated their labels, and made statuses late |
| [hostile-witnesses](bug-hostile-witnesses.md) | A hostile witness could stall its cell, and can still lie |
| [cgroup-v2-tests-fail](bug-cgroup-v2-tests-fail.md) | `make test-cgroup-v2` failed |
| [cgroup-v2-worker-exits-or-has-no-limits](bug-cgroup-v2-worker-exits-or-has-no-limits.md) | Under cgroup v2 a worker exited, or silently had no limits |
| [cgroup-v2-worker-fails-every-sandbox](bug-cgroup-v2-worker-fails-every-sandbox.md) | Under cgroup v2 a worker joined, and failed every sandbox |
| [clone-of-a-running-machine](bug-clone-of-a-running-machine.md) | A clone of a running machine makes live sandboxes read `lost` (partly open) |
| [closed-client](bug-closed-client.md) | A closed client, or a cancelled start, left sandboxes running |
| [collector-uses-another-store](bug-collector-uses-another-store.md) | A collector used an empty or a different store |
| [dead-workers-sandbox-dies-slowly](bug-dead-workers-sandbox-dies-slowly.md) | A dead worker's sandbox took over 20 minutes to die |
| [containers-share-uids](bug-containers-share-uids.md) | Workers in two containers gave their sandboxes the same uids |
| [command-blamed-for-host](bug-command-blamed-for-host.md) | Commands and file calls were blamed for the host |
| [copy-of-a-workers-disk](bug-copy-of-a-workers-disk.md) | A copy of a worker's directory made live sandboxes read lost |
| [costly-death-test-fails-by-chance](bug-costly-death-test-fails-by-chance.md) | `TestAVerdictDoesNotWaitForACostlyDeath` failed by chance |
| [creates-that-need-the-store](bug-creates-that-need-the-store.md) | Some creates need the store (open) |
| [creates-time-out-as-links-turn-slow](bug-creates-time-out-as-links-turn-slow.md) | Creates timed out in the first seconds after links turned slow |
| [cursor-skips-after-rollback](bug-cursor-skips-after-rollback.md) | A cursor skipped results after a rollback that no receipt showed |
| [cut-output-succeeds](bug-cut-output-succeeds.md) | Output that was cut or unread passed for a success |
| [damaged-cached-image-runs](bug-damaged-cached-image-runs.md) | A damaged image ran from a worker's cache |
| [disk-that-fails-reads](bug-disk-that-fails-reads.md) | A disk that failed only its reads lost a spool's results |
| [drain-leaves-refused-results](bug-drain-leaves-refused-results.md) | A drain exited with code 0 while its disk had the only copy of results |
| [drain-never-ends-on-slow-link](bug-drain-never-ends-on-slow-link.md) | A drain never ended on a slow link |
| [command-line-leaves-programs](bug-command-line-leaves-programs.md) | The command line left programs running that nobody could find |
| [command-line-small-faults](bug-command-line-small-faults.md) | `results` called a lost sandbox not found, `exec -t` hung on piped input, and `version` hid a failed write |
| [interrupt-as-a-start-returns](bug-interrupt-as-a-start-returns.md) | Ctrl-C just as a blocking `spawn` or `start` returned left it running |
| [held-try](bug-held-try.md) | A dead trainer's later try arrived late, and ran beside the resumed job |
| [e2b-call-held-before-worker](bug-e2b-call-held-before-worker.md) | E2B's calls were held up between scheduler and worker, and landed late or read as timeouts |
| [stopped-scheduler-is-scored](bug-stopped-scheduler-is-scored.md) | A scheduler's restart was scored against programs (open for a scheduler that dies) |
| [textual-import-failed-once](bug-textual-import-failed-once.md) | The Python tests once could not import `textual.events` (not reproduced) |
| [e2b-late-write](bug-e2b-late-write.md) | A write of E2B's SDK that was held up undid a later one (partly open) |
| [e2b-silent-cut](bug-e2b-silent-cut.md) | Through E2B's SDK, a silent cut read as a timeout, and a stale list as whole (partly open) |
| [e2b-timeouts](bug-e2b-timeouts.md) | E2B's SDK took the platform's faults for timeouts |
| [go-client-gives-up-on-failing-object](bug-go-client-gives-up-on-failing-object.md) | The Go client gave a feed up while the store failed one object |
| [elections-outlast-a-lease](bug-elections-outlast-a-lease.md) | An election on slow disks or links outlasted a lease |
| [empty-ledger-founds-a-cell](bug-empty-ledger-founds-a-cell.md) | Empty ledger directories founded an empty cell |
| [empty-replica-passes-on-foreign-tenures](bug-empty-replica-passes-on-foreign-tenures.md) | A replica on an empty disk passed on another founding's tenures |
| [exec-batch-hangs](bug-exec-batch-hangs.md) | One local exception hung every exec of its batch |
| [expired-key-gives-a-dead-id](bug-expired-key-gives-a-dead-id.md) | Around its expiry, a key gave an ID that never ran |
| [expiry-of-many-runs-stalls-ledger](bug-expiry-of-many-runs-stalls-ledger.md) | The expiry of many runs stalled the ledger |
| [failed-trim-damages-a-log](bug-failed-trim-damages-a-log.md) | One failed trim made a sound log read as damaged |
| [failing-disk-blames-program](bug-failing-disk-blames-program.md) | A disk that failed a read, or stalled, was blamed on the program |
| [direct-write-blames-program](bug-direct-write-blames-program.md) | A full disk failed a direct write, and the program was blamed |
| [bad-disk-of-a-root](bug-bad-disk-of-a-root.md) | A failed read of a root is blamed on the program (open) |
| [stalled-disk-blames-caller](bug-stalled-disk-blames-caller.md) | A stalled disk was blamed on a file call, or on a start |
| [memory-beyond-high-mark](bug-memory-beyond-high-mark.md) | A worker promised memory beyond its cgroup's `memory.high` |
| [witness-cannot-read-ledger](bug-witness-cannot-read-ledger.md) | A witness could not read a long list of keys, or a silent scan |
| [failing-index-copy](bug-failing-index-copy.md) | One failing copy of an index hid the other |
| [failing-object-stops-its-feed](bug-failing-object-stops-its-feed.md) | An object that failed, or was slow, stopped its feed for good |
| [falling-numbers-stop-ledger](bug-falling-numbers-stop-ledger.md) | Falling sequence numbers stopped the ledger |
| [first-cursor-skips-expired-results](bug-first-cursor-skips-expired-results.md) | A first cursor skipped a cell's expired results |
| [foreign-ledger-disk-overwrites-a-cell](bug-foreign-ledger-disk-overwrites-a-cell.md) | One foreign ledger disk overwrote a cell's history |
| [full-disk-and-restart-stop-a-ledger](bug-full-disk-and-restart-stop-a-ledger.md) | A full disk and a restart stopped a ledger |
| [full-disk-spoils-output](bug-full-disk-spoils-output.md) | A full disk spoiled files under exit 0, and then spoiled later sandboxes |
| [full-publish-drops-a-sandbox](bug-full-publish-drops-a-sandbox.md) | A full publish left out a sandbox that its mark had passed |
| [given-up-create-starts](bug-given-up-create-starts.md) | A create that was given up on started later, or ran on with no owner |
| [held-publish-reads-running](bug-held-publish-reads-running.md) | A publish that was held up across a restart read `running` (S13) |
| [host-failure-reads-failed-to-start](bug-host-failure-reads-failed-to-start.md) | A failure of the host at a start read `failed_to_start` |
| [host-out-of-memory-blames-program](bug-host-out-of-memory-blames-program.md) | The host's want of memory was the program's |
| [host-without-pids-blames-program](bug-host-without-pids-blames-program.md) | A program failed for its host's want of processes |
| [image-changes-under-a-sandbox](bug-image-changes-under-a-sandbox.md) | A sandbox that was running read damage to its image |
| [image-watches-neighbours](bug-image-watches-neighbours.md) | A sandbox with an image and a root watched its neighbours |
| [inode-numbers-are-too-large](bug-inode-numbers-are-too-large.md) | Inode numbers were too large for JavaScript, and in a writable root still are |
| [join-with-a-witness-boot](bug-join-with-a-witness-boot.md) | A join with a witness's boot erased a cell's keys |
| [joins-stop-schedulers](bug-joins-stop-schedulers.md) | One worker's joins stopped every scheduler |
| [key-expiry-starts-again](bug-key-expiry-starts-again.md) | A key's expiry started again |
| [kill-from-the-host-reads-137](bug-kill-from-the-host-reads-137.md) | A kill by a program of the host read as the program's own |
| [kill-run-after-a-repair](bug-kill-run-after-a-repair.md) | `KillRun` returned early after a repair |
| [killed-sandbox-runs-later](bug-killed-sandbox-runs-later.md) | A program began seconds after its kill was answered |
| [labels-outgrow-ledger](bug-labels-outgrow-ledger.md) | Labels took a replica past its documented memory |
| [large-directory-never-converts](bug-large-directory-never-converts.md) | An image with one large directory got 429 for ever |
| [large-look-up-refused](bug-large-look-up-refused.md) | With credentials, a large look-up was refused |
| [last-bytes](bug-last-bytes.md) | A connection lost its last bytes |
| [last-life-decides-keys](bug-last-life-decides-keys.md) | The last life's witnesses went on deciding keys |
| [late-calls](bug-late-calls.md) | A call that was given up on landed after a later one |
| [late-consent-approves-next-loss](bug-late-consent-approves-next-loss.md) | A late consent approved the next loss |
| [late-host-refuses-on-slow-links](bug-late-host-refuses-on-slow-links.md) | On slow links, a host that was briefly late caused refusals |
| [leaders-retention-rules-the-cell](bug-leaders-retention-rules-the-cell.md) | One replica's retention flag ruled the cell once it led |
| [lean-worker-takes-networks](bug-lean-worker-takes-networks.md) | Lean workers accepted creates that need a network |
| [ledger-rolls-back-silently](bug-ledger-rolls-back-silently.md) | A ledger that was rolled back went on in the same life |
| [hung-disk-keeps-lists-stale](bug-hung-disk-keeps-lists-stale.md) | One hung disk kept every list stale |
| [list-hides-that-it-is-behind](bug-list-hides-that-it-is-behind.md) | `List` did not say that it might be missing sandboxes |
| [list-of-runs-stops-ledger](bug-list-of-runs-stops-ledger.md) | A long list of runs stopped the ledger |
| [list-says-running-after-fence](bug-list-says-running-after-fence.md) | `List` said `running` long after the fence |
| [locked-pages-starve-neighbour](bug-locked-pages-starve-neighbour.md) | A sandbox made its neighbour read `out_of_memory`, with `mlock` |
| [locked-terminal-reads-as-bad-disk](bug-locked-terminal-reads-as-bad-disk.md) | A program got itself lost with a link to a locked terminal |
| [lost-is-late-after-restart](bug-lost-is-late-after-restart.md) | A restart of the ledger made `lost` late |
| [lost-reads-as-ended](bug-lost-reads-as-ended.md) | A lost sandbox was scored |
| [missing-ledger-and-store-read-as-empty](bug-missing-ledger-and-store-read-as-empty.md) | A cell whose ledger and store were both missing read as empty |
| [mixed-shapes-refused](bug-mixed-shapes-refused.md) | A mixed fleet refused creates with a third of its CPUs free |
| [model-escapes-score](bug-model-escapes-score.md) | A model could fail its own sample, and so escape its score |
| [mute-replica-says-ready](bug-mute-replica-says-ready.md) | A replica that nobody heard said that it was ready |
| [neighbour-holds-a-lock](bug-neighbour-holds-a-lock.md) | A neighbour's lock on a file of the root times a program out (open) |
| [new-life-forgets-keys](bug-new-life-forgets-keys.md) | A new life threw the witnesses' keys away |
| [losses-wait-for-the-whole-store](bug-losses-wait-for-the-whole-store.md) | After a repair, losses and lists waited for the whole store |
| [new-life-leaves-lost-ids-out](bug-new-life-leaves-lost-ids-out.md) | Lost IDs reached no feed after a repair |
| [new-life-refuses-spooled-results](bug-new-life-refuses-spooled-results.md) | A new life refused the results in workers' spools |
| [new-life-strands-stored-results](bug-new-life-strands-stored-results.md) | A new life stranded stored results, and then deleted them |
| [new-life-turns-exited-into-lost](bug-new-life-turns-exited-into-lost.md) | A new life turned `exited` into `lost` |
| [no-quorum-delays-lost](bug-no-quorum-delays-lost.md) | Without a quorum, nothing reads `lost` (open) |
| [old-backup-calls-expired-lost](bug-old-backup-calls-expired-lost.md) | After a repair from a very old disk, sandboxes that had expired are called lost (open) |
| [old-copy-of-store](bug-old-copy-of-store.md) | An old copy of a store, or a balancer, made results read `result_lost` |
| [two-lives-from-one-disk](bug-two-lives-from-one-disk.md) | The disks of one repair came back after another, and nothing showed it (partly open) |
| [checker-forgets-a-new-lifes-fence](bug-checker-forgets-a-new-lifes-fence.md) | The checker blamed a new life for an exit that raced its fence |
| [old-disk-lists-deleted-segments](bug-old-disk-lists-deleted-segments.md) | After a repair from an old disk, a feed waited for segments that had expired (partly open) |
| [old-disk-shortens-retention](bug-old-disk-shortens-retention.md) | A repair from an old disk brought a shorter retention back |
| [old-ledger-acts-before-it-is-found-out](bug-old-ledger-acts-before-it-is-found-out.md) | Old ledger disks did harm before the rollback was found |
| [old-witness-disks-forget-published-keys](bug-old-witness-disks-forget-published-keys.md) | Old witness disks forgot published keys |
| [old-witness-disks-forget-unpublished-keys](bug-old-witness-disks-forget-unpublished-keys.md) | Old witness disks forgot keys that were never published |
| [slow-ledger-disks-refuse-lists](bug-slow-ledger-disks-refuse-lists.md) | Slow ledger disks made `List` give 503 |
| [client-attempt-races-on-its-timeout](bug-client-attempt-races-on-its-timeout.md) | An attempt of the Go client raced with the next for its timeout |
| [slow-store-starves-notes](bug-slow-store-starves-notes.md) | On a slow store, some workers' keys never expired |
| [status-refused-before-a-verdict](bug-status-refused-before-a-verdict.md) | A sound ledger refuses a status just before its verdict (open) |
| [restarted-witnesses-wait-for-other-cell](bug-restarted-witnesses-wait-for-other-cell.md) | Restarted witnesses wait for another cell's ledger (open) |
| [one-ledger-down-and-one-reboots](bug-one-ledger-down-and-one-reboots.md) | With one ledger node down, a reboot of another stops the cell. No safe mend exists |
| [one-ledger-down-and-one-restarts](bug-one-ledger-down-and-one-restarts.md) | With one ledger node down, a restart of another lost the cell's sandboxes |
| [old-id-reads-lost](bug-old-id-reads-lost.md) | After a rebuild, an ID that had expired long ago read `lost` |
| [one-repair-begins-two-lives](bug-one-repair-begins-two-lives.md) | One founding or repair began two lives |
| [outage-gives-new-scheduler-old-image](bug-outage-gives-new-scheduler-old-image.md) | In a registry's outage, a scheduler that had just started got an older image |
| [outage-of-one-object](bug-outage-of-one-object.md) | An outage of one object read as `result_lost` |
| [hung-file-blocks-its-feed](bug-hung-file-blocks-its-feed.md) | A file whose reads hung blocked its feeds |
| [rare-reader-never-hears-of-damage](bug-rare-reader-never-hears-of-damage.md) | A reader that came seldom never heard of damage |
| [unstorable-result-holds-up-full-spool](bug-unstorable-result-holds-up-full-spool.md) | A result that could not be stored held up a full spool |
| [paused-scheduler-runs-keys-again](bug-paused-scheduler-runs-keys-again.md) | A scheduler woke from a pause, and ran keys again |
| [paused-worker-holds-up-network](bug-paused-worker-holds-up-network.md) | A paused worker made a program fail for want of its network |
| [platform-delay-reads-timeout](bug-platform-delay-reads-timeout.md) | The platform's delays read as timeouts |
| [pull-takes-an-earlier-pulls-answer](bug-pull-takes-an-earlier-pulls-answer.md) | A pull gave the image from before a push |
| [pulled-digest-needs-registry](bug-pulled-digest-needs-registry.md) | The digest that a pull had printed needed the registry |
| [refused-password-keeps-its-images](bug-refused-password-keeps-its-images.md) | A password that had been refused kept its images |
| [registry-outage-forgets-image](bug-registry-outage-forgets-image.md) | A registry's outage gave a final 400, and deleted an image's record |
| [relay-asked-twice-on-slow-links](bug-relay-asked-twice-on-slow-links.md) | On slow links, a key that needed the ledger was asked about twice |
| [removed-token-still-works](bug-removed-token-still-works.md) | A token that was removed still worked |
| [renewal-waits-behind-cancellations](bug-renewal-waits-behind-cancellations.md) | On a slow link, a renewal's answer waited behind cancelled runs |
| [renewal-waits-behind-changes](bug-renewal-waits-behind-changes.md) | On a slow link, a renewal waited behind its own changes |
| [reopened-run-needs-store](bug-reopened-run-needs-store.md) | A trainer that restarted could not create while the store was down |
| [repair-changes-statuses](bug-repair-changes-statuses.md) | A repair changed statuses that had been read |
| [repair-fills-ledger](bug-repair-fills-ledger.md) | Indexing a large store again filled the ledger's memory |
| [replica-trims-its-checkpoint-record](bug-replica-trims-its-checkpoint-record.md) | A replica trimmed the record of its checkpoint |
| [result-after-seven-days](bug-result-after-seven-days.md) | A result that comes after 7 days is not stored (open) |
| [resume-misses-a-try](bug-resume-misses-a-try.md) | A trainer that resumed missed a job's later try, or believed a false `result_lost` |
| [resume-runs-job-twice](bug-resume-runs-job-twice.md) | A resume ran a job twice |
| [resume-with-new-token](bug-resume-with-new-token.md) | A trainer that resumed with another token ran finished jobs again |
| [resumed-ledger-machine-forgets](bug-resumed-ledger-machine-forgets.md) | A ledger machine that was resumed from a snapshot forgot what it had confirmed |
| [reused-key-gets-expired-id](bug-reused-key-gets-expired-id.md) | A reused key got its expired ID |
| [rollback-that-nothing-shows](bug-rollback-that-nothing-shows.md) | A rollback that nothing shows forgets sandboxes (open) |
| [rootless-worker-loses-last-output](bug-rootless-worker-loses-last-output.md) | Without root, a command's last output was dropped |
| [run-code-overload](bug-run-code-overload.md) | `/run_code` gave 503 |
| [run-code-runs-twice](bug-run-code-runs-twice.md) | `/run_code` ran a program twice |
| [run-numbers-wrap](bug-run-numbers-wrap.md) | Run numbers wrapped onto a run that existed |
| [salvaged-results-lost-at-next-restart](bug-salvaged-results-lost-at-next-restart.md) | Intact results after a damaged one were lost at the second restart |
| [scheduler-runs-out-of-connections](bug-scheduler-runs-out-of-connections.md) | Sandboxes, or a flood of handshakes, used up a scheduler's connections (partly open) |
| [sdk-takes-forged-result](bug-sdk-takes-forged-result.md) | The SDK took a forged result |
| [sdk-takes-forged-tag](bug-sdk-takes-forged-tag.md) | A worker that knew a job's request could forge its result |
| [same-uid-elsewhere-fails-forks](bug-same-uid-elsewhere-fails-forks.md) | Other processes with a sandbox's uid fail its forks (mended between workers) |
| [slow-disk-reads-timeout](bug-slow-disk-reads-timeout.md) | A slow disk read as a program's timeout |
| [starts-wait-behind-their-keys](bug-starts-wait-behind-their-keys.md) | On a slow link, a burst of starts read `accepted` for seconds (its exits are still late) |
| [signal-stops-a-worker-from-opening](bug-signal-stops-a-worker-from-opening.md) | A signal stopped a worker from opening its runtime |
| [failed-bpf-call-closes-a-file](bug-failed-bpf-call-closes-a-file.md) | A failed `bpf` call closed another file |
| [tiny-disk-refuses-creates](bug-tiny-disk-refuses-creates.md) | A quota that no disk could hold was refused for ever, as if for a moment (a program can still fill a tiny disk) |
| [workers-share-one-disk](bug-workers-share-one-disk.md) | Workers that shared a disk each promised all of it (mended within a cluster and a container) |
| [workers-share-cgroups](bug-workers-share-cgroups.md) | Two workers took the same cgroups, and one killed the other's programs |
| [shared-quota-end-queues-starts](bug-shared-quota-end-queues-starts.md) | Starts waited while a shared CPU quota ended |
| [slow-clock-reads-running](bug-slow-clock-reads-running.md) | A replica whose clock had fallen behind said `running` late |
| [slow-disks-depose-a-working-leader](bug-slow-disks-depose-a-working-leader.md) | Slow disks deposed a leader that was committing |
| [slow-host-drops-last-output](bug-slow-host-drops-last-output.md) | A slow host dropped a command's last output |
| [slow-peer-loses-last-bytes](bug-slow-peer-loses-last-bytes.md) | A peer that paused, or whose worker drained, lost a connection's last bytes |
| [slow-registry-blocks-other-images](bug-slow-registry-blocks-other-images.md) | One slow registry blocked every other image |
| [slow-registry-gives-old-image](bug-slow-registry-gives-old-image.md) | A slow registry made a tag give the image from before a push |
| [small-images-kill-collector](bug-small-images-kill-collector.md) | Four small images killed a collector |
| [small-sandbox-loses-output](bug-small-sandbox-loses-output.md) | A small sandbox's output was lost with a scheduler |
| [socket-options-take-host-memory](bug-socket-options-take-host-memory.md) | A sandbox took the host's memory with socket options |
| [spliced-pages-starve-neighbour](bug-spliced-pages-starve-neighbour.md) | A sandbox made its neighbour read `out_of_memory`, with `splice` |
| [stale-view-gives-final-refusal](bug-stale-view-gives-final-refusal.md) | A scheduler with a stale view gave a final 400 |
| [stalled-kernel](bug-stalled-kernel.md) | On a stalled kernel a restarted worker exited, and an accepted sandbox waited |
| [silent-witness-delays-a-restart](bug-silent-witness-delays-a-restart.md) | After a power loss, one silent witness kept its cell from taking keys for over 10 s |
| [status-keeps-result-lost](bug-status-keeps-result-lost.md) | A status kept `result_lost` after a repair |
| [stdin-dropped](bug-stdin-dropped.md) | Input was dropped or doubled |
| [stopped-scheduler-kills-commands](bug-stopped-scheduler-kills-commands.md) | A scheduler that was stopped killed the commands that had no key |
| [stuck-cell-stalls-others](bug-stuck-cell-stalls-others.md) | One cell that could not decide keys stalled the others |
| [tag-moves-backwards](bug-tag-moves-backwards.md) | A second collector moved a tag backwards |
| [tar-fails-in-an-overlay](bug-tar-fails-in-an-overlay.md) | `tar -x` failed at random in an image or a writable root |
| [transfers-have-fixed-times](bug-transfers-have-fixed-times.md) | Large results, narrow links and slow stores kept results from ever arriving |
| [two-collectors-convert-one-image](bug-two-collectors-convert-one-image.md) | Two collectors converted one image, and a test failed by chance |
| [two-processes-as-one-replica](bug-two-processes-as-one-replica.md) | Two processes counted as one replica |
| [two-spellings-give-two-images](bug-two-spellings-give-two-images.md) | Two spellings of one name gave two images |
| [uncharged-memory](bug-uncharged-memory.md) | A sandbox took the host's memory through sockets and file locks |
| [uncharged-packets-and-access-lists](bug-uncharged-packets-and-access-lists.md) | A sandbox took the host's memory through TCP, UDP and access lists |
| [shared-pages-count-many-times](bug-shared-pages-count-many-times.md) | One file in many sockets reads `out_of_memory` |
| [uncounted-result-is-acknowledged](bug-uncounted-result-is-acknowledged.md) | The ledger acknowledged a result that it had never counted |
| [unwritten-tag-gives-old-image](bug-unwritten-tag-gives-old-image.md) | A pull succeeded though its record was not written |
| [valid-images-fail-to-start](bug-valid-images-fail-to-start.md) | Images that Docker runs read `failed_to_start` |
| [waiting-calls-crowd-out-renewals](bug-waiting-calls-crowd-out-renewals.md) | Calls that waited took the renewals' memory |
| [window-on-slow-links](bug-window-on-slow-links.md) | On slow links, the window refused creates |
| [witnesses-never-catch-up](bug-witnesses-never-catch-up.md) | Witnesses never caught up on slow links, or with a large map |
| [witnesses-that-cannot-write](bug-witnesses-that-cannot-write.md) | Witnesses that could not write kept their seats |
| [woken-witness-splits-the-vote](bug-woken-witness-splits-the-vote.md) | A witness that woke from a pause split the vote |
| [worker-adds-false-lost-ids](bug-worker-adds-false-lost-ids.md) | A hostile worker reported others' sandboxes that never existed |
| [worker-adopts-others-results](bug-worker-adopts-others-results.md) | A worker moved another's results into a run of its choice |
| [worker-at-dead-workers-address](bug-worker-at-dead-workers-address.md) | A hostile worker answered for a dead one |
| [worker-hides-others-results](bug-worker-hides-others-results.md) | A worker hid other workers' results |
| [worker-is-slow-to-stop](bug-worker-is-slow-to-stop.md) | A worker on a crowded host is slow to join and to stop |
| [worker-joins-another-cluster](bug-worker-joins-another-cluster.md) | A few seconds in the wrong cluster erased a witness's keys |
| [worker-keeps-kill-run-waiting](bug-worker-keeps-kill-run-waiting.md) | A hostile worker kept `KillRun` waiting |
| [worker-outgrows-its-bounds](bug-worker-outgrows-its-bounds.md) | Four things that a hostile worker could do without bound |
| [worker-promises-what-it-lacks](bug-worker-promises-what-it-lacks.md) | A worker promised disk, memory, processes and descriptors that it had not got |
| [worker-says-ended-of-lost-sandbox](bug-worker-says-ended-of-lost-sandbox.md) | A worker said "ended" of a sandbox that it had lost |
| [worker-short-of-descriptors](bug-worker-short-of-descriptors.md) | A worker that was short of descriptors panicked, or broke its programs |
| [worker-shortens-new-lifes-wait](bug-worker-shortens-new-lifes-wait.md) | A hostile worker shortened a new life's wait for the last witnesses |
| [worker-takes-earlier-incarnation](bug-worker-takes-earlier-incarnation.md) | After a repair, a hostile worker could take another's incarnation |
| [procedures-test-empties-too-soon](bug-procedures-test-empties-too-soon.md) | The test of the procedures failed by chance, and CI refused a session |
| [worker-takes-every-turn](bug-worker-takes-every-turn.md) | One worker's certificate took every turn, and shipped past its share |
| [worker-waits-for-anothers-sandboxes](bug-worker-waits-for-anothers-sandboxes.md) | A worker waited 10 s for another worker's sandboxes |
| [workers-cut-from-witnesses](bug-workers-cut-from-witnesses.md) | Workers that were cut from the witnesses stalled creates |
| [working-dir-in-dev](bug-working-dir-in-dev.md) | A working directory in `/dev`, or a user with a high number, read `failed_to_start` |
| [odd-users-and-mnt](bug-odd-users-and-mnt.md) | An odd `/etc/passwd` read `failed_to_start`, and a link at `/mnt` was emptied |
| [write-cut-by-a-loss-reads-conflict](bug-write-cut-by-a-loss-reads-conflict.md) | A write to stdin that a loss cut short got 409 |
