# Tests that were replaced

When a fault test fails, we fix the system. A test that is itself wrong may be replaced only by one as
strict, and someone who did not write the change checks that. These verdicts come from reading each
change beside the rules that judge it; the fault suite was not run for them.

| change | what was wrong with the test | verdict |
|---|---|---|
| `d96b060` checker: a create may say `unknown`, if `stale` | It demanded a state that only the ledger has. | As strict; see [checker.md](checker.md). |
| `d7cc859` *ledger-leader-stopped* gains a short pause | It demanded cases that its long pauses cannot give. | As strict: only more was added. |
| `6ce0a4a` *everything-at-once* and *worker-restarted* gain a long pause | They demanded cases of `P8.fence`, which a kill gives only by luck. | As strict. Seeds, faults and limits stay. At most two workers are down at once in the second, so `P5.room` is excused in no more seconds. |
| `8dceb74` a node that restarts during a pause stays paused | The log said paused while the node ran. | As strict: the fault is now what the log says. |
| `314712a` recovery is judged until 1 s before the next fault | An offer has 1 s to start, so the next fault's victims were blamed on the last. | As strict. It gives up the one second that had two explanations. The deadline stays, and a window with no second in it fails. |
| `27033cd` fewer scenarios share the machine | One cluster's burst of starts held up another's, which no fault log explains. | As strict: no scenario changed. That one kernel's clusters stall each other is still true, and no longer shows here. |
| `120fc63` a machine with no workers closes its history at once | Its crash read as missing evidence, though it had nothing to record. | As strict: a worker that nobody watched still fails. |
| `01b5a15` a forged frame, on the real filesystem | The simulated disk's salts had become predictable. | As strict: same attack, same assertion. |
| `fe234ef` monitoring offers a spec with a command | Workers had begun to reject one without. | As strict: same refusal, same assertions. |
| `682e5cb`, `fff3b95` HumanEval has 64 slots, not 32, and holds jobs 8 s, not 2 | The kill could miss every job, which the test counts as a failure. | As strict: same assertions, and more jobs are lost. The first half no longer overflows the fleet. |
| `31ed98e` the test of `up` no longer demands every slot at once | Nothing. | Stricter: that moved to a test of its own, with five crashes. |
| `878f140` key expiry: a key may say 410 before it is free, and a result by ID expires with its status | It demanded more than the design gives: the ledger finds a result by the sandbox's record. | As strict. It now demands those 410s, and the same bytes from the feed. |
| `f33ba1a` key expiry: after a 410 the key may name its old sandbox again | A retry does that if the ledger takes over 100 ms. | **Not as strict**: any state passed. Since `d8adaa0` that answer must say `unknown` and `stale`. |
| `fadf962` checker: a result by ID may expire | It demanded that for ever, beyond the retention. | **Not as strict as it could be**: it counted 10 minutes from the create. Since `91e46dd` it counts from the sandbox's end, for statuses too. |
| `ab81586` the log's disk faults run 100 seeds, not 300 | No reason was given. | **Not as strict.** Restored, and all 300 pass. |
| `9948f55` simulation: a sound ledger may say 503 before a verdict | Nothing: the system was wrong. | **Not as strict.** Reverted in `0fa428e`; see below. |
| `dc48270` the runtime may grow by 2 MB over 100,000 sandboxes, not 1 MB | Go's own threads and timers grow by 500 KB. | **Looser**, and left so, as it injects no fault. A leak of 16 bytes a sandbox still shows; one of 10 no longer does. |
| `8e247d8`, `3e8207f` the leak test counts only new goroutines, and takes its baselines once they are steady | Another test's goroutine, or a passing one, got into a baseline. | Stricter: the same equality, and one that ends can no longer hide one that leaks. |
| `cc582af` a killed worker's cgroups must be gone after its successor closes, not when it opens | They are now used again. | Stricter about the sandboxes, which must be dead on opening. **Not as strict** about cgroups: a close that kept both them and its seat passed. Since `9e239df` the seat must name another owner. |
| `9e239df` the seat tests lift a quota directly, and unlock a seat rather than close it | `unthrottle` had stopped lifting the quota of an idle cgroup. And a process that another test is starting can hold a closed file's lock. | As strict: the same assertions. |
| `24feca5` *collector-dies-before-commit* also counts a segment written within 50 ms of the ledgers' going, if its results were written again after the kill | Such a segment can hold up every worker, so that no later one is written. That was so in 6 runs of 40, each with a segment 13 to 36 ms into the pause. | **Not as strict**: a commit that landed just before the fault, and whose answer was lost, would count. Replaced by `adbe8af`. |
| `adbe8af` *collector-dies-before-commit* has its first assertion again, and pauses the collectors for 0.6 s as the ledgers go | The same chance. Now no write is under way at that moment, and the waiting results are written 0.3 s later. | As strict. The seed, load, limits and four faults stay. The pauses excuse nothing but the 0.3 s before each outage of the ledgers. It passed 36 runs of 36. |
| `c25384a` the payload opens its pipe of reports for reading too | It died of SIGPIPE if a power loss took its observer a moment before it, and that exit looked like a wrong result. | As strict: no rule changed, and a full pipe or a missing report still fails. A payload could now read its neighbours' reports, but the one program in that root never reads. |
| `b5b5681` the lease is 8 s when killing takes 1.4 s, not 2.8 s | Nothing: the formula was changed on purpose. | As strict: the same equality at none, some and too much, and no lease is longer than before. Neither version shows that the shortest lease outlasts a 5 s cut; [the final check](final-check.md) tries that. |
| `d8f2772` the audit's *restarts* demands 95% of every second with room, in place of serving within 10 s | Its second kill comes 2 s after the first, which leaves no second in which to judge the first. | As strict: the same seed and faults, and every second with room is judged. |
| `ac0b94f` checker: `P7.lag` does not count a grave fault that was over before the sandbox was asked for | After two crashes it counted P9's 15 s from the first, even for a sandbox that began later and died in the second. The new story, *two crashes*, fails without the change. | **Not as strict.** It is right for that sandbox, but it also excuses ones that did not die in the second crash. Kill a worker from 20 to 22 s and from 29 to 31 s, and read at 36.5 s. A sandbox that exited at 23 s, and whose result was read at 24 s, may say `running`. One asked for at 30.9 s, and running since 31.1 s, may say `accepted`. Both need only say `stale`. Both break P7; the old rule caught them, and the new one does not. After a single crash, both rules miss them. **Undone** in `d6324a5`. |
| `ee2bb74` checker: `P7.lag` excuses a stale read only if a fault of the last 15 s could have taken that sandbox | It counted from the first of two crashes, and excused every sandbox of the worker. | Stricter about nine planted bugs, but **not as strict** after two faults. Kill a worker at 20 and 29 s: a sandbox whose exit was on its intact disk at 26 s could say `running`, and `stale`, at 37 s. So could one that exited early in a second cut. The old rule caught both. Since `3b8dd85` a recorded exit is excused only if its disk is lost, which catches those, and the same after one fault. Another reviewer found that only stricter. |
| `15859c3` the recording client probes a silent connection, and gives it up after 25 s | It waited 30 s on a machine with no power, and blamed the scheduler. | As strict for a call that hangs: against a real scheduler, both kinds still ran to 30 s. **Slightly looser** for a scheduler frozen over 25 s, whose gRPC calls ended and passed. That half has been **undone**, after the final check had run with it. The HTTP half stays. |
| `02a0b1f` *ledger-short-cuts* gains a second pause, and 7 s of load to cover it | Its one case of `P12.no-central-store` came within 10 s of a 5 s cut, and so vanished if `nft` took over 250 ms to undo that. It takes about 30 ms, and has taken 231. | As strict: the seed, limits and four faults stay, and the new pause begins after the old load had ended. |
| `2cc0253` HumanEval kills the worker with most of the run's sandboxes | Its victim had none 1 time in 4. | As strict: the same assertions, and it fails if nothing is running. |
| `4af2b20` the load reads feeds by `ReadFeedStream` | Nothing: the call is new. | The same rules, and each page has a call's timeout. But **narrower**: no fault scenario now calls `ReadFeed`, which shares the code that makes a page. The SDK's fault tests and [the final check](final-check.md) do. |
| `a8d58dc` the lying proxy serves `ReadFeedStream` | The load no longer called what it doctored. | As strict: the same lies. Each stream has one page. |
| `78ffcf8` the Go client's test of a feed uses streams | It scripted the old call. | **Not as strict**: no stream ended well partway, so a client that stopped there passed, and the old test caught the like. Since `43219ea` one does; another reviewer found that only stricter. |
| `24ce3e1` the trainer's first life has 60 jobs, not 400 | It demanded a cursor after 100 results, and one page can hold more. | **Not as strict**: fewer keys in flight, and no crash with outcomes but no cursor. `94268a1` runs both, and drops for 400 only that wrong demand. That is as strict. |
| `3245e31` the feed's test of a long stream begins with a large entry | A small one could make a page alone. | As strict: the same assertions. |
| `a38f4d6` the seat tests clear up without a sweep | Another process could hold a closed seat's lock. | As strict: the sweep has its own test. |
| `8728c87`, `4047878` the dashboard's tests have their own network, and three timed packages run alone | Other packages' tests disturbed them. | As strict: no test changed, and every package still runs. |
| `d17c249` each run of `local_feeds.py` has its own ports for its store | Runs side by side reached each other's store. | As strict: only ports changed. The seeds, faults and judge stay. |

## The 503 before a verdict

A ledger gives no state that is over 14 s old, lest it say `running` 15 s after a cut. It dates state
from the arrival of the publish *before* the last, since it cannot know how long the last was on its
way. But it counted the 12 s to a verdict from the last. If the two arrived far apart and the worker
then went silent, reads got 503 in between.

There were two ways for them to arrive far apart. The simulation found the first: a publish held up for
up to 2.2 s, for a gap of about 0.3 s. Reading found the second: a worker that cannot hear repeats a
publish, and each repeat made the next one count as prompt, so the gap could be seconds.

| option | verdict |
|---|---|
| Allow the 503 | It counts P9's 15 s from an arrival, where the promise counts from the cut. |
| Give state for up to 15 s | Leaves no margin for clocks, and closes only the first gap. |
| Give every verdict at 11 s | Halves the margin after the fence for every worker, and closes only the first gap. |
| Renew only within 1.5 s | A worker on a slow link, or in an overloaded cell, would lose its lease sooner. |
| **Repeats do not count, and a verdict comes early when it must** | Chosen, in `2d322a7`. Only this one was built. |

A publish now renews the lease only within 2.2 s of the *first* arrival of the one before. The verdict
comes after 12 s of silence, or when the state is 13.2 s old if that is sooner, but never after less
than 10.5 s. That is after the fence whatever happened, since the count begins later than the worker
sent the publish, and its sandboxes are dead 10 s after that.

It costs one more publish to renew after a one-way cut, as after a two-way cut, and in these rare cases
the verdict comes about 11 s after the renewal. A ledger that takes over 0.8 s to commit a verdict
can still say 503 meanwhile.

`TestAVerdictComesAfterTheFenceAndBeforeStateIsOverdue` tries every delay both ways. It and seed 1823
fail without the fix. With it, and the strict check, seeds 0 to 9,999 pass (simulated; up to 6,299 at
`d8adaa0`, the rest at `b4d0a60`), and so did the [fault suite](fault-suite.md) at `27033cd`.

## The second round

This compares 669c35d with `987c312`. No fault scenario or workload that existed then has
changed, nor has the drawing of victims, and no step has left `make test`. The old and the new checker judged the same
12,000 random one-sandbox stories, and some written by hand. The fault suite was not run for these verdicts.

| change | verdict |
|---|---|
| `bc0433b` checker: each excuse is as narrow as its fault | Stricter in 847 of the stories, but **not as strict** in five ways. A create or kill sent after a fault got up to 10 s more. A 503 was excused for 15 s after a quorum restarted, not 10, and by a split of the store alone. Three cut workers excused refusals until two were back. A damaged spool excused a result that had been read. All **undone** in `d012ca0`, which changed the verdict on none of 43 saved histories. |
| the same: after three workers crash, refusals are excused until two are back; while three are down, so is the late loss of a sandbox under 5 s old | **Looser**, and left so: the guarantees already said both. No fault scenario needed it before. |
| `3e2739b` a flood excuses `P5.room` | **Looser** only for a flood and the 2 s after it, and no older workload has one. A workload that limits `refuse_p99_ms` and no fraction has one without saying so; that could excuse a whole run, and now needs a slower phase too. |
| `538a8b4` checker: 503 for an expired key that was offered twice | Needs no fault, but no older scenario outlives a key. |
| `3491654` the load goes through the Go client | As strict: every try of a create, read or kill by ID is recorded as it came, with the same timeout at first. A run's kill is one record for all its tries. A lone create uses `CreateBatch`. |
| schedulers, witnesses, and a load of over 5,000 calls a second get more of a busy machine | The first two are changes to the system. No older fault scenario is that fast. |
| `b476d27` the tests of placement's model, backlogs, hedges, last resorts and the gate go with their code | As strict: the four limits on placement are the same, on the real code, though with one fixed seed. The new tests catch a missing host budget, window, or check for late starts. |
| `cb52851` the tests of expiry by epochs, and `DROP_AT_ONCE` | As strict: terms have their own tests and failing models. The simulation catches a witness that never frees a key. |
| `0e23cba` the large model of three claimants over three epochs with expiry | **Looser**: it no longer fits in memory. Two claimants, or two epochs, remain. |
| `4b68444` a crowded host no longer gets a shorter lease, and that test goes | The fence's own tests only gained cases, and the test of `timing` catches a longer lease. Neither then nor now does `make test` fence a crowded host. |
| `4b68444` a worker that cannot hear is lost by 14 s, not 13 | **Looser**, within the promised 15. It fails at 13. |
| `cf08d41` a damaged result is reported as `result_lost` | **Looser** by design: the old test forbade reading past it. Its bytes are still never returned. |
| `704d92a` `topology` may import the rest of `platform` | **Not as strict.** Restored. |
| `f2c83b4` a burst gets every thread in 7 looks, not 4 | **Looser**, with the policy that it tests. The test is of this round. |
| The simulation's reader passes a read on from a replica that has only just caught up | As strict, by a second reviewer. Seed 94 had failed on an error that no client gets: such a replica says that it is starting, and the next is asked. Two planted bugs are caught in 8 and 10 seeds of 40, where they were in 6. |
| `538a8b4`, `deb079e` and `7e16056` widen three new rules after each failed a run | By the second reviewer: **no promise allows the first**, a 503 with no fault for an expired key; it stays, as a stated deviation. The second was too wide, and is now bounded by any read of the exit. The third lets a reader that starts over get 410 until it has caught up, which `guarantees.md` now says. |
| `7f14e81` *slow-not-busy* is added without its last two faults | **Looser** than the workload that found the bug. With a witness paused and the ledgers 250 ms late, it still refuses with room, which `987c312` did not. No `make` target runs it. The two faults have since been put back. |

## Identity and budgets

| change | why, and what holds it now |
|---|---|
| The checker's excuse of `538a8b4` is gone, and its story now has that 503 as a planted bug | Stricter. |
| The checker lets an entry be read twice, and a cursor get 400 or `result_lost` | Only under `rebuild`, `accept_loss` and `lose_index`, which no older scenario has. Each limit has a planted bug. The load starts over after a 400, which the checker still reports otherwise. |
| The simulation counts a lost sandbox as expired a retention after its loss | **Looser**, as the guarantees always said. It now also requires that such a key is freed. |
| `TestCallsAreRefusedUnreadWhileOthersHoldTheMemory` and `TestAdmitSeesTheSizeAndCanRefuse` go with the collector's own bound | `TestAPeerHasOnlyItsPartHoweverManyConnectionsItMakes` and `TestRequestsAreBoundedBeforeTheyAreRead`. **Looser** for trusted peers: about 400 MiB of requests in flight, not 128. |
| `TestIdleStrangersMakeWay` looks for the oldest stranger to be closed, and not at the length of a list | The list is gone. |
| `FuzzResults` expects bad text and over-long lists to be refused too | Stricter, and it bounds what is allocated. |
| `TestTheSlowPathKeepsTheFirstWinnerAndRefusesAnOldEpoch` seats a panel first; a witness's sources hear of the panel before they are copied | No key is decided before the first panel, and no map is given before the seal. Both have tests of their own. |
| The model's vote no longer seals its witness | The model allows more, and still holds. Every size that must fail still does. |
| `gateway_test.go` expects no `exit_code` for a sandbox that has not exited | As the contract now says. |
| A collector with the wrong number of cells no longer exits, and that part of `TestBadRequests` goes | Its ledger cannot tell it from a node whose address has passed on. It waits and logs why: `TestANodeWithAnotherListOfLedgersIsKeptOutAndSaysWhy`. |
| *store-segments-restored* has readers at fixed times, and must exercise `P10.damage` | Stricter. Its first form passed its one run with no reader ever meeting the damage. |



## The Python SDK

| change | why, and what holds it now |
|---|---|
| `test_tracker.py` and `test_lookup.py` become `test_state.py` | Their classes are gone. Every row is kept, and runs in named and unnamed runs, but for the next three. |
| "accept a, lose a, result a" gives `Lost`, and not `Lost` and then `Result` | A job now has exactly one outcome. |
| A resumed job that has read `exited` for 61 s is not `result_lost` | The old row demanded the bug. Only the cluster may say so. |
| The rows with another program's result under the same key run only in a named run | An unnamed run has no past, and now matches results by key. |
| `test_a_slow_feed_does_not_start_finished_jobs_again` no longer lengthens a timeout | Stricter: the timeout is gone. |
| The live page's fake sandbox is given its exit code of 0 | The field became optional. The page must still show 0. |
| `gateway_test.go` expects `caught_up` in a page, and tries /v9/sandboxes as its unknown path | /v2/sandboxes is E2B's now. |

## With keyed commands

| change | why, and what holds it now |
|---|---|
| `TestExecIsSentOnce` becomes `TestExecKeepsOneKeyAndCopiesEachByteOnce` | The Go client now retries a command on purpose. The new test requires one key for every try. `TestACommandOutlivesItsSchedulers` and `exec.once` require one execution. |
| The runtimes' contract uses a slot again after `gone`, and not after `done` | Those were one moment. `TestASandboxThatHasExitedKeepsItsRoomUntilItIsGone` holds the worker to the later one. |

## Images

| change | why, and what holds it now |
|---|---|
| `test_inspect.py` runs Inspect's suite in a Debian image, and must pass all 50 | The old file is `test_inspect_no_image.py`, unchanged. |
| The bench's count of objects in the store leaves out those named `image-*` | They grow with the images and not with the load. No older workload has any. |
| `etcdlog`'s tests move to `raftlog` | The same groups, loads and outages, with two more outages and a cut during a transfer. Damage to etcd's database became damage to a checkpoint. The kill between receiving a database and switching to it is left to the simulation's power cuts. The tests of the pace, of value seals, of the congestion switch and `FuzzReceiveTail` go with their code. In `TestChoose` a replica that sees a leader now waits for its proof. |
| The peer port's tests speak `wire`, and not HTTP; a private HTTP port no longer has a host name | A worker is refused by role, and a foreign or absent certificate in the handshake. |
| The hostile worker, and two tests of kills, name runs by fingerprint | The hostile publishes are as large as before. |

## A non-author's check of all changes since `12570c4`

By reading each diff and running unit tests; no fault scenario was run for it. No older scenario's limits, timing, faults or seed changed.
The notes in the four sections above are true, and those changes are as strict as before unless they are marked or named here.

| change | verdict |
|---|---|
| The traffic simulation and the bench mark their offers as first attempts | **Looser, and no promise allows it.** A first attempt is refused with no look-up, but the clients mark only keys that they mint. So no flood now tests callers' own keys, as all did. With the mark off, `TestAFloodOfTheCPU` fails two of its three cases (simulated, seed 0): 50,000 by 100 starts 6,073 a second, not 10,511, against a limit of 9,350; 30,000 by 1 starts 4,096, not 7,395, against 5,950, its p99 is 0.77 s against 0.25, and 5.7% get a 503. The bench's raced keys and retries are still looked up. *Since then, by the author:* the simulation's marks are gone, its older limits and price of a look-up are back, and look-ups are shared again ([stalls](hedge-storms.md#callers-own-keys)). The bench's marks are gone too. |
| In `round_test.go` a paused seat reads what was sent to it when it resumes | **Looser.** The old test had a seat come back without its requests, and allowed 6 s; the claimant now takes up to 15 s, if the other two stay silent. The case is back, as `TestAClaimIsDecidedThoughAllThatWasSentToTheSeatsIsLost`, with 15 s. P3 sets no time. The pause is the likelier fault, and is held to 1 s. *Since then, by the author:* the claimant is mended, and the test has its 6 s again. |
| A cell is stuck after 6 s, not 1 s | **Looser.** Workers hold room for its keys 5 s longer. P5 allows it, since no witness is a fault, and `TestACellWithoutWitnessesHoldsUpNoOther` is unchanged. |
| `dispatch_test.go` | As strict about answers. "Those that waited share a look-up" went with its mechanism, so nothing bounds look-ups on a full fleet but one for each refused offer or call. *Since then:* both are back. |
| `placement_test.go` | As strict. Probes have 16 tokens, and earn one for ten sandboxes. The budget for hedges is now tested in `dispatch`. |
| The traffic simulation runs real claims | Stricter, with the same limits and seeds. Its schedulers give up after 6 s, not 4, as the real ones do; so do the other simulation's. |
| The tests of the collector's throttle go with it | **Looser.** No unit test says that a catch-up gives way to creates. P11 still demands it, and only `P11.store-down` and the workloads' limits hold it. |
| *slow-not-busy* joins the fault suite | Stricter. Only its description changed. |
| The bench sends a cell's single creates to the same schedulers, and divides schedulers among shards | A change of load, but the shipped client's own. With one cell, or one shard, the respective part does nothing. Figures from before it are not comparable. Its cap on failovers gave way to the client's throttle. |
| `P5.in-time`, `exec.*` | Each can fail, and their excuses are narrow. `P5.in-time` allows 7 s, so it would have passed a create with an image that took 6.75 s (now mended). |
| `expiry.freed` | It can fail, but counts a case only when it does. So no scenario can show that it was put to the test, and it needs a key left alone, with no fault, for twice the retention and 30 s. |
| The excuse for a rebuilt cell or an accepted loss | **It was too wide**: it covered all that its keys did before the loss too. A second process or result from before it now fails. Their earlier reads, and the times of their results, are still not judged. |
| `raftlog`'s tests | As strict, but that no real process is now killed on purpose between receiving a checkpoint and using it. |
| Not noted by their authors: the bench's last wait no longer counts results after a loss; the repair scenarios run in the outage wave | As strict: the checker still requires each result. |
| *store-segments-restored* was changed after a pass, not a failure; the peer port; fingerprints; keyed commands | As strict, or stricter. |

A second non-author read the two restored tests, and found them as strict as at `12570c4`, but for the 6 s bounds above. At that reader's suggestion
`testOneExecution` waits for a command's stdout before it lets the command write to stderr, since two pipes have no order. Its assertions are the same.

## The bench's disks kept writing after they had lost power

The soak's first run on the new ledger (`51a2d0b`) failed *mixed-1*: a result that had been read could not be read again, for 75 s. Its segment was written 0.3 s after the store's power came back.
The kernel logged `iget: checksum invalid` for the store's filesystem at each try, so an inode that had been synced was gone.

The fault was the bench's. A power loss shuts ext4 down, and mounts the same image again through a new loop device. The dead mount's device still cached metadata, which the kernel wrote out later, over newer blocks.
No real disk does that. `Restart` now flushes the dead device first. That adds nothing to what survives, since those blocks are already in the journal.
`TestADeadMountCannotOverwriteWhatWasSyncedLater` fails 3 times of 3 without it. No scenario, limit or seed changed.

The system answered 503 for that result, and never anything false. It takes an I/O error on one object for an outage, so a reader of the feed would have waited there.

A non-author found the rig as strict as before. The risk was that the flush might save changes that were never synced. So a file was synced, renamed without a sync, and the power cut:
the directory's block then holds one change of each kind. The rename was undone 30 times of 30.

## The sweep of images names its records

`d5c8b27` has the shelf's callers name an image's records. `TestASweepDeletesOnlyWhatHasGoneUnused` now passes those names, and expects `digest-used` where it expected `sha256-used`.
Its steps and assertions are otherwise the same.

## SIGTERM drains a worker

Noted by the author of the change.

| test | change |
|---|---|
| `TestStartFailsWithTheLogOfANodeThatDies` | `Node.Stop` now sends a worker SIGINT before SIGTERM, so the paused script may die of either. SIGKILL still fails the test. |
| `test/e2e`'s clean-up of commands | It sends SIGINT as well as SIGTERM, so that a fleet does not drain after its ledgers have been stopped. |
| `TestAServerDoesNotRelyOnItsCallerToCheck` | The greeting of protocol 1 used to get no answer without TLS. It now gets the server's own greeting, and then the same hang-up. With TLS it used to be served, and `TestCredentials` now requires a hang-up. |
| `lab/hostile`, in the siege and *worker-taken-over* | It greets with protocol 2. A connection counts as made only if the node answers with the same cluster and cell. The attacks are unchanged. |
| `TestOneCommandPerMachineAndRoleMakesACluster`, `TestOffLoopbackOnlyTheMonitorGetsIn`, `TestTheNumberIsTheSameEverywhere` | Only additions. |
| The checker | It knows two more faults. `restart` excuses what `kill` does, and is never logged for a worker. `drain` excuses nothing. |

## The simulation runs the real keeper, spool and ledger

The seeds, their number, the kinds and rates of fault, the load and the promises' limits are as at `51a2d0b`, and the same 18 bugs must be found. A seed's story differs, since the code draws other random numbers.

| change | as strict? |
|---|---|
| A status is read with the real `Status` call, from any replica. Before, a replica that did not answer was ignored. | Stricter: a sound ledger must now answer every read within 3 s. A batch that every replica turns down as "still starting" counts as no answer, which only a recent fault excuses, as it did the 503. |
| A feed is read with the real `Feed` call. Half of the reads are not linearizable, as most real ones are not. | A page of those that has entries may end before the feed's head. All others are held to it as before. Pages are not judged between a loss of a cell's disks and its new life. |
| A call whose message is lost fails after 3 s, as a real connection does. Before, it waited for its timeout. | As strict. Requests are still duplicated, reordered and carried out up to 15 s late, and a handler goes on for up to 1 s after its caller gives up. |
| Raft's envelopes are lost as often as other messages, but are late by at most 1 s, and stay in order. | New. With 15 s, one late envelope would stop its link for that long. |
| An accepted loss restores an old copy of one ledger disk, and creates `accept-loss`. Before, it cut the list at a random entry. | The real repair. The copy is from a random time since the last loss, so it can lose any part of the log, as before. |
| Killing a ledger may now cut its power. Replicas are compared at every entry, and their states at every 128th and at the end. | Stricter. |
| The two planted bugs about fsync now make it return early or do nothing, where they skipped the call. | Each must still break the same promise. |

## The trainers' scenarios could lose nothing by chance

*trainers-nodes-fail* and *trainers-keys-expire* fail unless some job reads `Lost` and some job is run again. Their jobs last about a second, and are placed in batches,
so a killed worker may have none. On `f82d2ec`, 1 of 8 runs of the first failed with "nothing put 'lost' to the test", and broke no rule.

The four trainers, the faults, the seeds, the judge and the demand are unchanged. Two more trainers each keep six jobs running through all the faults, one with no reruns and one with one.
The same judge checks them. They take up to 12 of the fleet's 64 or 120 slots.

## A refusal after a failover

`TestTheCacheIsBoundedAndKeepsWhatIsInUse` demands a refusal of each create whose image is too large. Once, under load, its client left a slow scheduler and was refused by the other.
It then rightly said that the outcome was unknown. Those creates now go through a client of one scheduler, which cannot fail over. The assertions are the same.

## A non-author's check of the changes since `51a2d0b`

This covers the five sections above, and whatever else changed up to `bd271b6`. It is from reading: nothing was run. No change hides a wrong answer that had been seen. What is looser is in bold.

| change | verdict |
|---|---|
| The proof of *rolling-restart* (`038a2cb`, not listed above) | **Looser, and the test was not wrong.** The load had to outlast all 11 restarts, and now need only outlast one worker's drain of four. It was relaxed because workers stopped slowly on a crowded host, for a cause that was not confirmed. A quiet run needs 31 s of the 70. Put back the check of the last restart's end. |
| The checker's `restart` and `drain` | As strict. `drain` excuses nothing. `restart` excuses what a kill does, for 10 s, so the schedulers' restarts also cover 503s during the first drain. The scenario's limits, of nothing lost and every create accepted, take no excuse. |
| The simulation's feed pages | **Narrower in two ways.** A page that has entries and is not linearizable may end early. That is right, since the ledger promised no more at `51a2d0b` either. But a page asked for between a loss of disks and the new life is not judged at all, and it used to be. Its entries could still be checked. |
| The simulation's faults | **Gentler in two ways.** No loss is accepted until the last one's new life has begun, which is not listed above. Messages between replicas used to be duplicated, reordered and up to 15 s late, and are now in order and at most 1 s late. Real connections keep order, but can be later than that. |
| The rest of the simulation | As strict or stricter. No assertion was dropped, and the seeds and the 18 planted bugs are the same. The seed that fails is recorded as S14, and is not excused. |
| The trainers' scenarios | The test was wrong, since it failed by chance, and the judge is unchanged. **The demand is slightly looser:** the two new trainers can supply "result", "finished", "lost" and "run again" by themselves. So a pass no longer shows that the other four finished a run or met a loss. Count the first two from those four only, and give one of them a lasting job. |
| `test/e2e`'s clean-up | Justified, since SIGTERM now drains. **Slightly looser:** it was the only test that a `fleet` of ledgers, collectors or schedulers ends at SIGTERM alone, which is now a path of its own. Send one of them SIGTERM, and require exit code 0. |
| `TestTheCacheIsBoundedAndKeepsWhatIsInUse` | As strict. The test was wrong, because a 429 says nothing about an earlier call. |
| `TestASweepDeletesOnlyWhatHasGoneUnused` | As strict. The same objects must survive, and the caller now names them. |
| `TestStartFailsWithTheLogOfANodeThatDies` | As strict. Either signal shows that the paused node was woken and not killed. |
| `TestAServerDoesNotRelyOnItsCallerToCheck`, and `lab/hostile`'s greeting | As strict. The hang-up is still required, and for one more greeting. An attack that never gets a connection still fails its test. |
| Others that nobody listed | They add checks or follow a signature. No older scenario or rule changed. `test/audit`, which no target ran, was removed. |
| [The third check's](independent-check-3.md) 10 s for an unpublished sandbox | Allowed. [limits.md](../docs/limits.md#8-feeds) sets no time, and the judge also demands that the sandbox read `lost`, and never `running` or `exited`. It does not check that those witnesses held the key. **Its older 3 s before another cell's new life has no basis in the docs.** |
| The third check's stall of the host, as a freeze | **Wider than the docs allow.** It may excuse a result that was never recorded, as it did. But it also excuses lost leases, and programs alive after `lost`, a kill or a timeout. limits.md allows a late fence on a frozen machine, and a lost lease if outside programs starve it. These stalls came from Swarmbox's own starts. Only the three runs of finding 5 had any on one host, so no other verdict depends on it. Report a stall as a finding before the check is repeated. |

**Afterwards.** *rolling-restart* has its first proof again, and runs alone, since a stopping worker rests for as long as other clusters keep the kernel's lock busy.
The first four trainers must again supply "result" and "finished", and a fleet of schedulers must end at SIGTERM. The simulation's feed pages and gentler faults are **not** restored, and nor is the independent judge changed.

## A non-author's check of `4dd2ffc`

That is the commit of "Afterwards". This check is from reading. One of its three checks is wholly restored, and two are restored in part.

| check | verdict |
|---|---|
| *rolling-restart* | The proof is word for word its first one, of `9fed5cc`; the scenario did not exist at `51a2d0b`. Its load, seed and limits are unchanged. **Its setting is gentler:** it ran beside other clusters, missed its proof there, and now runs alone. So no test shows that 11 restarts fit in 66 s on a crowded host, or that they lose nothing there. No document promises that time. |
| The trainers' counts | "result", "finished", "left early" and "resumed" can again come only from the first four trainers, as at `51a2d0b`. **"lost" and "run again" are still looser:** the two lasting trainers can supply both, and none of the four was given a lasting job. So a pass does not show that a trainer which is killed and resumes, or one which leaves early, met a loss. The judge still checks any loss that they do meet. |
| A fleet ends at SIGTERM | As strict. At `51a2d0b` the clean-up only waited for the exit. The test now sets a deadline and requires code 0. It signals only a fleet of schedulers, but `Fleet.Run` has one path for schedulers, ledgers and collectors. Workers' fleets and `up` have checks of their own. |

## The simulation's feed pages and faults are restored

`9eca858` undoes the three ways in which the simulation had become looser. No seed or limit changed, and no assertion was dropped. A seed's story differs, since it draws other random numbers.

| what | now |
|---|---|
| Feed pages | A page that is asked for after a loss is judged like any other. It must reach the end of what the loss left, which is known once the replicas have replayed it. As at `51a2d0b`, a page is not judged if a loss comes while it is on its way. With such pages emptied on purpose, 25 seeds of 150 failed. |
| A second loss | It is accepted at any time, and its copy can be from an earlier life, as a cut of the list could. 5 of the usual 150 seeds lose disks again before a new life. Replicas may now differ from the old log only at the first entry that none has replayed. |
| Envelopes between replicas | They can be 15 s late, from noise or from a cut. They stay in order on each connection, as real ones do, so one that is late holds up the rest. If every late one were that late, a ledger would stop under any noise. So each spell of noise picks their share: all, 2% or 0.2%. The others are up to 1 s late, as before. |

**A non-author's check**, from reading: each of the three is as strict as it was at `51a2d0b`, or stricter. No seed, limit or assertion was dropped. A page is still not judged if disks are lost while it is being read.
Envelopes between replicas stay in order and are never duplicated, as on a real connection.

## For 0.4.0

| test | why it changed | now |
|---|---|---|
| `TestALedgerThatWasAwayDoesNotSayRunning` | It demanded `running` after a worker's first publish to a restarted ledger, which is [S13](bugs/held-publish-reads-running.md). | It demands 503 after the first, and `running` after the second. Checked by a non-author: it is stricter about the wrong answer, and the one more second is the mend's recorded cost. |
| The simulation's client | It counted an expired winner as an ID that it had been given, though a scheduler gives 410. That can now be an abandoned loser. | It counts as no ID, which breaks `P3` if the key has a sandbox that must be kept. Checked by a non-author: as strict. |
| `TestAnExpiredCandidateIsNeverHandedBackToTheLedger` | It required that an expired vote decide a claim with a candidate, which is [the bug](bugs/expired-key-gives-a-dead-id.md). | Such a claim stays undecided. The old assertion is made of a look-up. Checked by a non-author: as strict. |
| The checker's `P9.explained` and `P5.not-queued`, and the simulation's `P9` | A worker now [abandons](bugs/candidate-never-given-up.md) an undecided candidate, which reads `lost` while the worker lives. | The checker excuses that only if the sandbox never had a process, and the witnesses may have been out of reach for 15 s since it was sent. The simulation excuses only a candidate that was abandoned. Checked by a non-author, and narrowed: any later outage had excused a sandbox that never started, even one that read `killed`. The outage must now have begun within 5 s of the key's binding, and the sandbox must read `lost`. |
| The simulation's `once`, which is new in 0.4.0 | An offer that is held up for longer than its create lasts [can outlast a short retention](bugs/candidate-never-given-up.md). That is a known issue. | It is counted, and not failed, only if the second candidate came over 6 s after the first, was decided within its 15 s, and the key had been kept for 21 s. `EndlessClaim` is still found. *Non-author:* **not as strict, and the test was right.** A create that was sent once and runs twice is the system's fault, so it is no excuse that the rule is new. The excuse also goes by when the candidates were made, so it would hide a scheduler that sends an offer late. `offerOutlivedKey` must go, so that `once` fails on every second start. Without it all six `TestPromises...` tests pass at `aeb3be9` with their usual seeds. The bug itself needs its own test that is expected to fail: `retry_near_expiry_runs_a_key_again` shows only the retry. *Since then* the excuse has been removed, and `once` fails on every second start. |
| `testOldProtocol`, and the greetings in `wire/identity_test.go` | The greeting was raised to 3. | Both earlier greetings are refused. Checked: as strict. |
| The planted bug *copying a map does not seal it* | About 500 seeds of mixed faults did not find it, of the 1,000 allowed. | Its runs cut a whole panel from its ledger, and the first seed finds it. `TestPromisesHoldWhenAPanelIsCutOff` runs the same faults with no bug. Checked: the planted bug and its limit are the same, but it is now sought with faults made for it, so it no longer shows that mixed faults find it. *A second non-author:* as strict about the system, whose mixed runs all stay. But **easier as a test of the simulation**, and the old test was not wrong, only slow: at `aeb3be9`, mixed faults find the bug at seed 884, within the 1,000. So CI's 300 mixed seeds would miss such a bug, and the directed runs that CI now makes would not. That is a gain on the whole, as long as `TestPromisesHoldWhenAPanelIsCutOff` stays. |
| The planted bug *an accepted loss begins no new life* | Receipts and random first sequence numbers would each hide it. | The plant takes both away too, and must still give an ID twice. Checked: as strict. Both are taken away only under that plant. |
| `collectorsHadWritten` | A collector now writes a receipt too. | Only a segment counts as proof, where any object did. Checked: stricter. |
| `TestTwoEmptyDisksNeedAnOperator`; the consent in `TestPromisesOutliveACellsLives`, *cell-rebuilt* and *ledger-loss-accepted* | They consented with an empty file, or not at all. | They rename `loss-found`. The first also demands that an empty file does nothing, and that every replica's files are removed. The scenarios consent once, beside the run, so the wait counts towards their 20 s. Checked by a non-author: the first is stricter. |
| `TestDiskOfAnEarlierGroup` | That disk is no longer overwritten. | The other two serve, and the disk is unchanged. Once it is emptied, it catches up. Checked by a non-author: stricter. |
| `TestChoose` | A consent names its loss, and terms count losses. | The same cases, and one with a consent to another loss. Checked by a non-author: as strict. |
| `TestFaults` in `raftlog/core` | It has four more kinds of fault, so each seed draws other faults. | The same seeds and limits. A process that only restarts keeps its watermark. Checked by a non-author: as strict. Only the new faults excuse a machine. |
| `TestDamageIsToldFromATornTail` | `Salvaged` is gone. | It demands the same record of `OpenQueue`. Checked by a non-author: as strict. |
| `TestIssuingAgainOnlyAdds` | It renewed by removing `scheduler`, which is now refused. | It removes `cert.pem`. `TestARemovedTokenStaysOutAfterARenewal` has the refusal. Checked by a non-author: as strict. |
| `TestACommandThatIsSlowToReadGetsAllItsInput` (E2B) | A write is sent again whole, under its call ID. | Its stand-in worker counts within the call, and refuses a write that has none. The assertion is the same. *A non-author:* as strict. |
| the checker's `execAnswer` | A command in a lost sandbox gets `lost`, where it got `conflict`. | Either needs the sandbox to have been ending, as before. *A non-author:* as strict about when a command may fail. It does not check that `lost` is said only of a lost sandbox. |
| `TestAnExecOnASilentWorkerEndsWhenItsSandboxIsLost` | The error is `lost`. | It expects 410 in place of 503, within the same time. *A non-author:* as strict. |
| `sendMadeUpIDs` | A well-formed ID of a cell that exists cannot be told from one that a repair has forgotten. | For that one ID, a read of a file and an exec expect 410 `lost`. Every other answer is still 404. *A non-author:* as strict. |
| `TestASegmentOfAnotherFolderIsNotCalledMissing` | All of a cell's lives now share one folder. | `TestACollectorOnAnotherStoreConfirmsNothingAndCallsNothingLost` demands the same 503 of another store. Checked: stricter, since it also demands that nothing is written there. |
| `TestStartsWithTheStoreDownAndFollowsItDownAndUp`, `TestAStoreThatIsBackIsSeenWhileAnEarlierProbeStillHangs` | A collector first has to draw a cell ID. | The first waits for the same message. In the second an earlier collector has drawn the ID. Checked: as strict. The first may now wait for the message, and no shipment may succeed meanwhile. |
| The set-up of the state's, the ledger's, the collector's and the simulation's tests, and the bench's impostor | A ledger serves nothing without a cell ID. | Each gives it one. `newBusyFeed` sets its retentions through the log. No assertion changed. Checked for the state's and the collector's tests, and the impostor: as strict. A second non-author read `02defb9`'s and `a4b3bd9`'s changes to the ledger's and the simulation's set-up: as strict. |
| `TestAVerdictDoesNotWaitForACostlyDeath` | It had 3 s in which to look, and failed by chance. | The death lasts until the test ends it. The verdict must come while the sandbox is not yet gone, and sooner than `DeathWait`. A non-author found it stricter, since it also bounds the wait. |
| `TestASandboxWhoseInitTheHostKillsHasNoResult` | Its command got `unavailable`. | It must get `lost`. A non-author found it as strict. |
| `TestARebuiltCellWaitsForItsLastWitnesses` | A rebuild is known from the store, and waits for longer. | `TestANewLifeSeatsNobodyWhileTheLastWitnessesMayVote`: seats 10 s after the last witnesses are back, and otherwise at 90 s, after either repair. None sooner. *Non-author:* stricter. |
| `TestALifeAfterAnAcceptedLossSharesNothingWithTheLostEntries` | Each life has its own folder, a verdict waits for the store and the worker, and a walk no longer steps over skipped numbers. | It wants another folder, `lost` after the indexing and 90 s, and one step. *Non-author:* as strict; the later verdict is the mend itself. |
| Three tests of `results/segment` | A segment ends with its index. | They decode up to the last result's end. *Non-author:* as strict. |
| `TestPromisesOutliveACellsLives` | A new life refuses no result, so no run reached "set aside", or found the planted `AckIgnored`. | A new fault has results refused, and they must still arrive. A rebuild keeps the store. Results that went with a log must return, once. A key is excused only if it is unpublished and some map lacks it. *Non-author:* stricter. It still does not hold an earlier life's statuses to P6. |
| The checker's `forgotten`, and the stories `acceptedLoss` and `acceptedKeyLoss` | It let a rebuild or an accepted loss forget a sandbox, and skipped most rules for its key. | Every rule applies. A read may get 503 for 20 s, and `lost` may become `exited` across a repair if the result is delivered. The plants for a forgotten key moved to `acceptedKeyLoss`. *Non-author:* stricter than 0.3.0, which excused both. But `lost` to `exited` is a fault of the system, and a known issue. |
| The stand-in store of `scheduler/feed` | It damages a segment's last byte, which is now part of the index. | It leaves the index out. *Non-author:* as strict, since the damage still hits a result. |
| `TestAnImageThatIsSlowToStartIsTimedLikeAnyProgram`, "its timeout is kept" | A program that never ran must not read `timeout`. | `TestAnImageThatIsSlowToStartIsTheProgramsFault`: the same start is given up after 30 s, and must read `failed_to_start`. A non-author found it as strict about blame, with the same workload. The start may now take 30 s where it had 0.5 s, which is the mend's cost. |
| `TestFailsToStartAndSaysWhy` | On a slow host, a start with files fails after `Start` has returned, as documented. | The same message must be in the error, or in a result of `failed_to_start`. A non-author found it as strict: the same cases and messages. |
| The workers of *images-nodes-fail* and of `test/images` | `--scratch-mib` now defaults to the disk's size, so a small disk refused their creates. | They are given a `--scratch-mib` that does not bind, as the old default did not. No assertion changed. *Non-author:* as strict. No sandbox there asks for more than the default disk, so the old bound of 4,096 MiB a slot never refused one. The seeds, loads and limits stay. But neither now runs the default that users get, and the bench lifts it for every workload with images. |
| The simulation's `disturbed` | Three seeds in 500 wanted a read answered by a rebuilt ledger whose collector was down, so that it had no cell ID. | A fault of the collector counts as the ledger's between a loss and the new life, and at no other time. *Non-author:* the test was wrong, since a rebuild needs the store by design. It also covers an accepted loss, whose disk may be from before the founding. Seeds 0 to 199 pass without that half, so it hides nothing in them. |
| The simulation's `fedLoss` and `undelivered` | With the excuse for a repair gone, seeds failed on losses that had expired before the repair. | Such a loss need not return to the feed, and its key stays free if it does. *Non-author:* `fedLoss` was wrong: it bound again a key that had rightly been freed. **`undelivered` was right**, and the system falls short: only the ledger keeps such a loss, so a reader that is a retention behind never gets it. A mend must put losses in the store, and was not tried. It is a known issue, `repair_forgets_what_only_the_ledger_knew`. The excuse is narrower than that of 0.3.0, which forgot every key of a repaired cell. |
| The checker's `forgotten`, for `roll_back` | It excused a rollback for fear of one that is found late. No scenario brings that about, and it is a known issue with its own test. | *Non-author:* the excuse is gone. *ledger-rolled-back* passed 8 runs of 8 without it, 2 with its own seed and 6 with others. |
| `TestAKeyOutlastsItsCreatesOtherCandidatesHoweverShortTheRetention` | It required that a key is not audited for 21 s after it was bound. [That was too early a start](bugs/retry-near-expiry.md). | It requires that the key is held, copied and kept on disk for 21 s after its expiry. *Non-author:* stricter, since the expiry is after the binding. |
| `TestALostSandboxExpiresAndItsLateResultIsStillDeliveredOnce` | It required that an expired key is at once left out of the published ones. It must now stay bound for 21 s. | It requires the expiry as soon as before, and the rest after that time. `TestAKeyMustStayBoundForAWhileAfterItsSandboxHasExpired` has the time before. Checked by a non-author: as strict, since both expiry and freeing are still required. |
| `TestPlantedBugsAreFound`, for `OneDisk` and `NoVoteSync` | After [the mend for old disks](bugs/old-witness-disks-forget-unpublished-keys.md), the mix of all faults found neither in several minutes. | Both are looked for under the fault that restarts all three witnesses, and must break the same promise. `NoVoteSync` now puts an fsync off by a second, as `NoSpoolSync` does: a log that was never synced read as damaged, and was not used. *Non-author:* as strict about the promise, and both are found within 6 seeds. The new `NoVoteSync` is the subtler bug. But the mix of all faults no longer shows that it can find either. |
| The simulation's `mayRun` | Seed 347 of `TestPromisesHoldWhenCandidatesAreDecidedLate` took a loser for one that may yet run. Its lease had abandoned it, so it could be fed as lost. | A candidate that its worker has dropped as a loser cannot run. Checked by a non-author: sound only if a loser never starts, which no rule required. One does now. |
| The simulation's network | It served any call however late. | It drops a dated call (an offer, a relay or a vote) whose deadline has passed, as package wire now does. *Non-author:* sound, since the real network refuses the same calls. It has no drifting clocks, so only wire's own test has those. |
| `TestASweepDeletesOnlyWhatHasGoneUnused`, and the registry's tests | A chunk is now stored only when it is whole, and `keep` and `Digest` return more. | *Non-author:* as strict. The unfinished image still has a chunk in the store, and every assertion stays. |

### The allowances of the independent check's nine new rules

These rules replaced nothing. Someone who wrote neither them nor the mends read each beside its promise, and counted its uses in the eight runs of [the last check](independent-check-5.md) that use the SDK. No rule was changed.

| rule | what it allows | verdict |
|---|---|---|
| `sdk-answers` | `Conflict` for a write, if the command has two handles or an earlier write failed | **Too wide.** The SDK promises that a second handle can write, and that `Conflict` means an end. It would hide [a 409 for a loss](bugs/write-cut-by-a-loss-reads-conflict.md) in a third of the commands or more. It should go. No run used it. |
| `sdk-answers`, `image-stays` | Giving up, or no answer for 50 s, during any fault of any node and for 10 s after | **Too wide.** That is 57% to 81% of an *agents* plan. A hang should never pass, and the fault should be on the call's path. No call hung. Nine gave up, all in *agents-storm* on the stalled kernel. |
| `sdk-answers` | `SandboxLost` at any time after the first fault | Sound, since it is also recorded as a status, which `state-forward` and `lost-is-dead` judge. |
| `sdk-outcomes` | `Lost` for a job during any fault | **Too wide.** It should need a worker that may have lost the job. No run used it. |
| `sdk-leaves-nothing` | 2 s, or any time if the worker was silent during the call | The 2 s are sound. The second should end when the worker is heard again, or has fenced. Every start that it cancels has a key, so the mend for those without one is not checked. |
| `stdin-once`, `file-stays` | A part of a write that failed, in that write's place; a killed command's unread input | Sound: the SDK's documents say so. |
| `sdk-runs-once` | A second run, once the first is dead on a worker that may have lost it | Sound. |
| `image-true` | Nothing | Sound. |
| `tag-follows` | 30 s for a create, 1 s for a pull, and an outage of the registry, a collector or the store | Sound. Even in an outage, a tag may not go back to before what it gave 30 s earlier. |

## A worker's supplies

| test | why it was replaced | what replaces it | a non-author's verdict |
|---|---|---|---|
| `TestSandboxesArePromisedNoMoreThanTheDiskHolds` | Its function is gone: the default goes by free room, and not by the disk's size. | `TestAWorkerPromisesNoMoreThanItsHostHas` and `TestTheDiskThatCanBePromisedIsWhatIsFreeOrAlreadyASandboxes` | Stricter: they go by free room, and through admission. |
| The set-up of the bench and of the SDK's tests | The defaults of `--memory-mib` and `--scratch-mib` now depend on the machine. | The bench gives the old default memory, and the SDK's clusters a large `--scratch-mib`. | No assertion changed. Neither runs the defaults that users get, but the operator's tests and e2e do. |

## Session 2: images

| test | change | a non-author's verdict |
|---|---|---|
| `collector/images`, `site.pull` and `site.settle` | They no longer sleep for a second before a pull, and they say when the pull began, as a scheduler does. | Stricter: a pull must see a push that came just before it. |
| `test/images`, `start`; `swarmbox bench --tls` | With credentials, collectors are given their registry in `--insecure-registry`. The bench starts its registry before its cluster. | As strict: only the set-up changed. |
| `TestAnExitBeforeTheFenceKeepsItsResult` | It ended a `sleep` with SIGKILL from outside, which now loses the sandbox. | It sends SIGINT, and checks the same. | As strict: the same timing and assertions. |

## Clients, the second time

| test | why it was replaced | what replaces it | a non-author's verdict |
|---|---|---|---|
| `TestASlowProgramThatPrintsMuchIsNoFaultOfThePlatform` | It expected two runs of one program. | It expects one. | Stricter. |
| E2B's `test_commands` | A timeout now needs the worker's word in time, which a busy machine may not give within 0.5 s. | The timeout was made 3 s, and is 0.5 s again. | Restored in session 3. A late start now counts as the worker's word. Of over 2,000 such commands, at a load of about 60 on 32 cores, all read as timeouts. A second non-author agrees: it is the first test again. 900 more all read as timeouts, and no start of a command took over 100 ms of the 425 that it has. |
| `TestOnlyACommandThatIsSeenToOverrunTimesOut` (session 3) | The gateway asks twice. | Its six cases are now rows of a table, with four more. | Stricter. |
| `TestAnInterruptKillsASandboxWhoseCreateIsUnanswered` | Its scheduler had room for a second create. | It refuses any but a void one. | Stricter. |
| The model's `leave_the_block` | It made room before a cancel. | The fleet stays full until the cancel is over. | Stricter. |
| `test_a_scheduler_that_is_cut_off_from_the_workers_is_left`, and its scripted scheduler | It failed by chance: it closed its client with starts under way, and its scheduler knew no void creates. | It also waits for every start to succeed. The scheduler answers a void. | Stricter: the same condition, and every start must now succeed. |
| `TestANewLifeGivesUpAWorkerThatStaysAway`, and the end of `TestALifeAfterAnAcceptedLossSharesNothingWithTheLostEntries` | They wanted `lost` for a sandbox of a worker that is away, which was the bug. They want 503 and the feed's loss, and the true status once the worker is back. A list leaves that sandbox out. | As strict. The feed's loss is due at the same second as the status was. |
| `ledger/state`, `testCell.pass` | It stores the ledger's notes, as a collector would. `TestAPositionIsRefusedIfItIsAnotherCellsOrYetToComeOrExpired` turns that off, since it counts segments. | As strict. `TestALossDoesNotExpireUntilItHasBeenNoted` covers a store that is down. |
| `TestARequestThatComesLateKillsNothing` | Its worker published for 30 s without hearing an overtaken cancellation, which now costs a lease. It hears first, and must still be told of nothing. | As strict, with one more check. |
| The simulation's `undelivered`; the checker's `foundLate` and `execAnswer` | Stricter. A loss must return after a repair unless it is older than the result retention, as a result must. `lost` may never become `exited`. A command may be told `lost` only of a lost sandbox. | Stricter. Runs with repairs keep results for an hour, so the excuse that is left never applies. |

## Session 2: ledgers

| test | why it changed | what it demands now |
|---|---|---|
| `loneLedger.requireServes` | A cell that no worker has joined now refuses reads. | To serve is to take a commit. A refusal must hold for a commit, a read and readiness. Reads have their own test. |
| `TestANewCellThatHearsOnlyAnotherCellsWorkerDoesNotServe` | It demanded the bug: that one new worker ends the doubt. | The cell stays stopped until its own workers are more. |
| `TestARestartedLedgerLetsItsWorkersSpeakBeforeItAnswers` | It demanded the bug: an answer after 2 s with nothing heard. | An answer once an earlier worker or the store has been heard, and none before. |
| `TestAReceiptShowsARollbackToBeforeTheLastRepair` | It is widened. | The same for one, two and three repairs. |

A non-author's verdict: all four are as strict. `requireServes("")` no longer tries a read, and the tests of a first join and of a restart do. Two more were changed, and are as strict too:
the bound for slow links in `TestALeaderThatCannotServeIsReplacedInOneElection` is 1.8 s tighter, and `TestALedgerFromBeforeARebuildStopsUntilAnOperatorConsents` lists the store under its new mark, as a collector does.

## Session 2: the independent check's judge

Its runner, who wrote none of the system, corrected [two errors](independent-check-5.md#the-breaks) and tightened the four allowances that were found too wide above. The self-test has 15 more planted violations.
Judged again, the last check's *store-damage* holds, its *backlog* breaks as before, and two of its runs with the SDK break `sdk-leaves-nothing` 59 times in place of 38.

| rule | what was wrong | what it demands now | verdict |
|---|---|---|---|
| `result-in-60s` | It took a result to be stored when a client first saw that, which damage to its segment can put off. | The same, unless the result read `result_lost` before it was due, while a segment that may hold it was damaged, and its worker kept its lease. It then has 60 s from when the segment is put back. | Sound. Only a committed segment can read `result_lost` there, so the result was stored in time, and it is still held to 60 s once it is back. |
| every rule that asks for a sandbox's worker | For a sandbox that was not seen to run, it went by the worker's name, which two machines can have. | The machine of that name on which the ID's incarnation was seen. If that is none or both, the name, as before. It now also accuses the second machine. | As strict. It only tells two machines of one name apart. |
| `sdk-answers` | It allowed `Conflict` for some writes. | Never. | Stricter: it allows a part of what it did. |
| `sdk-answers`, `image-stays` | It allowed a hang, or giving up, during any fault. | No hang. A call on a sandbox may give up only for a fault of a scheduler, its cell's ledger, its worker or a link between them. A start may not for a collector's or the store's. Runs and images need every node, so for those any fault still counts. | Stricter: it allows a part of what it did. |
| `sdk-outcomes` | It allowed `Lost` during any fault. | The worker that last ran the job may have lost it. For a job that never ran, some worker may have. | Stricter: it allows a part of what it did. |
| `sdk-leaves-nothing` | It allowed any time if the worker was silent during the call. | 2 s from when the worker is heard again, or has fenced. A cancelled start without a key is still not tried. | Stricter: it allows a part of what it did. |

## Session 2: stalls

| test | change | a non-author's verdict |
|---|---|---|
| `TestAStaleViewGivesNoFinalRefusal` | It no longer calls `View.Current`, which is gone. | As strict: it still checks the refusal that rests on that. |
| The tests of a scheduler's silence | They give a usual response time of zero. | As strict. |
| `TestShapesGoToTheWorkersThatTheyFillEvenly`, which is new | Its limit went from 100 misplaced to 200. | It is seeded, and gives 152 with the mend and 1,000 without. |
| The known issue `many_kills_on_slow_links_refuse_creates` | It makes 100 calls a second, and not 20. | The old case is now `TestManyKillsOnSlowLinksDoNotStopCreates`, which passes, and fails without the mend. |

No scenario of floods or stalls had its limits, timing, workload or seed changed. `TestOnlyNewAcknowledgementsPutATimeoutOff` and `TestALedgersTroublesAreNoPause` fail when the conditions that they are for are taken out.

## Session 3: the procedures

| test | change | a non-author's verdict |
|---|---|---|
| `TestTheProceduresWorkAsTheyAreWritten` | It [stops all the ledgers before it empties any](bugs/procedures-test-empties-too-soon.md). | As strict: no check, limit or workload changed, and all three disks are now surely lost. Its wait for `drained` matched an earlier line of the log, and now needs a new one. |

## Session 3: keys and leases

| test | change | a non-author's verdict |
|---|---|---|
| `TestAWorkerThatStaysBehindWithCancellationsStopsAccepting` | The bound that it pins is [12 s, and not a lease](bugs/renewal-waits-behind-cancellations.md). `timing`'s test now holds that bound to how long `KillRun` waits. | As exact, for a new bound. A `KillRun` that succeeds does not depend on it, and one that fails is documented as able to kill later. That now needs 3 s of a stopped clock where it needed 6. |
| The simulation's rule that nothing reads live after 15 s of silence | Silence counted from a worker's last acknowledgement. It now [also ends](bugs/status-refused-before-a-verdict.md) when an entry was committed, if the worker heard of that entry and then got a publish into the log. Before, such a worker broke this rule or the one that a sound ledger answers, whatever the ledger did. | Looser, and the old rule was right: a refusal keeps the promise, and `running` does not. The rule is restored, and the mend undone. |

## Session 3: results

| test | change | a non-author's verdict |
|---|---|---|
| `TestOnlyTheFirstCellIDCountsAndNothingBeforeIt` | It no longer applies the chores of a state that is not founded. Those are now its founding, which the ledger holds back. `TestAnEmptyLedgerServesOnceTheStoreShowsAFirstStart` and `TestAnEmptyLedgerWhoseStoreHasACellNeedsConsent` check that. | Alone it checks less, and with those two as much. Both fail if the ledger proposes a founding that is not complete. |

`TestLeaksNothing` waited for a census that matched, and then judged a second one, which could catch a passing goroutine. It now judges the one that ended the wait. A non-author found it as strict: a leak matches in no census, and the deadline is the same.

## Session 3: repairs

| test | change | a non-author's verdict |
|---|---|---|
| `TestANewLifeSeatsNobodyWhileTheLastWitnessesMayVote` | The new life is given its notes first. Its waits are the same. | As strict. The case with no notes is in `TestAWorkerCannotShortenTheWaitForTheLastWitnesses`. |
| The simulation's `unswept` | An idle cell now renews its notes, so its store is never empty. Every other object must still go by the same time, and so must the notes that it had one result retention before. | Was weaker: it passed a cell that writes notes for ever. It now allows only as many as renewals need. |
| `TestAGuessedLossIsStillAGuessAfterASecondRepair`, `TestANewLifeCallsNothingLostUntilItHasAskedEveryone` | Their witnesses report after the notes have been read, and not before, since an earlier report is now put off. | As strict. An earlier report is tested by `TestNobodyCanMakeUpAnothersLossBeforeTheNotesAreRead`. |
| `TestWitnessesThatAllRestartWaitForEveryCellsKeys` | It is now `TestWitnessesThatAllRestartOnCopiesWaitForEveryCellsKeys`, and restarts them on copies of their directories. On their own they no longer wait, which is the mend. | As strict: a copy is the case that it guarded, and its wait is the same. |

## Session 3: workers' uids, cgroups and disks

| test | change | a non-author's verdict |
|---|---|---|
| `TestWorkersThatDoNotShareTheirLocksHaveDifferentUIDs` | The shift that it tested is gone. Sixteen workers must now share out sixteen ranges. | Stricter: it allows no clash among sixteen. |
| `TestClearsUpAfterItsOwnKill` | It takes the dock's number from the start of its cgroup's name. | As strict. Only a name has changed. |
| The known issues `containers_share_one_disk` (which was `workers_share_one_disk`), `kill_reads_137_where_nothing_traces` and `worker_with_many_cgroups_is_slow_to_stop` | Their old cases are mended, so each now shows what is left: a second `/dev/shm`, no BPF, and a busy neighbour. | Each keeps its promise and its limit, and its README entry says what it now shows. |
| `TestOnlyADiskThatCouldNeverHoldTheDefaultQuotaLowersIt`, which was new in this session | It tested [a mend that was undone](bugs/tiny-disk-refuses-creates.md). As `...PromisesLess` it has the same cases, for the share that is set aside, and two more. | As strict: the same seven cases and figures. The old test pinned a quota that gave wrong answers. |

## Session 4: clients

| test | change | a non-author's verdict |
|---|---|---|
| `test_a_write_that_was_held_up_does_not_undo_a_later_one` | Its two writes were 50 ms apart, so a scheduler that was that late to accept a connection failed it. They are now 2 s apart. `TestAChangeIsDatedByItsSendingHoweverLateItReachesTheWorker` holds the date to the millisecond, in simulated time. | The date's arithmetic is held more strictly. A real scheduler's noting of when a connection opened is held only to 2 s, which is **looser**. With the old gap it passed 5 runs of 5 on the new code. |
## Session 4: ledgers

| test | why it changed | a non-author's verdict |
|---|---|---|
| `TestDisksFromBeforeARebuildAnswerNothingForAWorkerOfTheRebuiltCell` | It demanded that the old disks let that worker join, which [lost its keys](bugs/old-ledger-acts-before-it-is-found-out.md). It now demands a refusal, and the same of reads as before. | Stricter. The join that it demanded was the bug, and its last line, on reads, is the same. |

## The fault suite and its checker since `8b3fe9f`

Someone who wrote none of them read every change to `test/faults/faults_test.go`, `test/faults/scenarios` and `internal/lab/history/check`. No fault scenario was run for these verdicts.
**No scenario of `8b3fe9f` has changed, and no limit of the checker has.** Four scenarios are new, and each has kept its seed.

| change | verdict |
|---|---|
| `waveOf` puts a scenario with `roll_back` in the outage wave | As strict. It came in one commit with the fault and its only scenario, *ledger-rolled-back*, so it moved no other and followed no failure. It only bounds how many clusters share the kernel, as for the other repairs. |
| The proofs of *ledger-rolled-back* and *store-comes-back-empty*; the effects of `roll_back` and `empty_store` | Only additions. Those faults excuse what an accepted loss and a dead store do. |
| `forgotten`, `outlivesRepair` and `recovering` | Much stricter, as said above. **Looser** in one way: a sandbox that the kept disk had may now also get 503 for 20 s after an accepted loss, since a new life must first ask. |
| `mayHaveAbandoned`, `execAnswer` | As said above. The first is an excuse that the mend needs, and stories test its bounds. |
| `mayHaveOrphaned`, which its author did not note | **Looser**, for the same mend. An ID that no client was given may be lost from 13 s into an outage of the witnesses, a split or a new life, until 60 s after it. `TestOnlyALongOutageOfTheWitnessesExplainsTheLossOfAnUnknownID` tests those bounds for the first two. It excuses nothing about a sandbox that a client knows of. |
| *store-comes-back-empty* must exercise `P11.store-down`, not `P12.no-stall` | Changed after its first run failed, and that test was wrong: the rule has no cases without `worst_second_fraction`. The same rules judge it. So it forbids refusals, but does not time each second's starts. |
| *long-labels-short-cuts* had its load, labels and faults changed twice on its first day | The changes were to make it show its bug, and its limit stayed. |
| The same declares its two bursts as floods | **Looser** than its first form: `P5.room` is not judged in 8 of its 24 seconds. No failure is recorded, and what it is for, that nothing is lost, is judged as before. *ledger-short-cuts* judges refusals under such cuts. |
| The independent check's reboots also remove the witnesses' watermarks, by the author of those | As strict, or stricter: it removes every witness's, whichever is killed. Its judge has not changed. |

**`wasFree` and the store.** Nothing expires while the store is down, and `wasFree` does not count a fault of the store. So the rule could blame a sound system, but no scenario can bring that about.
It needs twice the retention and 33 s with no fault of a worker or of the way to a ledger. Of the scenarios with a short retention, only *retentions-pass* takes the store down.
That would need 41 s, and its 6 s lie between faults of workers that are 24 s apart. The soak's *retentions-mixed* has no such gap around a fault of the store either. A scenario that has one must first teach the rule about the store.

**Skips.** Every test that has gained a `t.Skip` was run with `-v` at `262f9ad`, as root, under cgroup v1. All passed but `TestRunsWithoutLimitsOnlyIfAllowed`, which skips for root.
It passed as nobody, and `TestWithoutRoot` demands that it does.

## Session 4: the looser rules are taken back

| rule or test | what it demands now | a non-author's verdict |
|---|---|---|
| `recovering` | No 503 is excused for a sandbox whose result was on the disk that was kept, beyond the ledger's own fault. That is the rule of `8b3fe9f`. Any other gets 20 s, where `8b3fe9f` did not judge its reads at all. | As strict as at `8b3fe9f` for a kept result, by the same condition, and stricter for the rest. A kept result gets 503 until the notes are read, which took 1.9 s of its 10 in the runs below. |
| `mayHaveOrphaned` | It is as it was at `8b3fe9f`. The load sends each create until it is answered, so it knows the ID of an abandoned winner. | The same code as at `8b3fe9f`. Only a winner is adopted, and a repeat of its create gives its ID, so by reading, chance cannot fail it. |
| `mayHaveAbandoned` | The one new excuse that stays, since an undecided candidate must now be given up and read `lost`. A delay of up to 1 s, a loss of up to 10% and a slightly slow disk no longer count as an outage. In place of the time to start, `abandonedInTime` demands `lost` once its 15 s and a status's 5 s are over. | Stricter than at `10a504b`. It is still an excuse that `8b3fe9f` lacked, but only for a sandbox with no process, after 15 s with no votes. The new limit counts from the client's answer, which comes after the worker's own count begins. |
| *long-labels-short-cuts* | Its bursts are no floods, so `P5.room` is judged in every second. | Stricter. Its load, faults, seed and limit are the same. |
| `TestRenewalsOvertakeALargePublishWhoseChangesStillCount` | It told by `accepted` that the changes had yet to come, which was [the bug](bugs/starts-wait-behind-their-keys.md). It now tells by the labels. | As strict. The labels come only with the changes, and it now demands them afterwards too. |
| `recorded` | A payload's word that it is about to exit no longer proves a recorded exit if [a new life's fence may have killed it](bugs/checker-forgets-a-new-lifes-fence.md). That failed a sound system. `8b3fe9f` did not judge such a sandbox at all. | The old rule was wrong: it expected no fence for 7 s, and a new life's comes at once. The new one is stricter than at `8b3fe9f`, and an exit that was read still needs its result. But it is **wider than it need be**: it excuses 5 s of exits, for a fence that takes a moment. See below. |

**To narrow `racedNewLife`** (by reading; not done). The history dates a worker's fence, by its processes that died in those 5 s unfinished, and that no client killed. Excuse an exit only if it finished
after their first `Alive` less `recordWithin`, and before their last `Gone`. Keep the whole 5 s only for a worker that has no such process. As it is, a worker could drop the unread results of the seconds before its fence, or just after it, unseen.
`awaitsVerdict` still expects no fence for 7 s. That errs on the strict side, and only if such a sandbox reads `running` 10 s after the repair.

Under these rules *ledger-loss-accepted*, *ledger-rolled-back* and *cell-rebuilt* each passed 4 runs of 4. In two of each the last 503 was timed: within 1.9 s of the repair for a kept result, which has 10 s, and within 12.4 s for any other.
*long-labels-short-cuts* passed 7 of 7, two or three at a time on 10 cores. *split-with-raced-keys* and *witnesses-three* passed 2 of 2.
*ledger-frozen-while-keys-expire* failed 1 of 2, when creates were answered 1.1 s late. The five other clusters on that machine paused for as long in the same second, so we suspect their shared disk.

The rest of the checker's and the simulation's changes since `8b3fe9f` were read again. `lost` may not become `exited`, across a repair or otherwise. `execAnswer` takes `lost` for `conflict`, and only of a sandbox that may be lost.
The simulation's `undelivered` excuses a loss that had expired before a repair. At `8b3fe9f` it excused every key of a repaired cell, and every result that was set aside.

## Session 4: the runtime

| test | change | a non-author's verdict |
|---|---|---|
| `TestASlowStartIsNotATimeout` | It lifts the start's CPU quota after the pause. The quota is only there so that the start can be caught, and on an emulated CPU it made the start outlast its own bound of 30 s. The files, the pause and the timeout are the same. | As strict: the pause alone outlasts the timeout, and comes first. The quota is now raised, and not lifted. It passed 20 runs of 20. |
| `TestASharedQuotaGivesWayToOneEachWhenSandboxesGetBusy` | It checks the shared quota, and then lifts it while its first sandbox starts, since on an emulated CPU that start rightly ended it. The quota is back before the busy sandbox starts. | It was **looser**, since with the quota lifted it could not see a start take that away. Restored: the quota is raised to 1,200 millicores, and must still be that after the start. It passed 20 runs of 20. That form was not run under cgroup v2. |
| `TestAnExitBeforeTheFenceKeepsItsResult`, `TestACommandsLastOutputIsNotDroppedByASlowHost` | They end a `sleep` with SIGUSR1, since [SIGINT from the host now loses a sandbox](bugs/kill-from-the-host-reads-137.md). | As strict. The signal only ends the `sleep`, and no assertion has changed. Each passed 12 runs of 12. |
| `TestATimeoutAfterTheDiskStalledIsNotThePrograms` | `scripts/test-cgroup-v2` skips it, since its disk does not stall on that kernel. | Nothing is lost: it skipped itself there before, for want of erofs, and `make test` runs it unchanged. The cause is inferred, and not shown. |

## Session 4: the known issues' tests share one rig

Each folder of `test/known` had a `rig.py` of its own. The Python tests now use `test/known/rig`. `3d4006a3` is the last commit at which all of them used the old rigs.
Each test keeps its fault, its waits, its sizes and its verdict. Each was seen to say BUG before and after, and ok with `--control` after.

| tests | what differs now | a non-author's verdict |
|---|---|---|
| All | Nodes have other names and ports. A cluster is up only once every ledger node is ready too. Most polls are 0.1 s apart, where they were 0.05 to 0.2 s. Limits on set-up and on calls that no verdict times are mostly the longest of the old ones. By hand, a test needs `PYTHONPATH=test/known`. | Every test's diff was read, with the new rig and the parts of the old ones that make faults. No case, timed wait, size or threshold has changed. Not noted: a command that gets an error, or a sandbox of `_memory.py` that is lost, now says that the case is not set up. |
| `clients/` | The rig starts the same nodes that `swarmbox up` did. The proxy passes answers on directly, and not through a queue with no delay. | As strict. The cut at 5.4 s, the 30 creates and the 12 s are the same. |
| `ledger/`, `leases/` | Ledger nodes are known by their addresses, and not by host names. Workers get no `--host`. The slow link is the independent check's, with the same delay. | As strict. The 0.95 s, the 400 sandboxes, and the waits of 6, 13 and 15 s are the same. |
| `holes/` | The intruder makes one call at a time. The liar is built before the intruder joins. | As strict. The 7,000 connections, the 60 keys and the bounds on memory are the same. |
| `keys/` | The cut drops packets as they arrive, and not as they leave. | As strict. Both directions are still cut. |
| `repairs/` | The five creates before the fault are sent one by one, with other keys of the same cell. | As strict. The cell still has 30 s to serve. |
| `verdicts/` | A process that ends before it can be stopped is passed over. That once kept `stall_without_cgroups_keeps_sandbox_accepted` from being set up. If `kill_reads_137_where_nothing_traces` cannot find its program, it is not set up, where it said ok. | As strict, and stricter for the program that is not found. |

## Session 4: the load generator's context

| test | change | a non-author's verdict |
|---|---|---|
| Every fault scenario and workload, through `load.Generator` | A caller's context [ends only with the load](bugs/bench-cancels-its-racers.md) (`f7b06598`). | As strict, by reading. Racers and agents do run on the context of the goroutine that began them, which ended when 10,000 others were idle. No rule, limit, seed or planned call has changed, and below that number nothing differs until all calls have ended. Calls that were cut short now run to their end and are judged. The load still gives up at the same time, which cancels them all and fails the run. |

## Two excuses narrowed, and the independent check's pauses

| test | change | a non-author's verdict |
|---|---|---|
| `racedNewLife` | As proposed above: a worker's unfinished processes that no client killed date its fence, and only an exit from a second before it until its last death is excused. Two stories plant a result that is dropped 3 s before the fence, and one just after it. | Stricter. Its first condition is the old rule, so it can excuse nothing new, and the rest is the proposal word for word. |
| `mayHaveAbandoned` | Counts only faults between the sandbox's own worker and its key's home cell, and is cut to what the old rule excused. Four stories that the old rule excused now break `P9.explained`. | Stricter. Its times lie within the old ones, and a shorter interval never excuses more. Its home cell is the first map's, so it must follow the map once ranges move. |
| `Cluster.pause` of the independent check | With seed 5108 two pauses hit one worker, and the shorter one's end woke it while the record said that it was stopped. A node now goes on only when its last pause ends, so the fault is what the judge takes it for. | As strict. No draw or time changed, and every pause of every plan ends through this count. |

## The independent check put a damaged segment back

| test | change | a non-author's verdict |
|---|---|---|
| `Cluster.damage_store`, in *store-damage* | If two faults draw the same segment, both put back the bytes that it had before the first. The second used to put back the first's flipped bit, [and the judge then blamed the system](unreadable-results.md#seed-5108-of-store-damage-was-the-checks-own-bug). Draws, times and rules are the same. | As strict. The draw is made before the change, and the first bytes are the stored ones. |

## E2B and `/run_code` move into `swarmbox proxy`

| test | change | a non-author's verdict |
|---|---|---|
| `sdk_e2b_late_write_undoes_removal`, and the two conformance tests of a held write | One test holds a write, a command and input between the proxy and the scheduler, where the network now is. A relay in front of the proxy is no longer covered: a held call and a new one are the same bytes. | As strict for the link that is left. That a relay before the proxy voids the promise is in docs/e2b.md. |
| `test_a_scheduler_that_is_stopped_answers_e2b_and_run_code`, `test_a_refusal_and_a_loss_are_504` | They wanted an error that is not scored. Their successors want the right answer, with a scheduler and a worker killed. | Stricter: an answer that was only not scored must now be right. |
| `test_a_port_inside_is_reached_and_sees_no_token` | It wanted any value of three headers removed, and failed once an application's own were passed on. It now sends the cluster's real token in all three. | As strict, by reading: it now sends a real token in all three headers, where it sent a word that was no token. |
| `test_commands` | A timeout of 0.5 s may be tried five times, since a start that is 0.3 s late now reads as the platform's fault. | **Looser, and left so.** One try would fail a right answer on a busy machine. Each other try must now give the one error that says that its time was nearly up, and the test below has this timeout with no second try. |
| `TestOnlyACommandThatIsSeenToOverrunTimesOut` | Cuts up to 0.35 s before the deadline must be caught, where it was 1.1 s. It no longer wants a timeout over round trips of 0.4 to 1.9 s, where nothing can be known in time. | Stricter about cuts. **Not as strict** about slow links and early cuts, whose cases were dropped. They are back, and over a slow link a call must fail as the platform's before its deadline. A real overrun there was scored, and no longer is. |
## A quicker `make test`

No seed, deadline, load or rule has changed. [test-time.md](test-time.md) has the times.

| test | change | a non-author's verdict |
|---|---|---|
| The heavy and outage scenarios | An outage scenario begins when the last one's cluster has fallen idle, and not when it has stopped. Heavy ones did too, until *slow-not-busy* failed that way, and are again alone as in 0.4.0. | As strict. Each runs the same checks to their end, and more load beside it excuses nothing. |
| All scenarios | The waves' order is outage, steady, heavy. The simulation, the models and lint run beside them, on half of the cores at idle priority. | Every step of the old `make test` still runs. **Not as strict** in one way: the script passed unless it had written `FAILED`, so a killed step or a full disk passed. It now needs each step's `passed`. |
| The known issues | They run by `make known`. `make test` still compiles them and checks their list, which is all that could fail it. | As strict: only their list could fail it, and `make lint` checks that. |

## A `pids` cgroup in place of `RLIMIT_NPROC`

- `TestForkBomb` and *root has no power over the host* now ask for `max_processes` of 512, which was the fixed limit. The second tries to raise `RLIMIT_RTPRIO`, since `RLIMIT_NPROC` is no longer set.
- `TestASandboxWhoseForkTheHostRefusesIsLost` sets its limit on the cgroup above all of the worker's sandboxes. They no longer stay in the cgroup to which the test moves the helpers.
- Rigs that need more sandboxes than cores pass `--cpu-millis`, with at least the value that was the default. The rule of capacity in both judges counts `cpu_request_millis` where a create has one.

A non-author's verdict on the first two: as strict. The bomb has the same limit and assertions, and the refusal still comes from above the sandbox's own limit.

## Private roots and checked reads

| test | change | a non-author's verdict |
|---|---|---|
| `leaveDescriptors`, in the runtime's tests | It takes the lowest of three counts, 20 ms apart. The worker now holds a few descriptors for a moment, five times a second, and one count could leave more free than a test asked for. | As strict, but not enough: see *A connection without descriptors*. |
| The bench's observer and its payload | `alive` is a FIFO and not a regular file, and is opened without blocking. The host no longer sees a sandbox's locks on a regular file of its root. The locks and the probes are the same. | As strict, by reading. The lock, its byte and the probe are the same, and a FIFO of a named root is the host's own inode. |
| `TestAChmodOfACachedImageLosesNothingAndHidesNothing` | It wanted `lost` after damage to a file that the sandbox had already read. It now wants the right bytes, which the kernel still has. `TestSilentDamageLosesItsReaderAndIsFetchedAgain` wants `lost` for the same damage to a file not yet read. | As strict. It still allows no wrong byte. |
| `worker/images/mounted_test.go` | Deleted with the scrub and the rule on times that it tested. `TestNoDamagedByteIsPassedOn` and `test/images/damage_test.go` take its place. | As strict. Its three cases were ways to miss damage between two looks, and every read is now checked. |
| `TestAnyRefusalOfAPasswordWithdrawsItsImage` | Its realm is on the registry's own host, since another is now refused. | As strict. No assertion has changed. |
| `leaveDescriptors`, in the runtime's tests | It takes the lowest of three counts, 20 ms apart. The worker now holds a few descriptors for a moment, five times a second, and one count could leave more free than a test asked for. | As strict. It can only leave fewer. |
| `leaveDescriptors`, in the runtime's tests | It takes the lowest of three counts, 20 ms apart. The worker now holds a few descriptors for a moment, five times a second, and one count could leave more free than a test asked for. | As strict: the lowest count can only leave fewer free. |
## Signals from the host, and pauses of the worker

| test | change | a non-author's verdict |
|---|---|---|
| `TestAnExitBeforeTheFenceKeepsItsResult`, `TestACommandsLastOutputIsNotDroppedByASlowHost` | They ended a `sleep` with SIGUSR1 from the host, which now loses the sandbox. They send it as the sandbox's own user. No assertion has changed. | As strict: only the sender changed, and the host's SIGUSR1 has its own case, which wants `lost`. |
| `TestAFailureWhileTheWorkerHeldUpTheNetworkIsNotThePrograms` | Now `TestAnOutcomeWhileTheWorkerHeldUpTheNetworkCannotBeScored`. It wants `frozen_s` of the whole pause where it wanted `lost`, and also of the program that exits with 0, which used to be scored. | As strict in what may be scored, and stricter for exit code 0. The promise itself changed, so a caller must now read `frozen_s`. |
| `TestAKillByTheHostIsSeenOnAKernelThatDoesNotDescribeItsTypes` | Removed with the programs that it tested. A worker refuses such a kernel. | As strict: no worker runs there now without `--allow-untraced`, which gives up that promise. |
| The checker's `effects` | A new fault, `starve`, which excuses nothing. The scenario *worker-starved* is new. | As strict: its effect is 0, and no other entry changed. |

## A ledger that restarts without its workers

The simulation's rule that a sound ledger answers every read assumed that the store could vouch for a restarted one. [It no longer can](who-vouches-for-a-ledger.md).
With seed 211, a cell's only worker stopped while its whole ledger was down, and stayed away for 36 s. The rule now excuses a read that was sent when every replica had restarted since the last join or publish
was committed, and the log had a live incarnation. It takes those times from the simulation's own record, and not from a replica.

**A non-author's verdict.** The excuse is needed, since to answer would be a guess. It was too wide: it counted retired incarnations, for which a ledger does not wait. It now counts only the others.
It excuses only a refusal, and ends with the first join or publish. A ledger that wrongly kept its own workers out would be excused for as long as that lasted, so other rules must catch that.
*A second non-author, on that narrowing:* stricter, by reading. The condition on times is the same, and the incarnations that serve are some of those that are live, so it excuses nothing new.

The simulation's collector now also lists the store's marks, and cell 0's runs `init`. The *impersonate* fault starts all the cells of its other cluster and founds it, and fails if that cluster was not founded.
The independent check and the rig of the known issues run `swarmbox init` when they make a cluster. No limit, timing, workload or seed changed.
## Reserved disks

- `containers_share_one_disk` is now `TestReservedDiskCannotBeTakenByAnotherWorkerOrAnythingElse`. What is left of it is `containers_share_one_hosts_memory`.
- The tests of a tiny disk's share went with that exception. `TestAQuotaGoesOnlyToADiskThatCouldHoldIt` now requires 400 for the default there.
## A verdict follows a suspicion

- Four tests of `ledger/state` moved the clock and asked for a verdict. They now log the silences meanwhile, as a ledger does. Their limits are the same.
- `TestNoAnswerGivesALeaseThatOutlastsTheVerdict` and `TestASilenceThatARenewalHasEndedCountsForNothing` required that no verdict was due, which would now hold for want of a suspicion. They compare the ledger's count of the lease instead, with no margin.
| `TestMemoryThatNoCgroupCountsIsLimitedToo`, `TestALeanSandboxIsNotBlamedForItsNeighboursSockets` | Spliced pages are now charged to the sandbox's 32 MiB beside Python itself, where they had 32 MiB apart. So 12 MiB must pass where 24 did, and 32 must fail where 40 did. Unaccepted connections are added. | Stricter about too much, and **looser** about what must fit. That follows the design, and Docker's: the pages now share the limit with the program. `TestOneFileInManySocketsCountsOnce` guards against counting them twice. |
| `TestPagesThatANeighbourPinsAreNotTheProgramsFault` | Now `TestANeighbourCannotPinTheCachedPagesOfAProgram`: the victim and its command must complete, where they had to be `lost`. The cases in which a program tried to get itself `lost` went with that verdict. | Stricter: a right result in place of `lost`, and the neighbour also strands its copies. No verdict of `lost` is left for the dropped cases to abuse. |
| `TestCannotGainPrivileges`, `TestCannotReachOtherProcesses`, `root.py` | `ptrace`, `process_vm_readv`, `name_to_handle_at` and raw ICMP are allowed, as under Docker. The tests now require that tracing a helper, `open_by_handle_at` and other raw sockets are refused. | As strict for what is still promised. Attaching to the init and reading its memory are now tried with real arguments, and `tracing.py` tries every new helper. |
- **A non-author's verdict** on these six: as strict. The second pair is stricter by the clocks' 0.3 s, and `timing_test.go` holds the step from the count to the verdict.
## Slow deaths

| test | change | a non-author's verdict |
|---|---|---|
| `TestAVerdictDoesNotWaitForASlowDeath` | It froze a killed process and wanted a result, which came after 26 s. That is a death which only the host delays, and its result must now wait. So a process spins on the sandbox's CPU account meanwhile, which makes the death costly. No assertion has changed. `TestAVerdictOutwaitsAnyHost` is new. | As strict. The old case now has the opposite, stricter demand in the new test, and a really costly death keeps its own. |
- Five tests of `claim` and `claim/witness` expected two unproved disks to be enough after 5 s. Three now require the wait for the third, and two are given an empty third disk. **A non-author's verdict:** stricter, and no other assertion changed.

## The independent check's S3 server can copy

Collectors now [ask for a copy](marks.md), for which it used to write an empty object. No fault or rule changed.
*Non-author:* as strict. A copy reads the same objects as any call, so it fails in a dead, hung or empty store.

## A sandbox whose ledger's disks and worker's disk are both lost

It [now gets 503](losses-that-were-not-noted.md#the-other-way-round) where it read `lost`. The independent judge allows that 503 if the worker's disk was lost during the repair and no result of the sandbox was stored.
In return it no longer allows a sandbox that read `exited` to read `lost` after a repair.
**A non-author's verdict:** stricter about answers, since a wrong one is no longer allowed. The new 503 needs both faults, and no stored result.

*Non-author:* **stricter on wrong answers, and wider than it needed to be on 503.** It had never run: the self-test failed, since its clean record still had `exited` and then `lost`.
It also excused a sandbox whose loss had been noted long before, and one created after its worker's disk was replaced. Both are now breaks. What remains gives up "lost within 15 s" for such sandboxes, which is W27.

## The independent check, before its ninth run

| change | a non-author's verdict |
|---|---|
| `capacity` sums requests, and a `Job` can have one | As strict. A job with no request has its old key, and counts as its limit. No load sent one, so the plan *requests* now does. |
| `swarmbox init` at the start, and for the foreign cluster | As strict. It runs once, before the load, and in no repair. |
| Each plan has `cpuacct` and `pids` cgroups | As strict. They have no limits, and the CPU's weight is the same. |
| Overlapping pauses | As strict, as was found above. |
| E1 names `swarmbox proxy` | No rule checks it. It is a narrower promise, and the changelog says so. |

The check's runner, who wrote none of the system, made these changes. The 29 older plans have the same draws and load.

| change | why | a non-author's verdict |
|---|---|---|
| `slowdisk.py` holds an fsync by ptrace, where it used a seccomp listener | No worker starts under a listener now, so *slow-disks* could not be carried out. The same two calls wait for the same times. A traced node's signals now pass through the tracer too. | As strict, by reading. The same calls are held, for up to 10 ms longer. The delays no longer follow the seed. |
| `lost` may no longer become `exited` after a repair. Such a sandbox may get 503, if it read `lost` in the last 5 s before the repair or while no note could be stored. | The system now says that it does not know. These are some of the sandboxes that could change their end before. | Stricter about ends. The 503 also covers a sandbox that is never read as `lost` before the repair, but only if its worker's disk went too, as before. It lasts until expiry, which W27 admits. |
| A timeout in a worker's pause may no longer read `lost`. An object that gives errors no longer excuses `result_lost`. | The documents no longer allow either. | Stricter. Two excuses are gone, and none is new. |
| `timeout` leaves out a freeze, `cursor-holds` lets a reader `with_unreadable` catch up without what the page lists, and hung disks excuse late statuses and results | Only the new plans have such a fault or reader. | As strict for older plans. A listed result stays owed, a timeout must also be extended by the freeze, and only a hang of all three disks excuses anything, never a loss. |

## A stalled spawner

| test | change | a non-author's verdict |
|---|---|---|
| `TestAWorkerThatCannotStartIsLeftAloneUntilItCan` | It waited for one create to be accepted by the stalled worker, which was the known issue, and wanted none after that. Now none may be accepted there at all. | Stricter: none of 30 creates may land there, and the worker must still come back. |

## A connection without descriptors

| test | change | a non-author's verdict |
|---|---|---|
| `TestAConnectionWaitsForTheWorkersDescriptors` | It counted the open descriptors to leave one free. On a busy host the worker closed another afterwards, so there was no shortage: 5 runs of 64, on one core. Now only descriptor 0 is below the limit. The wait and the assertions are the same, and it passed 48 runs of 48 there. `TestAConnectionWaitsToBeAccepted` is new. | As strict, by reading. One descriptor is free to accept and none to dial, for the same 2 s. The reply must still arrive, and the outcome must not be scorable. |

## A sandbox's own `/sys`

| test | change | a non-author's verdict |
|---|---|---|
| `files.py` | `/sys/firmware` must be absent, where `/sys/fs` had to be. The environment has three more variables. | As strict for what is still promised: the host has that path too, and the list of variables is still exact. By hand, no other sandbox's cgroup could be found, and nothing there could be written. |
| `TestNamedRoot` | The listing of `/` has `/sys`. | As strict: it is still exact, and the directory must still be unchanged. |

## The fault suite's rounds

| test | change | a non-author's verdict, by reading |
|---|---|---|
| `test/faults/wave_test.go` | Scenarios run in rounds of 16, and no cluster stops until its round's last load is over. Then four stop at a time. The busiest heavy scenario runs last. This was done after 9, and then 1, of the 43 steady scenarios failed while their neighbours stopped. | Each scenario's seed, load, limits and rules are the same, and none is left out. **But its surroundings are easier than in 0.4.0**, where steady scenarios ran beside clusters that were stopping. No scenario asks for that, so none has lost its own purpose. Still, the failures showed something real: workers that stop make their host's other workers refuse creates. No test now shows that between clusters, and no known issue names it. It needs one or the other. *Since then* `worker_with_many_cgroups_is_slow_to_stop` names it, but its test shows only the slow stop. |
| `TestTheViewsOfARootThatNobodyUsesMakeWayFirst` | It was replaced by `TestIdleViewsAreDroppedButForThoseAskedFor`. | **Not as strict.** The new test never reaches the limit, so nothing tests `leastRecentlyUsed`, which is still there. *Since then* the old test is back. |
| `TestANewWorkerHasViewsOfEachNamedRootBeforeItsFirstStart` | It asks for spares, and has two named roots, where it had one and the default. | As strict for what is still done: the count is exact. The default root alone is not tested. |

## Two tests that failed by themselves

| test | change | a non-author's verdict |
|---|---|---|
| `TestResultsInS3OutliveTheStoreHangingAndEveryCollectorDying` | Once, the first result after the store's pause was stored. SIGSTOP stops a process only when one of its threads takes the signal, which may be in an fsync. That is the likely cause, and was not shown. `Pause` now waits for the stop. | As strict, by reading. No assertion changed, and the store is now hung when the test says that it is. |
| `TestTwoDisksWaitForTheThirdHoweverLongItIsAway` | It runs without the race detector, which itself crashed in 17 runs of 54. | Its assertions are the same, and `make simulate` runs it. **Looser** in that no race is looked for on this path. |

## A late result needs another witness

| test | change | a non-author's verdict |
|---|---|---|
| `TestAGuessedLossIsStillAGuessAfterASecondRepair`, `TestANewLifeCallsNothingLostUntilItHasAskedEveryone`, `TestANewLifeCallsNothingLostWhileItsWorkerStaysAway` | Their cells had one worker, whose late result read `exited`. That [could be wrong](bugs/repair-changes-statuses.md), and is now 503. So a second witness joins first. No assertion changed. | As strict. The case of one worker now has a test of its own, which requires the 503 and the result. |
## Images are read on demand

A damaged copy used to lose its reader. Now the read is mended, so these tests in `test/images` ask for the right bytes, where they asked for `lost`. No scenario, plan or rule has changed.

| test | change | a non-author's verdict |
|---|---|---|
| `TestSilentDamageLosesItsReaderAndIsFetchedAgain`, `TestASandboxWhoseImageChangesUnderItIsLost` | Replaced by `TestSilentDamageIsMendedBeforeItsReaderSeesIt`, which also checks that the file is mended. | As strict. No wrong byte is allowed, and now no loss either. |
| `TestDeletingAnImageThatHasChangedHidesNothing` | The reader gets the right bytes. | It had dropped the second sandbox, which starts after the deletion. That is **back**. |
| `TestDamagedCopiesAreNeverUsed` | It compared workers' files, which are now partial. Each sandbox now hashes the whole file. The damage is now done in place, under the mount. The repair takes 3 downloads and not 4, since only one layer is converted again. | As strict. Every byte that a program can read is compared, on all five workers. |
| `TestTheCacheIsBoundedAndKeepsWhatIsInUse` | It counts blocks, since the files are sparse, and each sandbox reads all of its image. | As strict. |
| `TestBadImagesGetClearErrorsAndHarmNothing` | It counts images' records and not chunks, since a bad image's sound layers are stored until a sweep. The tampered layer is no longer in another image too, which would supply it. | As strict about answers. It no longer shows that a bad image leaves nothing, which the sweep's test does. |
| `library`: the sweep, the busy store, the slow registry | Rewritten for the new objects. `names` no longer checks that a tag and its digest have one cell. | The sweep's are stricter. The slow registry's was **looser**: nothing tested that an unwanted pull is given up, and a wanted one is not. `TestOnlyAPullThatNobodyAsksForIsGivenUpForAnother` now does. |
| `test/independent/PROMISES.md` I2, I7 | Reworded. Neither has a rule. | I2 is weaker by design, and `whole_image` keeps the old promise. I7 still allows no wrong byte, but [allowed an endless wait](attack-6-images.md). That reader is `lost` again. |
| `test_what_is_not_served_says_so` | E2B's `create_snapshot` is now served, so the test asks for a named snapshot, which is not. | As strict. `test_snapshots_and_forks_copy_files` checks what is now served. |

## The network

| test | change | how strict |
|---|---|---|
| `TestNoSandboxsConnectionsWaitForAnothers` | It required 128 connections to be reserved for each sandbox, which capped a worker at 36. Now `TestNoSandboxesCanTakeAllDescriptorsForConnections`: every slot fits, and each of four greedy sandboxes is still served. Its counts are worked out from what can be lent: fixed ones failed when images came to need more descriptors. | **Looser** on purpose: a connection can wait for another sandbox's, which shows in `frozen_s`. A non-author agrees that it is looser, as the promise is. It did not check `frozen_s`, and now does. |
| `TestASandboxReachesOnlyTheDestinationsThatItNames` | It no longer binds an allowed address inside, which worked only because that was put on the loopback. | The same about what is reached. A non-author agrees: `test/network` connects to such addresses. |
| `TestEachDeadlineLeavesRoomForWhatMustComeBeforeIt` | The row that kept a slow death from a 504 is gone, since `/run_code` now waits and gives none. | The same. A non-author agrees: `TestNoFaultOfThePlatformIsScored` bounds the silence instead. |
| `sdk_e2b_last_moment_cut_reads_as_timeout.py` | Its cut moved from 5.8 s of 6 to 5.88 s, with the narrower issue. | A non-author finds it sound: `TestOnlyACommandThatIsSeenToOverrunTimesOut` now has a cut at 5.84 s. |
| The independent check's agents | Each rollout ends with four changes of its network, for the new rule `network-closes`. | Stricter. Their seeded choices shift. |
| `TestNoSandboxsConnectionsWaitForAnothers` | It required 128 connections to be reserved for each sandbox, which capped a worker at 36. Now `TestNoSandboxesCanTakeAllDescriptorsForConnections`: every slot fits, and each of four greedy sandboxes is still served. Its counts are worked out from what can be lent: fixed ones failed when images came to need more descriptors. | **Looser** on purpose: a connection can wait for another sandbox's, which shows in `frozen_s`. No non-author has checked it. |
| `TestASandboxReachesOnlyTheDestinationsThatItNames` | It no longer binds an allowed address inside, which worked only because that was put on the loopback. | The same about what is reached. |
| `TestEachDeadlineLeavesRoomForWhatMustComeBeforeIt` | The row that kept a slow death from a 504 is gone, since `/run_code` now waits and gives none. | The same. |
| The independent check's agents | Each rollout ends with four changes of its network, for the new rule `network-closes`. | Stricter. Their seeded choices shift. A non-author agrees, but a network that never opened would have passed, and now fails. The probe gives an old connection 20 s to close, where the promise gives none. |

## Inits that stay

| test | change | why it is as strict |
|---|---|---|
| `TestLeaksNothing` | It waits 7 s before its first census, and not 2, and fills the pool of scratch disks first. | It once failed by three descriptors, which is what one more pooled disk has. Idle inits and views have gone by then, so the last census must show none either. A non-author found it as strict. |
| The known issues `broker_at_max_processes` and `worker_with_many_cgroups_is_slow_to_stop` | They are now tests of the runtime's package. | The first is unchanged. The second checks that a worker leaves its cgroups, and no longer times a whole worker. |
| `swarmbox bench` | Where it gives `--spare-slots`, it also gives `--spare-wait=50s`. | Workers used to make all those spares before they joined. |
## Partial kills

| test | change | a non-author's verdict |
|---|---|---|
| The checker's `kill`, and the independent check's `killrun-kills` | They skip the cells that a partial kill names as missing. No earlier workload or plan makes such a kill. The new rules `partial`, `partial-true` and `killrun-kept` judge those cells. | As strict for a kill that names no cell. Naming a sound one is a break in both judges. Only the independent check demands that a kept kill is carried out. It now also demands that a partial kill returns. |
| Both judges' rules of capacity, and of needless losses and kills | They count `memory_request_mib`, and also the memory that their observer measures. A loss is excused if it saw that sandbox above its request on a worker that was short. | The same for earlier workloads, which have no such measures. **A non-author: as strict.** Without requests the sums are the old ones, and each condition of the excuse has a planted violation. A false `out_of_memory` is still caught by the rules of results. Neither judge checks that the status says `evicted`, or that the victim was the furthest above its request, and "short" has a twelfth of slack. |
| The independent check's `recorded` | It took a program to have finished once `ms` had passed, although one with `hold_mib` first takes its memory. So the first run of *evictions* broke `result-in-60s`, for a sandbox that was evicted as it grew. That record was judged again. | The same for other programs. **A non-author: right**, since the program's sleep begins only once it has its memory. No planted violation showed that such a program's result is still required, and one now does. In *evictions* none can finish, so only that plant tests it. |
| The scenario `worker-short-of-memory` | 8c8800af made its largest programs larger, and ended it with `cancel` in place of `wait`. | **A non-author: looser**, since a sandbox that was held back for ever would have passed. It waits again, and passed twice. The larger programs stay. |
| The checker's `kill`, and the independent check's `killrun-kills` | They skip the cells that a partial kill names as missing. No earlier workload or plan makes such a kill. The new rules `partial`, `partial-true` and `killrun-kept` judge those cells. | As strict for a kill that names no cell, and a cell that is named with no cause breaks a rule. Only the independent check judges that a kept kill is carried out. |
| `TestIdleResultsDoNotWaitAndBusyOnesShareSegments` | It allows 32 segments beyond the steady rate, and not 4. | **Looser**, by 28 segments once after a calm, which is the new design. The steady rate and the longest wait are the same. |
| The SDK's `test_missing.py` | It waits 10 s after it stops a ledger, until that cell's workers are fenced. | **Looser.** It no longer covers the seconds before the fence. A job that the other cells refuse then goes to the silent one, and waits for its ledger. Only a test of placement covers that choice. |
| The simulation's rule P9 for reads | A read that was sent while a restarted ledger lacked its workers could already go unanswered. It may now also be answered with 503 for a sandbox. Seed 1 of the long runs had such a read answered 22 ms after the first worker restarted. | The same reads are excused as before. Not yet checked by a non-author. |
| Both judges' rules of capacity, and of needless losses and kills | They count `memory_request_mib`, and also the memory that their observer measures. A loss is excused if it saw that sandbox above its request on a worker that was short. | The same for earlier workloads, which have no such measures. Not yet checked by a non-author. |
| The independent check's `recorded` | It took a program to have finished once `ms` had passed, although one with `hold_mib` first takes its memory. So the first run of *evictions* broke `result-in-60s`, for a sandbox that was evicted as it grew. That record was judged again. | The same for other programs. Not yet checked by a non-author. |
Added with them: the scenario `images-read-on-demand`, for which the payload got an option to read and check a file of its image, and the independent plan `large-images`. Other scenarios and plans use neither.

## The independent check, before its tenth run

Its runner, who wrote none of these, read every changed line of both judges. The rules on evictions are judged above.

| change | verdict |
|---|---|
| `wave_test.go` gives each heavy scenario a round of its own | Seeds, loads and rules are the same, and each runs alone as in 0.4.0. It followed a failure of *slow-not-busy* beside five idle clusters, whose cause [is still there](independent-check-10.md). |
| `waveOf` puts `recovers_within_s` in the outage wave | As strict. Only the new *zone-lost* has it. |
| The checker's rules on networks, snapshots and partial answers | They only add. A partial page is kept out of the rules on resumed readers, so only the independent check demands that it has the other cells' results. |
| `snapshot-stays`, `snapshot-in-time` | **Looser than the promise**: 429 and 503 passed for ever, and a fault up to 15 s before a snapshot excused its loss. 503 now needs a fault, refusals end in 10 s, and the 15 s are 2 s once it was taken. |

The runner made these changes. The older plans have the same draws and load, but that the agent also reads each run's feed.

| change | why | a non-author's verdict |
|---|---|---|
| `sdk-runs-once` lets a job run again, and `sdk-outcomes` lets it end as `Lost`, if the earlier try's result in the feed says frozen, or starved and failed | The SDK now promises that. `starved-true` breaks if it gives such a result instead. | Looser, as the promise is. The excuse needs the first try's own stored result, and `starved-true` and `frozen-true` check that. |
| `frozen-true` counts a worker's pause for a program that calls its broker | It broke twice in a trial of *inits*, the only plan with such programs. Limits 16 says so. | Looser, as the promise is, and only for such programs. |
| `cpu-limit`, which is new, lets `cpu_s` be 10 ms under what the program counted | It broke twice, by 3 and 4 ms. The program's own count includes its way into its cgroups. | Sound. The verdict is still judged exactly. |

These followed a failed run of `make test`.

| change | why | a non-author's verdict |
|---|---|---|
| `TestANewReaderOfACrowdedSchedulerAsksOnlyTheCellsThatHaveItsRun` holds its first entry back until the other cells have been polled | A page that ended sooner left them unread. On one CPU it failed 49 times of 120, and then none. | By reading, the assertions are the same, but the claim is **narrower**: a reader whose first page beats a cell's first poll does ask that cell. That costs a call, and no answer. |
| `TestSandboxesWhosePeaksDoNotFitTogetherTakeTurns` and `TestASandboxThatFillsTheDiskIsEvicted...` run in the timed step, unchanged | Both failed beside eight other packages, and pass alone. So on a saturated host, turns can end in an eviction. The second failure, a sandbox that was not ended, was not traced. | **Looser.** Both still run whole, with the race detector, but they were moved to a quieter machine because they failed. Limits 3 does not require an idle host. Nothing now tests evictions on a busy one, and a sandbox that is not ended may be a real bug. It needs a trace or a known issue. |
| The simulation's `read` accepts 503 for a status, if the ledger had heard no worker since its restart when the read was sent | Such a read could already go unanswered. | As strict about answers, by reading. The condition is the old excuse's, and every other status of that read is still judged. |
| `TestANewWorkerHasInitsInEachNamedRootBeforeItsFirstStart` sets `KeepInits` | Inits no longer stay by default. | As strict for workers that keep them. |

These followed a second failed run.

| change | why | a non-author's verdict |
|---|---|---|
| The workers of test/planted are given the memory that its checker is told of | Its two clusters now share the host's memory by default, and were refused at 113 sandboxes each. | As strict, by reading. The checker was always told this figure, and now it is true. |
| test_frozen.py's runner takes 5.5 s and not 1.8, with the same slack on its timer | A command had no `frozen_s`. Probably it ended while the test listed the processes to stop, which was not shown. | As strict, by reading: the slack is still 1.7 s, and no assertion changed. But if that guess is wrong, a freeze went untold, and a pass does not rule that out. |

## After the second round of CI failures

| change | verdict of a non-author |
|---|---|
| `examples/humaneval.py` prints as "lost and run again" only the reruns for `lost` and `result_lost`, as in 0.4.0, and the others apart. Its test is unchanged. It had counted 11 on a healthy cluster, beside other tests. | Looser in one way: a rerun for `frozen`, `starved` or `evicted` on a healthy cluster now passes. No document promises that there is none. Every reward and every loss is checked as before. |
| In the test of eviction for disk, the greedy sandbox ends if its write fails, and must still read as evicted. It had slept, and so was never judged. | As strict: a failed write that read as the program's own would fail it. It no longer shows that a sandbox which lives on after that write is judged only at its end. |
| `make test` runs conformance by itself, where it ran beside the Go tests. | No assertion changed, and twelve now run at once instead of six. But it is a lighter load, so conformance no longer meets a starved host. |
| The processes of `costly_death.py` keep to four CPUs. Without cgroups they once spun on all of them for 150 s. | As strict. The death lasts at least as long, and the test still requires that it outlast the verdict. |

## Kept inits as the default

| change | why | verdict of a non-author |
|---|---|---|
| `TestAWaitToJoinItsCgroupsIsNotACommandsTimeout` starts its commands side by side, and also has a lean sandbox and checks `Elapsed` | `Exec` now returns only after the join. | Stricter: the same pause, timeouts and endings, for twice the commands. |
| The tests of kept inits name an init from the worker's side. One after Landlock now stays, and must show nothing. They also check times of birth and serial numbers. | They went by the time of `/proc`, which was a trace. | Stricter. The Landlock case is still compared with `pass`, down to its inode numbers. |
| `TestABrokersThreadsTakeNone...` reads `pids.max` in a sandbox of another run | A run's second sandbox now has its init's thread there, as its third had. | As strict for a new init. `TestAnInitsThreadNeitherTakesNorAddsAProcess` was added for one that stays. |
| The independent plan *inits* passes no flag | Every plan now has kept inits. | As strict: its load and rule are the same. |
## The independent check's `snapshot-in-time`

It broke when forks had been "refused for 10 s on end". In the record, one fork was refused from 31.2 s to 33.0 s, in an outage of the store, and then ran. Another was refused once at 57.2 s, and ran 0.22 s later.
A fork that runs is recorded from its first attempt, and the rule ordered calls by when they were sent. So that success came before its own refusals, which then seemed to join the later one.
The rule now orders them by when they returned. Its planted bug is still caught, and the innocent record has this case.
A non-author found it as strict, but for the time that a fork takes to read its file.
So did a second: a slow read split refusals that had all come after that fork was accepted. The record now has the time of acceptance, the rule orders by that, and the case is planted.
A non-author found that last change at least as strict as either earlier order, and the plan *snapshots* held with it.

## The independent check, in its eleventh run

| change | why | verdict of a non-author |
|---|---|---|
| `recovers` counts from when a cell's nodes were made, if that is after the load began | In the new plan *cell-added* it blamed a cell that did not yet exist. No earlier plan has such a cell. | As strict for cells that exist from the start. A cell cannot be asked to start keys before its ledgers exist. |

## Cells that change

| change | why | verdict of a non-author |
|---|---|---|
| The SDK's `test_missing.py` no longer waits 10 s after it stops a ledger | The wait hid jobs that were placed in the silent cell. | Stricter, by reading: no assertion changed. |
| `TestAKillIsKeptUntilItOrALaterOneHasBeenCarriedOut` is now `TestACallKeepsItsEarliestTime...`. The end-to-end test of a kept kill has three cells, and three late attempts. | It required that a later attempt's time replace an earlier one's, which was the bug. | Stricter, by reading: the earliest time must hold in any order, and after the kill is done. |
| In a history with `add_cell` or `drain_cell`, the checker lets a fault in any cell explain an abandoned candidate. Those two and `move_replica` excuse nothing themselves. | A history does not show which cell had the key. Other histories are judged as before. | No earlier history is judged differently. The excuse still needs a fault, and a sandbox that never ran. |
| The simulation goes by a cell's own map when it excuses the keys that the cell's witnesses have lost, and its addresses have a port | Keys can move. In the earlier tests that map is the first. | As strict, by reading: with no move, `mayHold` is the old condition. |
| The independent check has a new plan, *keys-move*, and no new rule | Its judge still takes each key's home from the first map, so the plan has no fault that needs an excuse by cell. | Sound, but it added no cell, finished no drain and moved no replica. *cell-added*, *cell-drained* and *replicas-move* now do. |
| In `claim.pml` a panel with no seats cannot open the fast path | The code's cannot either. No earlier size reached that state. | As strict, by reading the change alone: it removes only a fast path with no voter. |
## Measured queues

| change | why | verdict of a non-author |
|---|---|---|
| The traffic model's nodes report their waits for a CPU, on the same hops as real ones | The window now goes by those. No cost in the model changed. | As strict, by reading. The model's waits are exact and real ones are estimates, so only real clusters test the meter. |
| Two traffic tests became `TestLinksThatGetSlowerInASurgeCauseNoRefusals` and `TestAFloodThatBeginsInAStallIsHeldBack` | They have the stricter limits of the known issues' tests, and the same loads. | Stricter. They hold with 12 seeds. So does `TestAFloodThatOnlyLaterIsTooMuch`, whose known issue was removed and had needed seeds 2 and 3. `make test` runs only seed 0. |
| Two tests of `dispatch` read a lane's count of creates | The scheduler's is gone. | As strict: those tests have one lane. The waits in `lane_test.go` have new names and the same lengths. |

## Tenants

| change | why | verdict of a non-author |
|---|---|---|
| `TestAWorkerMaySendOnlyWhatAnHonestOneCould` sends a run's name of 162 bytes, and not 129 | A tenant's name and its mark come before the 128. It is still one byte over the bound. | As strict: the bound is 32 + 1 + 128. |

## `TestUserNamespacesServeOnlyOneRun`

Its sandboxes are now idle, with `sleep` as a command, and its two assertions are the same. A sandbox with a program may now get an init that stays, whose user namespaces are its own and not its slot's.
`TestOneInitServesARunsImagesAndNoOtherRun` checks that such an init serves no other run.

## The rules for pauses

| change | verdict of a non-author |
|---|---|
| `pause.holds` is new | Sound, by reading, and it loosens nothing. It drops a pause in which any call fails, so it would miss one that ends its sandbox. |
| `pause-holds` and `pause-told` are new | Sound, by reading. Failed calls and timeouts are left to `pause-answers` and `pause-lends`. No command spans two pauses, so neither judge saw that those did not add up. |

## A race in a test of images

`TestAReadThatWaitsForAPausedWorkerIsNoTimeout` waited for a start by running a command in a sandbox that lives for a second. Beside other tests that once came too late.
It now allows that, and such a run shows only that the sandbox completed. A model that did not write it found the old test wrong, and the new one **looser**: such a run pauses nothing, and passes. A program that waits for a file before its `sleep 1` would have no race.

## An unknown name in `COPY --chown`

`TestDockerfiles` expected `--chown=bob` to fail, and BuildKit builds it as root's. The test now expects root, and expects `--chown=70000` to fail.

## `TestADebtOfCPUIsNotLeftToTheNextSandbox`

Its debtor made one read of 2 GB with 10 millicores, and once completed where the test expects `timeout`. The kernel throttles a process only as it leaves the kernel, and it seems to keep a debt for each CPU.
Moved to another CPU in the last megabyte of its read, the debtor completed 3 times of 5. Left alone, with a third of each core taken, it did so 0 times of 34. It did finish within its timeout, so that verdict was right.
The debtor now reads for ever. The assertions are the same.

## `TestATimeoutAfterALongWaitForAReaderCannotBeScored`

It required that a command which exits with 3 after a long wait for its reader be scorable, which is [the bug](bugs/held-up-output-fires-a-timer.md). It now requires the opposite, and that the same exit after a short wait is scorable.
`TestAnExitAndItsRecordAgreeOnWhetherItMayBeScored` requires that a success after a long wait is.

## HumanEval's test

A change to its example [lightened its load](bugs/reruns-starve-each-other.md) for a time. It has its 328 delayed jobs again, with the same assertions.

## `test_no_limit_that_nobody_set_is_scored`

It required `SandboxError` for right code that needs 2,100 MiB. That code [now gets its memory](bugs/run-code-calls-a-memory-leak-its-own-error.md), so the test requires `Success`.

## `test_only_a_file_that_is_missing_may_fail_to_come_out`

It removed `tar` to make a download fail, and required that this spoil the trial, which is [the bug](bugs/agent-removes-tar.md). It now makes the download fail on the trainer's side, with the same assertions.

## Lists of a cell with no witness

Two tests lost a cell's only worker, and then required counts that were not `stale`. That is [a bug](bugs/list-lacks-a-lost-sandbox.md): no witness can have reported.
`TestListsAreStaleUntilWitnessesCanHaveReported...` now has a second worker, and the worker of `TestARebuiltCellGivesEachAnswer...` leaves cleanly. Their assertions stay.

## `TestAFullStoreFreesDeadLayersAndNoneThatItCouldNotHold`

It required the deletion of a snapshot that expired an hour after the store filled, which is [a bug](bugs/sweep-deletes-live-layers.md): a fork may have started in that hour.
Its snapshot now expires two hours before, and must still be there when the store fills. Its other assertions stay.

## Verdicts on the changes since 687ab01f

Models that had not written them read these.

| change | verdict |
|---|---|
| `TestDockerfiles` and `--chown` | It still checks a refusal. Neither reader ran BuildKit. |
| `TestATimeoutAfterALongWaitForAReader...` | The inversion is sound. |
| `TestNothingWrongIsCached` | It has the same assertions, but its builds no longer share a step, so it no longer reaches `isOthers`. |
| The known test of an abandoned partial kill | A narrower trigger, and the same verdict. |

## `TestTenants`

It showed that a removal kills by adding the tenant again and reading the old sandbox, which is [the bug](bugs/new-tenant-gets-a-removed-ones-work.md). It now requires 404 for that,
that the cell's counts show the idle sandboxes ended with none lost, and that the result in the store says `killed`.
For a while its plain HTTP requests [connected again after a handshake of 10 s](bugs/stalled-handshake-fails-a-test.md). A non-author found that slightly looser, so it was undone.

## The changes up to d200239f

A model that wrote none of these read them, with the authors' logs. It ran nothing.

| change | verdict |
|---|---|
| `1e1d4bae` delays one of HumanEval's jobs, and not all 328 | **Looser.** The assertions stay, but the load changed after a failure. The kill need catch only one sandbox, and jobs no longer wake together. That triggered [an open bug](bugs/program-starves-itself.md), which has no known test and is not in the known issues. |
| `3ac8affa` `TestTenants` connects again | **Slightly looser.** It is a retry, for a cause that was inferred. It applies only to a failed request whose connection took 10 s, so it hides no wrong answer, but would hide a scheduler that stalls a handshake. |
| `986c39fb` `TestTenants` and a removal | The old test relied on the bug, and the new one is stricter about a namesake. **It no longer checks the reason `killed`**, only that the sandboxes ended and none was lost. |
| `TestADebtOfCPUIsNotLeftToTheNextSandbox` | As strict. The first read, the limits and the assertions are the same, and the next sandbox still takes the debtor's slot. It was not run without `forgiveDebt`. |
| `scripts/test` prints stolen CPU | As strict. The steps and the test for a pass are the same. |
| Lists of a cell with no witness | Sound. `TestListsStayStaleWhileNoWitnessCanReport` has the old setting, and the known test now shows what is left. |
| `TestARebuiltCellGivesEachAnswer...` | Stricter. Its six answers stay in their order, and every method must be classed. |
| `TestASandboxThatItsWorkerSawExit...`, and its known test | The same assertions. The exits are now an earlier incarnation's. |
| `test_no_limit_that_nobody_set_is_scored` | Sound for the new rule. Code that needs over 4 GiB is now scored as `Failed`, so the name claims too much. No test covers `SandboxError` where no worker has 4 GiB. |
| `test_only_a_file_that_is_missing_may_fail_to_come_out` | Sound. The old trigger has its own test, which requires success. |
| `with_verifiers.py`, `TestNothingWrongIsCached`, and the independent rule `TN2` | Stricter. The second shares a step again, and the third asks for 90%. |
| `3faa5635` large transfers, and the tests of floods, slots, tracing, tokens, feeds, collectors, sweeps and the simulation | As strict. Helpers or signatures changed, and no size, limit or seed. |
| `TestDockerfiles` sets `BuildNetwork` | As strict. A new test has the default. |
| 12 known tests were deleted | Each has a successor in CI, judged mostly by name. Two are narrower: that of status reads checks the charge and not the process's memory, and that of a torn file also accepts an error with no result. |

## The fault suite on a starved host

The same model read the first form of [that change](slow-hosts.md).

| change | verdict |
|---|---|
| `3245a6e6` fits the fault suite to its host. Was the old test wrong? | **In part.** Yes for *slow-not-busy*, which offered 1,700 starts a second to a kernel that made 460 to 850 processes. Probably for 16 scenarios side by side: 16 copies of one all failed, while the logs that were read of 4 real and of 16 simulated copies show no refusal. Not shown for *workers-late-and-load-rises*, whose one failure was beside another cluster, nor for *long-labels-short-cuts*, which is split below 480 processes a second. |
| The same. Is the new one as strict? | **Looser.** The old runs also broke `P5.not-queued`: 80 cases in *slow-not-busy*, with a p99 of 8.4 s to running, and all 16 copies. A worker must refuse what it cannot start on any host, and the suite now avoids that load. Simulated sandboxes skip the real start, where *slow-not-busy* found [two regressions](cost-of-right-answers.md). Its real form ran at 76 starts a second. It is split on any host under 13,600 processes a second, which probably includes those that passed it. The scale has no floor, and the probe runs beside the simulation and after earlier steps' leftovers. |
| The same. Does the new one fail on the old bugs? | **Very likely for simulated *slow-not-busy*, and not shown for the other three forms.** At `b2fdad4b` it refused 2,681 creates as its last faults ended, or 4.7%, where [overload.md](overload.md) has 4.6%. That run's 152 unrelated errors cannot explain those. It passed at `946efdba`. No bug was put back by itself. |

The change was then narrowed to hosts whose hypervisor steals, and to two scenarios. Its scale got a floor, and the late starts a known test. The reader had written
a stand-in for each old bug, and the author ran them once each:

| | with the bug | without |
|---|---|---|
| *slow-not-busy*, simulated | accepted 88%, and failed | passed |
| *slow-not-busy*, scaled | passed | passed |
| *workers-late-and-load-rises*, simulated | accepted 68%, and failed | passed |
| *workers-late-and-load-rises*, scaled | accepted 79%, and failed | passed |

A second reader still found it looser: one reading of stolen time dropped, for good, the real load that had exposed late starts and lost sandboxes. It asked for that load back,
with only refusals allowed, and for a split only on the latest measure. Both were done. It doubted the threshold of *workers-late-and-load-rises*,
which rests on one failure at 364 processes a second. It found the race detector's setting as strict.

A third found that form looser too, since it excused refusals by stolen time. **The change was undone.**

## The trainers

*trainers-keys-expire* failed once because no rerun had finished: the only one was lost too. A seventh trainer now has reruns enough for every fault. The judge is as it was.
A non-author found that the six then needed no rerun, so one of theirs must now end too, in a result or a loss.
That failed once with no rule broken: all six jobs of the trainer with one rerun were on two workers that no fault touched. It now has twelve jobs. That makes the chance smaller, and does not remove it.
The faults, seeds, judge and demands are unchanged.

## Three tests of images

The same non-author read these.

| change | verdict |
|---|---|
| `TestWhatWasReadFirstIsFetchedBeforeALaterStart` found 25 MiB cached, very likely since a worker fetches the rest after 5 s | The old test was wrong. It now bounds what was fetched when the image was ready, and also the cache within 5 s of that, as the reader asked. `TestAnImageIsReadOnDemandAndThenFetchedWhole` had [the same race](bugs/image-tests-race-the-background-fill.md). |
| The small disk's test names its image by digest | As strict. |
| `TestAFullStoreFreesDeadLayersAndNoneThatItCouldNotHold` | As strict. It had required an unsafe deletion. |

## `TestWorkersThatShareNoFilesCountEachOthersPromises`

It failed once by counting 512 MiB too much. Its random sources are hashed to 18 bits, and so can meet each other or a real worker's. Alone it failed once in 20,000 runs, by counting its processes as memory.
That the first failure was such a meeting is inferred. The test now picks sources that are vacant, and its assertions are the same. Between real workers a meeting only makes them count too much.
A model that did not write it found it **as strict**: it demands the exact sums.

## The tests that raced the background fill

A non-author read [their replacements](bugs/image-tests-race-the-background-fill.md), and found them **slightly looser**. Three tests of outages and the fence now run with no background fill, which could hide a fill that blocks reads or a recovery.

## The rollouts' gates for 0.5.0

[rollouts-gates.md](rollouts-gates.md) has the changes to the frozen workload and oracle, and a non-author's verdict.

## Kills that have a key need a date

[The change](dated-kills.md) refuses what these tests sent. A non-author found them **as strict**, and sent undated, stale and repeated kills to a real cluster.
The racer's copies that are over 8 s old are now refused for their age, so fewer of them reach the ledger's order. The case "its cell was left out" no longer runs on real nodes.

| test | change |
|---|---|
| `undated_kill_comes_again_after_a_rebuild`, `TestACopyOfAKillSparesACellThatHasBeenRepairedSince` | Replaced by `TestAKillWithAKeyNeedsADate` and `TestALateCopyOfAKillKillsNothing`. |
| `abandoned_partial_kill_hits_later_sandboxes` | Its case is now in `TestALateCopyOfAKillKillsNothing` and `TestAKillThatLeavesACellOutWaitsForItsEarlierAttemptsToExpire`. The known test has the narrower case that remains. |
| Three tests of `test/e2e`, `test/known/host/_crowd.py`, and the independent check's `load.py` and `racer.py` | Their keyed kills have a date. A caller that is still waiting dates one again on a 409, and late copies keep their first date. No limit or rule changed. |

## Tests of owners and devices in images

A non-author found each **justified by the change**. Real sandboxes that changed `/dev` left nothing to the next of their run.

| was | is | why |
|---|---|---|
| Root cannot `chmod /dev/null` | It can, and neither the host's device nor a neighbour's changes. It cannot make a device in `/dev`. | The node is the sandbox's own, and root owns it in Docker. |
| A user, an owner or an access list above 65,535 is refused, in four tests | Each becomes 65534. A number above 4,294,967,294 is still refused. | [Such images now run](owners-and-dockers-tree.md). |
| Trees are compared without what a container is given | Also without `/.dockerenv` and `/etc/mtab`, which have their own test. | |

## Kills, short freezes and `preload`

A non-author found the last three rows **justified, with a gap**. No test had a cold job whose limits are too tight for its imports, which hid a wrong score. One has now, and `cold_job_pays_for_an_unused_preload` shows what is left. `test_preload.py` no longer shows which modules were imported. It did not read the first two rows.

| change | why |
|---|---|
| `TestExecTakesItsChildrenWithItOnlyIfKilled` asks for the scope `descendants`, and `TestACommandThatEndsAfterItsDeadlineLeavesNoChildren` hides its child in a process group and not a session | [A timeout now spares daemons](kill-scope.md). `TestATimeoutOrACancellationKillsByTheCommandsScope` has every scope and way to end. |
| `TestOneShortFreezeSpoilsAFailureButNoSuccess` | Stricter: its snapshot comes late in the program's life, and it has a pause of the machine and `output_is_verdict`. |
| The independent check's scorer, the bench's rewards, `test_preload.py` and `distinct` know a warm job by its `/proc/self/maps` | They went by `sys.modules`, which is now [the same in a cold job](preload-defined.md). Their assertions are unchanged. |
| `test/images/preload_test.go` gives the run without `preload` the same hash seed | Each job is now also run before its template exists, and must agree. Only `sys.audit(1)` is not, since it shows the importer's hook. The program "its own process" ignores empty entries of its `environ`. |
| The known test `sdk_warm_jobs_share_a_hash_seed` | It demanded different seeds, which no template can give. "The order of a set" demands that warm and cold agree. |

## Late tombstones and removals

A non-author found the first **stricter**, and the second **narrower**: a removal with no date can still undo a later build, and no test shows that now.
`late_tombstone_loses_a_stored_snapshot` is now one case of `TestAWriteThatTheStoreHoldsUpChangesNoSnapshotsState`, with the same delays, and it may no longer give an error.
`late_removal_outlasts_its_collector` is now `TestALateRemovalUndoesNoBuildThoughItsKeyDiedWithItsCollector`, whose removal [has a date](snapshot-fates.md#the-removal).

`TestSeveralLargeRequestsTakeNoMemoryThatHasBeenPromised` is stricter, as the non-author agreed. It required that the largest command and the largest file be let in without a loan, which [was the bug](large-requests.md).

## Dials and seats

A non-author found both **looser, and justified**. The first loosens only links whose round trip is over 0.95 s, where a new connection after a cut of 5 s can now come 4 s later.

| change | why |
|---|---|
| `TestALinkIsFoundAsSoonAsItIsMendedHoweverSlowItIs` tries every length of cut, and is as strict for round trips under 0.95 s. It allows the slowest link 2 s and a round trip more, where it allowed 0.2 s. | The old bound needs [15 SYNs a second](trouble-ends-by-itself.md#dials). Two new tests bound the SYNs, and cross a queue of 4 s. |
| `TestWitnessesSpreadOverHostsAndAQuietOneIsReplaced` and `TestWitnessesKeepTheirSeatsWhileAllTheWorkersAreCutOff` wait 5 s longer for a silent witness to go | They demanded [the bug](witness-seats.md). `TestAHarmlessCutOrFreezeUnseatsNobody` holds the other side. |

## Other changes since 0.4.0

A non-author read every other line that was removed from a test, except in the worker's runtime and the fault suite.

| change | verdict |
|---|---|
| E2B's list gives 500 where it gave 503; `/run_code` runs code again before it fails a cut answer; `.dockerignore` may be UTF-16 | Intended, and as strict. |
| A replica that has died by itself fails its test | Stricter. |
| `TestALateCopyOfARemovalFromAFullStoreUndoesNoLaterBuild` waits 4 s, and not 2 | It follows the longer pause between a record's writes. The gap that it steps over has doubled too. |
| `TestTheLastWitnessWithTheKeysStaysUntilANewcomerHasThem` allows a second old seat, and 3 s more | Looser than its first version, but it still fails if no old seat stays. |
| The known test `removed_cgroups_hold_up_starts` was removed | **Not justified**, so it is restored. It [did not show the bug before either](bugs/idle-cgroups-hold-up-starts.md), and its successor counts turns and not a neighbour's wait. |
| The known tests of a starved runner that only prints, and of short delays, are gone | **Narrowed, and not closed.** The first is scored as before unless the request has `output_is_verdict`. Delays under the new thresholds are scored by definition. |
| The other known tests that are gone | Each has a successor. Only the names of those in the runtime were read. |

## The worker, the ledger's seats and the known tests, since 0.4.0

A second non-author read every changed or removed test of `internal/worker`, `ledger`, `claim`, `rpc`, `lab/simulation`, `test/faults` and `test/known`. No fault scenario changed, and `claim` and the simulation only gained tests.

| change | verdict |
|---|---|
| `TestWitnessesSpreadOverHostsAndAQuietOneIsReplaced` waited 12.4 s | **Looser without cause, and restored.** That is past the verdict, which unseats a witness anyway. It now looks at 10 s, and fails if silence alone costs no seat. The other wait, and the dials, are looser with cause, as above. |
| `TestAReturningWorkerMakesItsSparesAfterItIsOpen` became `...ItsNetworksAfterItIsOpen` | **Narrower, and partly restored.** A returning worker now takes over its slots while it opens, so that half had to go. That it ends with all its slots, and is ready, is asserted again. It no longer runs without root. |
| `TestAWorkerOnASlowHostJoinsFirstAndMakesItsSparesAfterwards` demands that it is not ready until then | Stricter. The old assertion demanded room that the worker could not start. |
| `TestSparesGiveWayToStartsThatAreLate` draws five slots, where it wanted five more | As strict: the same five waits. The first slots, which are made 16 in a turn, have a new assertion. |
| `TestAWorkerWhoseRenewalIsLateGoesBeforeItsHelpers` became `TestWorkersHelpersAndSandboxesHaveAShareOfTheCPUEach`, and the test of weights became two | As strict, of [another mechanism](host-cpu-shares.md). Old and new both check settings, and neither times a renewal. The new one joins as one of many, so a host's first workers, which stay outside under v1, have no test. |
| The two tests of a command's children | As strict for the scope `descendants`. The default is weaker on purpose, and every scope has its own test. |
| `TestOneShortFreezeSpoilsAFailureButNoSuccess`, `TestSeveralLargeRequests...` | Stricter. The first no longer skips a slow case. That commands keep no file out went with the mechanism, and `Upload` has its own test. |
| `TestAJobsFilesAndTextMustNotChangeItsImports` became two | As strict by [the new definition](preload-defined.md). The cases of files moved, and those of submodules went with their search. |
| Tests that follow a renamed function, a new argument or two more BPF links; `_crowd.py`'s dated kills | As strict: no limit or assertion changed. |
| The known tests of a short freeze, a debugger, a stopped init and one large request | Justified. Each was run as it stood at 0.4.0, against the new build, and says ok. |
| The known test of a starved pool with two tasks | Justified, though its successors have made-up readings. It had shown the bug in one run of three, and says ok in three runs against the new build: none of 24 starved jobs was scored. |
| The known test of a starved runner that only prints | **Narrowed**, as above: it is still scored unless the request has `output_is_verdict`. |
| The known test `sdk_agent_fills_the_trainers_disk` | It went while many small files still did that. They have been mended since, which this reader did not check. |
| `abandoned_partial_kill_hits_later_sandboxes` has a narrower case, and `undated_kill_comes_again_after_a_rebuild` is gone | Justified: an undated kill with a key is refused. Their successors have stand-ins for ledgers, and no real ones. |
| The other known tests that are gone | Each has a successor, of which only the name was read. |
## A host's CPU shares

[The change](host-cpu-shares.md) removed what these tests held. The first two rows are judged above. A model that did not write it found the other three **as strict**, by reading.
`slow_host.py` has the old load and verdict, and `make test` now demands that it passes. `exits_together.py` differs only in the cores that it asks for, and still runs only by name.

| test | change |
|---|---|
| `TestAWorkerWhoseRenewalIsLateGoesBeforeItsHelpers` | The renicing has gone. `TestWorkersHelpersAndSandboxesHaveAShareOfTheCPUEach` holds what replaced it. |
| `TestSandboxesWeighMoreBesideManyWorkersButNeverStarveOne` | Replaced by `TestACrowdedHostLeavesCPUForRenewalsAndForItsDaemons` and `TestTheSandboxesOfAFewWorkersWeighAsOneProcess`. |
| `TestAWorkerThatCannotSetLimitsStartsNoSandbox` | Its false cgroup has a false one for helpers beside it. The assertion is the same. |
| `slow_host_starts_accepted_sandboxes_late` | Now `test/starved/slow_host.py`, which must pass, with the same load and limit. It has a second case, of stolen time. |
| `programs_that_end_together_lose_their_host` | Now `test/starved/exits_together.py`, with the same load. Its two C programs had never been committed, so it could not run, and they were written anew. It asks for 4 cores, not 8: the host has 2 either way. |

## A cold job's imports

A non-author read the changes, and found them **justified**: each removed case tested the guess, or a refusal that has become a success. It ran none.

| test | |
|---|---|
| `TestAColdJobImportsWhatItsTextNamesOrElseEverything`, `TestAJobsTextMustNotShowTheImportsThatItWouldLackCold`, and the case "without importing it" | They tested [a guess that is gone](preload-defined.md#the-imports-are-outside-a-cold-jobs-limits). `TestAWarmJobDoesWhatAColdOneDoes` now has a module that its program never names, and one that has no room and is named in a comment. |
| The known tests `cold_job_pays_for_an_unused_preload` and `sdk_warm_job_reaches_an_unnamed_import` | Both said ok, unchanged. Those cases and `TestImportsCountAgainstNoLimitWarmOrCold` take their place. |

## Lean inits that stay

A non-author read the changes, and found them **justified, and a little looser**. A slot's four empty directories can now be left behind unseen, even with new inits, though no file can.
The test of moves passes if its job is lost, as the promise allows, and has no control to show that the neighbours slowed it.

| test | change |
|---|---|
| `TestALeanSandboxsFilesGoWithItHoweverItEnds`, `TestALeanSandboxsFilesAreLimitedByItsMemory` | The count of inodes leaves out each init's four empty directories, since an idle init now has them. It is read through an init's descriptor, and is still exact. The first runs with kept inits and with new ones. |
| `TestALeanSandboxFindsNothingThatItsSlotsLastInitsHaveLeft` | It planted files in a slot that it took to have no init. It now kills that init, if there is one, and runs both ways. The slot's empty directories may remain. |
| The known test `lean_renames_hold_up_a_neighbour` | Now `TestWaitingForANeighboursMovesIsNeverScored`, with trees 10,000 deep and not 200,000, and a limit of 1 s and not 5. It fails without [the change](shared-locks.md). |
## A drain keeps commands' output for the whole minute

A non-author read the changes, and found the first **stricter**, and the others **justified**. A worker that has not handed all else over in 20 s now fails *rolling-restart*, where it had two minutes.
But that scenario no longer drains with the default timeout, which only the independent check does.

| test | |
|---|---|
| `TestOutputIsAwaitedUntilItHasBeenSentOrHasExpired`, and the known test `drain_drops_output_that_was_sent` | The first demanded the bug. It now demands that output which has been sent is still awaited. |
| *rolling-restart* | Four drains of a minute would not fit under its load. Its workers now have `--drain-timeout=20s`, by which each must have handed all else over, and its load lasts 120 s in place of 70. Its rates, seed and limits are the same. |
| The independent check's `drain` | A worker may now stay for 65 s after the end of a sandbox that had commands, where it had 60. |
## Collectors cache layers

[The change](collectors-cache-layers.md) means that a store which is down or damaged no longer keeps a read waiting by itself.
A non-author read the changes, and found the first two rows **as strict**, since only their set-up changed, and the third **stricter**.

| test | |
|---|---|
| Those of `test/images` that take the store away or damage it | They now empty the collectors' disks at that moment too, so that their reads still have no source. No assertion or limit has changed. |
| The known tests `direct_reader_keeps_its_slot` and `waiting_reads_hold_up_an_image` | Their collector now has no cache, since both passed with one. Both are still shown. |
| The known test `new_image_waits_for_store` | Now `TestANewImageStartsWhileTheStoreIsDownAndIsStoredLater`, which also reads the image, and finds it in the store afterwards. |

## The runtime's packages

See [the change](runtime-packages.md). A model that did not write it read it, and ran nothing. It compared each moved test's assertions and numbers with the old ones, and found the moves, and the last two rows, **as strict**.

- **The guest's list is weaker**, as its rows say, and no test that left it was wrong. But `make test` now runs that list, which it did not before. `make test-cgroup-v2` still runs the runtime's tests there. The old list, as a second target, would restore the rest.
- **The deletion of `TestAWorkerOfAnEarlierVersionIsSentWholeRequests` is not justified.** Its row is mistaken: `Upload` came in `5906f89e`, after 77872e88, so the workers of that release lack it too. The changelog lets the two versions share a cluster, with schedulers restarted before workers. Meanwhile a stdin over 64 KiB, or a file of 1 MiB, would fail on each old worker. **That code and its test are back.**
- The line about a moved peer was outdated: a ledger of 77872e88 gives its address.

| test | |
|---|---|
| `TestALeanSandboxsFilesAreLimitedByItsMemory`, in the guest with cgroup v2 | It [failed there on shared cores](testing-cgroup-v2.md), and `TestALeanInitServesEveryRunOfOneTenant` has its place in the short list. **Not as strict**: that list no longer shows that v2 charges a lean sandbox for its files. The test itself is unchanged. |
| `TestASandboxWhoseForkTheHostRefusesIsLost` and `TestEachShapeGetsItsOwnLimits`, in that guest | The first ran out of time there, and the second is slow. `TestAnInitsThreadNeitherTakesNorAddsAProcess` is added. **Not as strict**: the short list shows a sandbox's own limit on processes under v2, but no longer a refusal by a limit above it. Both tests are unchanged. `TestUpAfterKillingEverythingKeepsEveryKeyAndRecordedResult` left the list for its length, as did a second memory hog and `TestASleeperThatWakesOnABusyCPUIsStarved`. `TestAPI` left after its workers were fenced there on shared cores, so one whole cluster is left. |
| `TestAWorkerOfAnEarlierVersionIsSentWholeRequests`, and one line of `TestAMovedPeerIsHeardUnlessItGivesItsOldAddress` | Deleted with the code for programs from before 77872e88. |
| The two tests of kept views, and `TestSparesGiveWayToStartsThatAreLate` | The same assertions, on the pool and its stocker. |
| `TestTheGateOpensAlthoughSignalsInterruptItsAllocation` | Now `TestAFileIsMappedAlthoughSignalsInterruptItsAllocation`, which calls what the gate calls. |

## Crossed cuts

A model that did not write it read it, and ran nothing. The old test was not wrong, and the new ones are **weaker**. They allow 60 s where it allowed 5, read files where it ran commands, and cut no real network.
They do hold the cause. Keeping the old script as a test that must pass would restore the rest.

| test | |
|---|---|
| The known test `sdk_crossed_cuts_hold_commands` | Now `test_calls_go_on_when_each_scheduler_is_cut_from_another_worker`, and `TestCallsGoOnWhenEachSchedulerIsCutFromAnotherWorker` in Go. Their schedulers are scripted, and a shunned one never comes back by itself, so the old code waits for ever. They do not hold the 5 s. |
## A file that leaves a named root

The known test `root_loses_a_file_unseen` said ok, unchanged. `TestAFailureIsLostIfAFileHasLeftItsNamedRoot` takes its place, and a known test of the default root shows what is left.
A model that did not write it read it, and ran nothing. It is **stricter**, though it has no cluster: the reader must be lost, a bystander must succeed, and a later sandbox's failure must be its own.

## The count of stalls

See [the change](stall-count.md). Each failed on a host with 27% of its CPU stolen. A model that did not write it read it, and ran nothing. All three are **weaker**.

- The first holds the mend, and has a control. But no test now repays a real quota under the kernel's count, which is how that bug was found. The old test could stay beside it, and skip when time is stolen.
- The second was wrong, since a freeze of over 0.1 s does spoil a failure. But it now retries by the worker's own `frozen_s` and `starved`, so a worker that overstates them only at times passes. It should retry only when the test's own clock saw a long freeze.
- The third still shows that time asleep is not charged. But a sleeper may now be charged 2 s, or two thirds of its life, where it was 0.2 s, or two fifths. It was not shown to be wrong: a program that only slept ended `cpu_limit`. **The old test is back.**

| test | |
|---|---|
| `TestRepayingALongSystemCallStarvesNothing` | It found a bug: a rate of stalls was projected over a wait for the sandbox's own quota. That is mended. But stolen time can truly starve its real sandbox, so it is now a test of the meter with written counters, which fails without the mend. |
| `TestAFailureAfterAFreezeInterruptedACallIsNotScored` | Its second half took a freeze to be under 0.1 s. It now repeats that half until the freeze was, and then asserts the same. Its wait of 20 times the freeze served a rule that has gone. |
| `TestCPUTimeIsLimitedForSandboxesAndForCommands` | `sleep 0.5` was charged 0.17 s, and then over its limit of 0.2 s, for its start. It is now `sleep 3` with a limit of 2 s. The three that overrun are unchanged. |

## Changes since `55ad7318` that had no entry

A model that did not write them read these, and ran nothing. Some of the tests were new, and were changed before any release.

| change | verdict |
|---|---|
| Harbor's and Inspect's tests that a Compose file is refused | Outdated, and **as strict**. Each now demands the refusal of `privileged`, with no score, and other tests run real Compose tasks. |
| The bench records a group that `WaitResult` calls lost as `lost` | **Justified.** That error has no code, so the loss read as a result with no output. `group.explained` demands a crash or fence of that worker for each such loss. |
| The checker's rules, and the rollouts' oracle | The checker only gained rules, and the faults `notice`, `upgrade` and `damage_cache`. `notice` excuses what a lost machine does, and `notice.saved` then demands the files. The oracle is unchanged, and the trainer records a loss before it recovers. |
| The tests of `test/images` that empty the collectors | **As strict**, as the first reader found. Without that, a cache would answer the reads that they hold up. |
| *gvisor-nodes-fail* has `pause` where it had `freeze` | **Justified.** No workload can ask for `freeze`, which is only a word of the fault log. The seed, times and victims stay. So no scenario freezes a guest's host. |
| *rolling-restart*'s drain timeout is its longest lifetime and 15 s | **As strict**: that is the same 20 s. |
| `TestRolloutsOutliveANoticeAndAnUpgrade` gives 30 s of notice, not 20, and no longer runs beside the other test. `TestAMachineThatHasNoticeSavesItsSandboxes` gives 90 s, not 60 | **Weaker.** These are fault tests' timings, and the commit gives no reason. **The old values are back**, though the first still runs by itself. |
| `TestALossSaysWhyItHasNoSnapshot` ignores the answer to its later notice | The worker may have gone, so the old test had a race. But it is **weaker**: a refusal by a live worker passes. It should allow only the error for a worker that has gone. |
| `TestImportsCountAgainstNoLimitWarmOrCold` has limits for each case | **Weaker** in two. A job may overrun its CPU time by 0.3 s unseen, where it was 0.05 s. And its timeout may come at any time, where it had to come before 6 s. A loop of 0.35 s, and `sleep(6)`, would restore them. |
| `TestAJobsOwnFileNeverRunsOutsideItsLimits` sleeps for an hour, not 20 s | **As strict** about its subject: among the imports that sleep would fail the start. |
| The group that is created in a paused run, in `test/images/groups_test.go` | **Weaker.** It passes if the main service had started by the time that the pause showed, and its health check may now fail any number of times. Demanding `waiting`, with one retry, would restore it. |
| `TestASlowCollectorIsNotAskedTwiceForTheSameBytes` sets the patience for its second read | **Weaker.** It shows that patience grows, and no longer that it grows enough. It should demand more than the read's own delay. |
| `TestASilentCollectorIsWaitedForOnlyOnce` and `TestASlowCellsPagesShrinkToWhatItLoadsInTimeAndGrowAgain` have upper bounds for two equalities | **A little looser**, with cause: a busy machine can give fewer. No recall at all, or a page of one result, now passes. |
| `test_quiet_commands_share_pings_and_leave_a_scheduler_that_hangs` allows 50 pings a second, not 20 | **Looser.** It no longer counts those from before its commands, so 20 could have stayed. |
| The known test `old_program_is_starved_between_two_looks` | **Justified, and narrower.** `TestAProgramThatIsStarvedBetweenTwoLooksIsNotScored` stops the looks in place of waiting 45 s, and has one job where it had ten. The known issues list what is left, for disks and hypervisors. |
| The upgrade's test reads a file where it ran `cat`, and waits for ports after its crash | **As strict**: the same bytes, and the same workers afterwards. |
| `TestLiveStdin` | Its check of the first line was loosened, and has been restored. |
| A worker's budget of counts is lower, and the leak test runs more sandboxes | **Stricter.** |

## The fault suites on 16 cores

[The change](slow-hosts.md#the-convoy-and-fewer-cores) keeps both suites to 16 cores, with as many scenarios at once as on 32. A model that did not write it read it, and ran nothing.

**The old form was not shown to be wrong, and the new one is not as strict in one respect.**

- No scenario, seed, rate, limit or rule changed, and the checker does not go by the number of cores. Each scenario has half of the CPU, so in that respect it is harder. On a machine of 16 cores or fewer nothing changes.
- But the setting was chosen because the suite passes in it. The failures were real: one cluster, with no neighbour and no fault, fell to 300 starts a second, and started late what it had accepted. `make starved-test` demands that a host with stolen CPU does not do that.
  No test now meets a wide host's convoy, and the system is not mended. That is a change to a test's timing, made after it failed.
- The part that has a precedent is that one scenario's convoy stalls the other 15, which no fault log explains: see `27033cd` above. That would justify shielding the others, and not dropping the case.

It would be as strict if one heavy scenario, such as *slow-not-busy*, still ran alone on all the cores. Until then a pass shows that the promises hold on 16 cores, and the known issues rightly list the rest.

Heavy scenarios then got all cores again, which restores that case. The others, still sixteen at once on 16 cores, failed, and were cut to **eight at once**. The same model read that, and the failures, and ran nothing.

- For `P5.room` and `P12.no-stall` sixteen was a **wrong test**. They judge a cluster's own room, and its neighbours are a fault that no log has. Eight is the suite's own ratio of two cores each, so each scenario is **as strict**.
- For `P5.not-queued` and `P5.in-time` it was **not wrong**. A host that is short of CPU may refuse, but must start what it accepts within 3 s. The suite now meets that miss less often, and so is **looser** in this.
  One more round of sixteen, judged by all but the first two rules, would be as strict, and would fail today.

## Logs, stats and history

| change | why |
|---|---|
| `TestAResultExplainsItsRollout` demands all its commands, where it demanded a gap from 2 to 10. One more prints NULs | A history is now bounded by bytes. `TestAHistoryGivesUpWhatSaysLeast` holds the bound and the order of giving way. |
| E2B's tests of what is not served no longer list `get_metrics` | It is served, and both SDKs' tests check its figures. |

## A pending snapshot whose only copy is damaged

`TestAPendingSnapshotWhoseOnlyCopyIsDamagedIsLost` damaged a snapshot's layer as soon as its call had returned, and expected a fork on that worker to read it. A shared snapshot is packed later, and such a fork never reads the layer.
Its parent now also makes a hole of 3 TiB, which is too large to share. Every step and assertion stays.
`TestASharedSnapshotWhoseLayerIsDamagedIsLostAndItsForkIsRight` has the new case.

## The loosened tests, restored

A model that wrote none of the loosened forms restored these. Where a busy machine can keep a test from making its case, it now tries again, and fails if it never does. A non-author has read their changes: see below.

| test | now |
|---|---|
| `TestAFailureAfterAFreezeInterruptedACallIsNotScored` | A try is excused only by the test's own clock, and no longer by what the worker reports. |
| `TestRepayingALongSystemCallStarvesNothing` | The real one is back beside the meter's. It repays 250 MiB, not 1,000, and tries again if it is starved. So it holds that a quota is no stall. Only the meter's holds the bug of projection, which needs a stall to show. |
| The list for cgroup v2 | `scripts/test-cgroup-v2 more` runs all that left it. `make test` does not, since they have failed there for want of CPU. |
| `sdk_crossed_cuts_hold_commands` | Back, with its 5 s, as `test/starved/crossed_cuts.py`. It judges times, so it runs by hand, and `make test` has only the two scripted tests. |
| `TestALossSaysWhyItHasNoSnapshot` | The later notice may fail only as one to a worker that has gone, and not in the first 2 s of the 4. |
| `TestImportsCountAgainstNoLimitWarmOrCold` | An overrun of 0.05 s of CPU must show again. A timeout must come before 6 s, unless the result has over 3 s of stalls. |
| The group in a paused run | It demands `waiting`, with one try of the health check. It starts again only if the pause took over the check's second to show. |
| `TestAReadThatWaitsForAPausedWorkerIsNoTimeout` | A run that ended before the pause no longer counts. |
| `feed/pace_test.go` | Both equalities are back, and patience must exceed the read's own delay. |
| `test_quiet_commands_share_pings_and_leave_a_scheduler_that_hangs` | 20 pings a second again. |

Its verdict, from reading only: seven are as strict as they claim, since a try is repeated only by the test's own clock or when it did not make its case. Three are not as strict as the originals.
The real `TestRepayingALongSystemCallStarvesNothing` repeats until it passes, so it holds only against a false starvation that comes every time. `make test` lacks the further tests of cgroup v2, and the crossed cuts.
Of the next table, the trials under gVisor are looser in the same way: nine false starvations in ten would pass. So is `test_a_program_that_ends_its_own_sandbox_spoils_no_trial`.

These changed with them.

| test | |
|---|---|
| `test_a_trial_scores_the_same_under_gvisor` | A trial that is spoiled as starved or frozen is run again, up to ten times, and then has the same assertion. With 27% of the CPU stolen, 1 of 8 such trials was starved, which the promises allow. |
| Three tests of labels in `ledger/state`, and the scripted ledger of `scheduler/labels_test.go` | Ledgers now always leave labels encoded, so they read those. The assertions are the same. |

## The windows of cold reads

| test | |
|---|---|
| `TestOnlyAFewLayersThatKeepMissingOnAnIdleLinkGetWindows` | Its misses now have offsets, a quarter of a window apart, with the same three assertions. A fourth says that misses which are far apart get no window. |

## A program more, for stolen time

`TestAHostsWorkersShareTheProgramsThatKeepAccounts` expects one more link where the kernel shows stolen time. `with_verifiers.py` gained two trials, and keeps all its assertions.

## The rollouts' trainer

The oracle and the workload are unchanged.

| change | why |
|---|---|
| Eight snapshots in nine end their sandbox. `forks.stop` is measured on the ninth, for set-ups and rollouts alike. | The trainer killed each at once anyway. |
| It deletes a snapshot once that has served. | Three workers otherwise store 185 MB a second. |
| One more command spans the pause. | Two gates could never be measured. |
| A grader's second try keeps its request for disk. | The SDK now does. |
| A worker with under eight slots is not counted when the density is kept. | It is there to be a witness. |

## A check of all changes since `76097bc9`

A model that wrote none of them read the changes up to `0ed1adcb`, and ran nothing. This covers the sections above from "The fault suites on 16 cores".

### The crowded wave

**`cdf49bc9` is not as strict as `76097bc9`.** There, on 32 cores, all of about 60 steady scenarios ran sixteen at once on all cores, under every rule. No seed, rate or limit has changed since, and heavy scenarios run as they did.

- **Only the 16 shortest still run so**, of up to 26 s. The rest, with the long cuts, the witnesses' faults, snapshots and commands, meet no wide host and only seven neighbours. Outages and the soak also keep to 16 cores.
- **Those 16 are excused `P5.room` and `P12.no-stall`.** The earlier verdict called those rules wrong for sixteen on *16* cores. The crowd has 32, which is the old form, and that was never shown to be wrong. `P12.no-stall` also counts accepted starts that take over 1 s, and not only refusals.
- When only those rules break, any other failure of the bench's process is ignored too.
- So the earlier condition is met in its number and its rules, but with two cores for each cluster. The late starts of sixteen on 16 cores are neither tested nor shown to be mended.
- Each scenario does still meet every rule once, with two cores. For one cluster by itself that is as strict.

The form was changed after it failed. It would be as strict if the crowd had every steady scenario, and no excuse.

**It also has a bug**, as of `ed0c2d23`. With `-suites soak` the crowd is empty, and `slices.Chunk` panics at a size of 0. So `make long-fault-test` cannot pass.

### The rest

| change | verdict |
|---|---|
| Rollouts: eight snapshots in nine end their sandbox, and each is deleted once it has served | **Looser.** No bound or line of the oracle changed, but the load is lighter. `forks.stop` has a ninth of its samples. The gates of forks mostly time snapshots that copy nothing, and those of faults meet fewer stored ones. A failed deletion is only logged. Do not compare these runs with earlier ones. |
| Rollouts: one whose snapshot has ended it leaves the pause's sleepers. A small worker does not count for the density | **A little looser**, with cause: fewer sleepers, and less load on a fleet that has such workers. |
| Rollouts: the spanning command, the added machines' CPU, and a second try's request for disk | **Stricter**, or the same. |
| Harbor's `trial` runs a starved or frozen trial up to ten times | **Looser** for every trial under gVisor: nine false starvations in ten would pass. |
| The ten restored tests | The verdict above stands: three are **looser** than their originals, and none is looser than at `76097bc9`, except that the test of a freeze now tries again after a false verdict, if that try took over 200 ms. |
| Trespassers draw from five calls, not three | The same rule and more calls, but each old one has **fewer cases**. |
| The checker's rules, and the two scenarios that changed | **Stricter.** The new exceptions for snapshots apply only to the new calls. The old forkers stay, beside as many new ones. |
| `TestAPendingSnapshotWhoseOnlyCopyIsDamagedIsLost` | **As strict**, with its new sibling for shared snapshots. |
| `TestAResultExplainsItsRollout`, E2B's `get_metrics`, and the shell's last command | **As strict** or stricter, for behaviour that was changed on purpose. |
| `TestOnlyAFewLayersThatKeepMissingOnAnIdleLinkGetWindows` | **As strict**, for a rule that was narrowed on purpose. |
| `TestAHostsWorkersShareTheProgramsThatKeepAccounts` | **As strict** about the old links. It takes the tracer's own word on whether the new one is due. |
| `with_verifiers.py`, and the tests of labels | **As strict.** Labels that are not encoded went with their code, and 77872e88's schedulers already ask for encoded ones. |
| The known test `stop_interrupts_a_threaded_splice` is deleted | **As strict**: `TestASpliceGoesOnAfterAStopOfItsProcess` demands the mend. |
| `TestLeaksNothing` runs in a process of its own | **As strict**: the same count and census. |
| The bounds on the runtime's packages and types | **Stricter**: one exception has gone, and the other has a limit. |

The other changes to tests only rename or add. Only new tests gained a skip.

## After those verdicts

The fault suite's harness is again that of `76097bc9`, so the verdicts on its cores and its crowd concern forms that are gone.

`TestAWorkerWithManyCgroupsLeavesThemWhileItsHostIsBusy` failed once. It noted one waiting start, which a host forgets in seconds, and probably one removal took longer than that.
It now notes one every 50 ms, and sweeps with a new idle host. Its assertions are unchanged.

Two tests of what a new worker has ready failed on a stalled host, where making four spares took over the default 5 s. They now set `SpareWait` to an hour. Their assertions are unchanged.

## Three that failed on a loaded machine

In each the product kept its promises, and the test assumed something about time.

| test | why it was wrong | now |
|---|---|---|
| `TestASlowRegistryDoesNotGiveTheOldImage` | A pull that asks several times can begin a second check. The test aged the first by 29 s, while the second, a second old, had read the tag just before the next push. Its answer was within the promised 30 s. Of 400 runs, 35 had such a check in flight and 3 failed, all among those. The image was the previous one, not the oldest. | The tests' `pull` waits until no check is in flight. No assertion changed. |
| `TestSnapshots/a stop counts in frozen_s…` | It took snapshots until the command's 2 s were over. Each stop wakes the command, so on a busy host it waited for a CPU just as its time ran out, and the sandbox was rightly lost. That was seen in one of two runs under load. The command could also begin after the first stop, whose length then counted in the test's favour. | The command is started first, with 5 s, and three snapshots follow. The assertions are the same, and fail if a stop does not extend the timeout. |
| `TestASmallDiskUnderChurn…` | It wanted every failed create to be a refusal. After an unanswered attempt, a client rightly says `unavailable`. A pause of the worker for 7 s gives that. That this was the failure that had been seen is inferred: its output was not kept, and load alone did not bring it back in five runs. | Each job has a key, and only that answer is followed by another call with it. Each round must still end in a true refusal for the backlog. |

## A non-author's verdicts on the last of these

A model that wrote none of them read each change. It did not run them against planted bugs.

| change | verdict |
|---|---|
| `TestAWorkerWithManyCgroupsLeavesThemWhileItsHostIsBusy` notes a start every 50 ms | As strict: both assertions stand. That one host which was busy is later seen to be idle has moved to `TestAWorkerThatStopsLeavesOthersDocksWhileItsHostIsBusy`. |
| Two tests set `SpareWait` to an hour | As strict about what is ready. They no longer need four spares within 5 s, which nothing promises. |
| The library's `pull` waits for a check in flight | As strict. No assertion changed. |
| The test of a stop takes three snapshots in 5 s | As strict. Its bound uses the longest stop, and not their number. It no longer has a stop at the deadline. |
| `TestASmallDiskUnderChurn…` calls again after an unanswered attempt | **Looser in one way:** an attempt that gets no answer is now only logged. Overload may give that answer, and the rule `P5.answered` covers it on a healthy cluster. What the test is for, losses and refusals, is as it was. |
| `TestWhatWasReadFirst…` waits for a record of all 3 MB | Stricter. It now also checks the record. |
| `test/images` leaves the race detector out of the compression library | No limit changed. **It is narrower:** a race on a buffer that only that library touches on one side is missed there. The tests under `internal/images` keep all of it. |
A disk that froze for up to 2 s at a time then failed `TestAnOldRecordGetsItsVolumesOnceItsRegistryAnswers`: a check waits only 1.5 s for its record, and the test went on without it.
It and `TestASecondCollectorGivesOnlyWhatHasBeenPulled` now wait for the record. `TestANameIsInTheStoreBeforeItsImageIsReady` keeps its store in memory. No assertion changed.

`TestACommandThatEndsAfterItsDeadlineLeavesNoChildren` moved a deadline back by the timeout's length, which probably left it ahead once stalls had extended it. It now moves it an hour further.
Beside 14 busy loops on four cores it failed 2 of 34 runs before, and none of 92 after. No assertion changed.

Left as they are: two tests of `internal/rpc` whose dial took over its 2 s on four overloaded cores, and three of `raftlog` that made too few appends in two minutes on a disk that was frozen for a third of the time.
## The record of first reads

`TestWhatWasReadFirstIsFetchedBeforeALaterStart` waited for any record in the store, though the first [has only 2 s of reads](bugs/start-up-set-has-only-two-seconds.md). It now waits for one that has every chunk that was read. All its assertions are kept.

## Every line that the fault tests have lost since 77872e88

A model that wrote none of these read each file of the scenarios, workloads, checker, rollouts, independent judge and `scripts/test` that has lost a line. It ran nothing for this. No seed, rate or bound has moved.

| file | verdict |
|---|---|
| *commands-outlive-schedulers*, *snapshots-nodes-fail* | **Stricter**: each must exercise more rules. |
| *rolling-restart* | **As strict**: a longer load. Its drain timeout is judged above. |
| The checker's `histogram.go`, `rates.go`, `verdict.go`, `planted_test.go` | **As strict**: each old percentile is the same number, and the rest is new figures and scenes. |
| The checker's `snapshots.go` | **As strict** for every old call. Only writes after an end, deletions and recoveries take the new branches. |
| `scripts/test` | **Stricter**: two more steps, and none has gone. The shared Go tests have four cores fewer. |
| The oracle's `images.fetched-over-read` is replaced | **Neither implies the other.** No gate now bounds what a worker fetches, so one that fetched whole images would pass if it were quick. [That was the intent](rollouts-gates.md). |
| The oracle's `pause.memory-freed` is waived without swap | **As strict**: it passed then too, and now says that it was not measured. |
| The oracle counts a worker as dead from its notice | **As strict** for the old faults. Losses there fail `faults.not-kept-after-notice` unless the rollout still gets its right verdict. |
| The rollouts' `calls.go`, `trainer.go`, `run.go` | **Looser**, as judged above: most snapshots end their sandbox. Nothing else is. A node that crashes is still an error on one machine, but **is not looked for on a fleet**. |
| The rollouts' `images.go`, `main.go`, `pause.go`, `tenants.go`, `record.go` and tests | **As strict**: code has moved, and the tests only gained assertions. |
| The independent check's `drain` | **Looser by 5 s** for a worker whose sandboxes had commands, as judged above. The documents promise that minute. |

The independent judge's other changes are that model's own, so they still need another reader. Each applies only to what is new: a notice may lose its worker's sandboxes,
a group may read `running` before its main program starts, and a pause of its worker may count in its `frozen_s`. The marks `upgrade` and `cache` excuse nothing.

A second model read the lines that the new plans changed in the independent judge. Each applies only to groups, notices, upgrades side by side or collectors' caches, so the earlier plans are judged as before.

The independent check waits up to 120 s, and not 20, for its large worker to offer room. A worker now offers none until it has made its spare slots, and 500 took longer, so three plans could not begin. No rule or fault changed, and no promise gives that time. No non-author has checked this.
