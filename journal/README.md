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
| [cost-of-a-create.md](cost-of-a-create.md) | New pages were a quarter of the control plane, more batching did not pay, and what an idle worker does |
| [short-jobs.md](short-jobs.md) | Results wait for a batch only while nobody waits for them, and how a backlog keeps a small fleet busy |
| [answers-as-they-come.md](answers-as-they-come.md) | A batch waited for the slowest of its offers, so creates are answered in a stream |
| [measured-queues.md](measured-queues.md) | The window follows how long offers really queued, and creates wait in line for busy hosts |
| [overload.md](overload.md) | Little's law and a standing queue say when to refuse; singles share offers; slow is not busy |
| [hedge-storms.md](hedge-storms.md) | Our own hedges turned a stall into a collapse, so all extra work takes tokens from one throttle |
| [trouble-ends-by-itself.md](trouble-ends-by-itself.md) | Storms of dials, snapshots and pulls had one shape, so every loop backs off and every peer has a bound |
| [witness-seats.md](witness-seats.md) | Replacing a witness costs a copy of every key, so a cut or an overload no longer does it |
| [sorting-by-cell.md](sorting-by-cell.md) | Clients send each cell's single creates to one scheduler, which makes 100,000 a second |
| [placement.md](placement.md) | Workers are drawn by their room, offers sized by the view's error, and room kept for large shapes |
| [images.md](images.md) | One collector converts an image once, and workers pass it to each other |
| [checked-reads.md](checked-reads.md) | An image is chunks with hashes, served by FUSE, and its inodes need no empty layers |
| [shared-layers.md](shared-layers.md) | An image is a list of shared layers, composed on the worker and read on demand |
| [groups.md](groups.md) | A group is ordinary sandboxes on a bridge, every verdict looks at all of them, and the parser is a program of its own |
| [private-roots.md](private-roots.md) | Overlays give each sandbox its own locks, and its opens show whether a change of its root reached it |
| [collectors-cache-layers.md](collectors-cache-layers.md) | Collectors keep layers on their disks, and workers read through each other, so no read waits for the store |
| [cold-launch.md](cold-launch.md) | A cold read wakes fewer threads and begins at the open, and what still bounds a launch |
| [image-placement.md](image-placement.md) | An image's creates go to an arc of a hash ring, so nobody has to say who has what |
| [state-streams.md](state-streams.md) | Digests against every update, and why cells should be few and large |
| [ledger-state.md](ledger-state.md) | What a ledger keeps, which clocks it trusts, and how often it writes |
| [reads-after-a-restart.md](reads-after-a-restart.md) | A restarted ledger can say neither running nor lost for 10.5 s, so the last reads wait |
| [killing-a-run.md](killing-a-run.md) | KillRun waits for every worker, so that it spares the run's next use |
| [dated-kills.md](dated-kills.md) | A keyed kill needs a date, its attempts expire, and a partial one waits for that |
| [ledger-log.md](ledger-log.md) | Raft believes its disk, so a replica compares disks before etcd starts |
| [raft-library.md](raft-library.md) | The ledger leaves etcd's server for its Raft library, runs in a seeded simulation, and survives an election on slow links |
| [partial-answers.md](partial-answers.md) | One cell's outage stopped every trainer, so calls about a run can leave it out, and witnesses spread over zones |
| [lease-extensions.md](lease-extensions.md) | Slow disks fenced whole cells, so a lease is extended by a read, and a verdict waits for a logged suspicion |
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
| [warm-python.md](warm-python.md) | Why a warm Python is restored from a file, and not forked |
| [preload-defined.md](preload-defined.md) | `preload` means "imported first", and how a cold job is made to agree |
| [upgrades-in-place.md](upgrades-in-place.md) | An upgrade starts a new worker beside the old one |
| [notice.md](notice.md) | A worker whose machine is taken away saves its sandboxes' files |
| [sandbox-memory.md](sandbox-memory.md) | What an idle sandbox costs, and why there are lean ones |
| [one-host-speed.md](one-host-speed.md) | The nodes shared one session, and so one share of the CPU; the mount lock is what is left |
| [fence-on-a-full-host.md](fence-on-a-full-host.md) | Killing takes time, so a crowded host has a shorter lease |
| [fence-by-design.md](fence-by-design.md) | No estimate was enough, so a fence ends the programs first, at the highest weight |
| [memory-of-a-full-host.md](memory-of-a-full-host.md) | Lean sandboxes have no superblock; when a host is short of memory; what is left of a sleeper |
| [cold-slots.md](cold-slots.md) | CPU quotas, superblocks and polling inits: what grows with a host's cgroups |
| [helpers-out-of-reach.md](helpers-out-of-reach.md) | A payload attacked its init and not the host, so helpers keep three rules |
| [verdicts.md](verdicts.md) | A result is reported before its sandbox is gone; and what neighbours can still do to each other |
| [kill-scope.md](kill-scope.md) | A timeout spares daemons; a caller says when its output is a verdict; short freezes |
| [large-requests.md](large-requests.md) | Files and stdin reach a worker in pieces, and take no promised memory |
| [keyed-commands.md](keyed-commands.md) | A command's key and output live on its worker, in a log that keeps what was last sent |
| [frameworks.md](frameworks.md) | Providers for verifiers, NeMo Gym and SWE-ReX raise every fault of the platform |
| [open-network.md](open-network.md) | `public`, wildcards and live changes, by a firewall in the sandbox's own namespace |
| [sandbox-network.md](sandbox-network.md) | Listeners on the sandbox's loopback, and a hop limit that keeps it off the nodes |
| [scratch-disks.md](scratch-disks.md) | A container writes to a sparse ext4 file, which is used again if it is clean |
| [starts-in-images.md](starts-in-images.md) | What limits starts in images: mounts, loop devices, device events and superblocks |
| [kept-containers.md](kept-containers.md) | An init that stays in images, slots made ahead, and the mount lock that still limits both |
| [restarting-a-full-host.md](restarting-a-full-host.md) | A restarted worker keeps its cgroups, once they are empty |
| [starved-host.md](starved-host.md) | A host that is short of CPU refuses, keeps its leases and starts what it has accepted |
| [host-cpu-shares.md](host-cpu-shares.md) | Nothing starts after the fence; workers, inits and programs each have a bounded share; kills take turns; a starved host gets less |
| [starts-take-turns.md](starts-take-turns.md) | A host's starts enter its kernel a few at a time, oldest first; a stopped worker neither closes its host nor holds a burst |
| [leaving-a-scheduler.md](leaving-a-scheduler.md) | Clients ping a quiet scheduler that has their commands, and avoid one by worker when each has a cut |
| [slow-collectors.md](slow-collectors.md) | Reads wait for a slow collector, pages shrink to what it can fill, and its window goes by the ledger's own time |
| [freezing.md](freezing.md) | One sandbox is frozen by cgroup v2, even under v1, so that kills need no thaw |
| [gvisor.md](gvisor.md) | Deadlines stay outside a guest kernel, a freeze killed its processes, and how a program could have got itself lost |
| [pausing.md](pausing.md) | A run's pause is a register that workers follow, a resume comes before creates, and swap is read back before the thaw |
| [builds.md](builds.md) | A scheduler plans a build and keeps nothing, collectors copy files, and a snapshot proves that a step succeeded |
| [owners-and-dockers-tree.md](owners-and-dockers-tree.md) | Owners above 65,535 become nobody, a sandbox gets the files that Docker adds, and a build's mount renames what it covers |
| [snapshots.md](snapshots.md) | Most bytes are copied after the thaw, and no ledger keeps snapshots |
| [forks-that-share.md](forks-that-share.md) | A fork runs on its parent's mounted image, and an upper directory cannot be a lower one as it is |
| [files-in-pieces.md](files-in-pieces.md) | Large files are staged on the worker in pieces, and read in ranges |
| [frozen-hosts.md](frozen-hosts.md) | How a freeze, a signal or a bad disk of the host is kept out of a program's verdict |

## Clients and tools

| | |
|---|---|
| [python-sdk.md](python-sdk.md) | gRPC in batches, and a loss that cannot be scored as a failure |
| [resuming.md](resuming.md) | A trainer that comes back knows its results by a fingerprint, and whose kill it was |
| [one-client.md](one-client.md) | The load generator uses the shipped client, and one Python process keeps up |
| [adapters-as-docker.md](adapters-as-docker.md) | Where logins are read, which Dockerfile Inspect means, whose fault a full disk is, and who counts what is not scored |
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
| [test-time.md](test-time.md) | Where `make test` spends its time, and why scenarios run in rounds |
| [adapters.md](adapters.md) | What Harbor's adapter gives a task that names no limit, and how an entrypoint is started |
| [replaced-tests.md](replaced-tests.md) | Each test that was replaced, and whether its replacement is as strict |
| [tests-that-usually-pass.md](tests-that-usually-pass.md) | One green run proves little, so every test was run many times |
| [final-check.md](final-check.md) | The promises, checked under faults by someone who wrote none of the system |
| [independent-check-2.md](independent-check-2.md) | The same for the second round: single creates, short retentions, five ledgers and a damaged store |
| [independent-check-3.md](independent-check-3.md) | The same for the third round, on one machine and on twelve: a killed sandbox that completed, and four other findings |
| [attack-3.md](attack-3.md) | An outsider attacks images, root inside, terminals, the network and E2B: what held, and what was mended |
| [independent-check-4.md](independent-check-4.md) | The check again, by somebody new, before and after the last fixes: cuts between every pair of roles, and new lives |
| [attack-4.md](attack-4.md) | The attack again, by somebody who mended nothing: ten holes, of which two are the kernel's and remain |
| [attack-5-walls.md](attack-5-walls.md) | Breaking what a program sees: a killed init that looked like a clean end, and where the broker differed from the kernel |
| [attack-5-data.md](attack-5-data.md) | Breaking images, private roots and stored results: four mends, and what held |
| [attack-5-ledger.md](attack-5-ledger.md) | Breaking lease extensions, restarts, repairs, `init` and dated creates: three mends, and which known issues have none |
| [attack-6-ledger.md](attack-6-ledger.md) | Breaking leases, clones, partial answers and the faster results: a stale witness, a clone that lags, and a late kill |
| [attack-5-clients.md](attack-5-clients.md) | Breaking the proxy, the address of `up` and the adapters: what was mended, and three wrong answers that remain |
| [attack-6-images.md](attack-6-images.md) | Breaking shared layers and snapshots: a pull that stored nothing, reads that waited for ever, and forks that differed |
| [attack-5-verdicts.md](attack-5-verdicts.md) | Breaking timeouts, freezes and disk requests: stalls were miscounted both ways, and five wrong verdicts remain |
| [attack-6-network.md](attack-6-network.md) | Breaking the network, shells and copies: a way to the worker under `public`, and resets that a splice hid |
| [independent-check-5.md](independent-check-5.md) | The check that is kept in `test/independent`, before and after the mends of 0.4.0 |
| [independent-check-6.md](independent-check-6.md) | The same with another seed, after the second round of mends |
| [independent-check-7.md](independent-check-7.md) | The same after the third round of mends, on a busy machine |
| [independent-check-8.md](independent-check-8.md) | The same after the last round of mends, on a quiet machine |
| [independent-check-9.md](independent-check-9.md) | The same with usage, freezes and hung disks: late starts, and a large worker that is slow to join |
| [independent-check-10.md](independent-check-10.md) | The same with CPU time, starvation and kept inits: a jammed lock on cgroups, and commands that read `timeout` for it |
| [independent-check-11.md](independent-check-11.md) | The same with pauses, builds, tenants, preload and cells that change: late starts, and a paused worker's `cpu_limit` |
| [independent-check-12.md](independent-check-12.md) | The same on overloaded cores: no wrong answer, late starts, and replicas that are slow to begin |
| [independent-check-13.md](independent-check-13.md) | 54 of 60 plans hold; a late kill still ends a sandbox after a rebuild |
| [earlier-findings.md](earlier-findings.md) | The reproductions of bugs from before 0.3.0, run again: none is back |
| [cost-of-the-mends.md](cost-of-the-mends.md) | Those mends, timed against 0.3.0 on one machine |
| [cost-of-the-fixes-to-687ab01f.md](cost-of-the-fixes-to-687ab01f.md) | Those fixes timed in turn |
| [settled.md](settled.md) | What became of each doubt about 687ab01f |
| [shortfalls.md](shortfalls.md) | Where the documents promise less than the brief |
| [slow-hosts.md](slow-hosts.md) | The tests on a host whose hypervisor steals, and on one that has just booted |
| [who-vouches-for-a-ledger.md](who-vouches-for-a-ledger.md) | Only a live worker ends a restarted ledger's doubt, and every life is marked in the store |
| [sandbox-sees-its-size.md](sandbox-sees-its-size.md) | `/sys` with the fewest mounts, and the variables for thread pools |
| [cluster-map.md](cluster-map.md) | The cluster's map, and why only `swarmbox init` founds a cell |
| [moving-keys.md](moving-keys.md) | Adding and draining cells, and moving a replica, while the cluster serves |
| [broker.md](broker.md) | `sendfile`, 32-bit sockets and tracers, by seccomp notification |
| [what-bounds-starts-in-images.md](what-bounds-starts-in-images.md) | Where an init sleeps on 32 cores: hand-overs of the mount lock, at 0.33 ms each |
| [burst.md](burst.md) | 100,000 agents at once: what bounds a cold machine, and how fast a client sends again what was refused |
| [losses-that-were-not-noted.md](losses-that-were-not-noted.md) | What a repair says of a sandbox whose end the store had no note of |
| [baseline.md](baseline.md) | The commit that later versions are measured against |
| [tombstones.md](tombstones.md) | A result is stored however long its worker was away; what a very old backup may tell the feeds |
| [marks.md](marks.md) | A mark proves that its segment is in the cell's store; no segment is deleted before its expiry is noted |
| [snapshot-fates.md](snapshot-fates.md) | A conditional write settles a contested snapshot, and a removal has a date |
| [fault-model.md](fault-model.md) | Which cases nothing can mend, with the argument for each |
| [other-stores.md](other-stores.md) | MD5 as the checksum, the bucket in the host's name, and AWS's settings |
| [unreadable-results.md](unreadable-results.md) | An error of the store never makes a result lost: the cursor owes it |
| [proxy.md](proxy.md) | E2B's API and `/run_code` move to the trainer's machine, which ends with the proxy |
| [stalls.md](stalls.md) | Capacity is what the host has, and waiting for a neighbour's CPU or disk extends a timeout |
| [stall-count.md](stall-count.md) | The kernel counts waits for a CPU, beside the estimate, so that no starved stretch falls between two looks |
| [packing.md](packing.md) | Commands wait in turn for their sandbox's full CPU request, and a worker keeps room for one |
| [sleepers.md](sleepers.md) | A sandbox that sleeps is parked until the kernel reports a wake-up; a budget of counts |
| [lean-kept-inits.md](lean-kept-inits.md) | A lean init stays for any run of its tenant, and is made ahead |
| [shared-locks.md](shared-locks.md) | A wait for a mutex that another sandbox has is a stall |
| [eviction.md](eviction.md) | Sandboxes borrow memory and disk, take turns when those run short, and only then are evicted |
| [spreading-forks.md](spreading-forks.md) | Forks that could together borrow much of a worker are spread over several |
| [disk-requests.md](disk-requests.md) | A sandbox's disk is allocated before it is accepted |
| [cost-of-right-answers.md](cost-of-right-answers.md) | Views are made ahead, and a load keeps to the berths that it has used |
| [rollouts](rollouts.md) | The rollouts workload and its oracle |
| [rollouts-on-a-fleet](rollouts-on-a-fleet.md) | The rollouts on many machines: false timeouts, and disks that filled |
| [independent-check-14.md](independent-check-14.md) | Half of the independent check, after the mends for one cell: two plans missed deadlines |
| [independent-check-15.md](independent-check-15.md) | 38 of 69 plans hold, and most others start late; a notice over HTTP had saved nothing, and gVisor had spared daemons |
| [one-cell.md](one-cell.md) | One cell's share of the main job on real machines: every attempt, and what stolen time does to it |
| [where-the-time-goes.md](where-the-time-goes.md) | The main job at full size: each phase beside its limit, what machines spent their time on, and why the last were last |
| [slow-schedulers.md](slow-schedulers.md) | Clients pass over a scheduler that answers slowly |
| [rollouts-gates.md](rollouts-gates.md) | Gates on the store's reads, on waste and on notice; one trainer for a machine and a fleet |
| [tail-of-accept.md](tail-of-accept.md) | Machines stall for less time than a hedge waited: a busy lane skips the relay and hedges early, and witnesses get their own machines |
| [launch-collapse.md](launch-collapse.md) | Why a launch with no image falls behind, and the designs that were tried |
| [mount-phases.md](mount-phases.md) | Why starts in images miss their target, and two designs that gained nothing |
| [launch-figures.md](launch-figures.md) | The rates that one machine passes, and what starts in images wait for |
| [default-kept-inits.md](default-kept-inits.md) | Closing the traces of a kept init, and taking starts off the lock on cgroups |
| [kept-inits.md](kept-inits.md) | An init stays for the next sandbox of its run |
| [attack-6-reuse.md](attack-6-reuse.md) | Hunting for traces of the last sandbox: those that were closed, and those that remain |
| [attack-7-reuse.md](attack-7-reuse.md) | Breaking kept inits and warm Python: a thread that its sandbox could hold up, and an exit that was too quick |
| [attack-6-verdicts.md](attack-6-verdicts.md) | A non-author tries pauses, evictions and `cpu_time_s` |
| [attack-7-cells-and-pauses.md](attack-7-cells-and-pauses.md) | A non-author tries moving keys and pauses: short pauses that were scored, and old flags that stopped a cell |
| [attack-7-tenants-and-builds.md](attack-7-tenants-and-builds.md) | A non-author tries tenants and builds: stale tags, an archive cached unopened, and Dockerfiles that kept a scheduler busy |
| [attack-8-data.md](attack-8-data.md) | A non-author tries shared forks, files in pieces, logs and spare slots under faults, and finds no wrong byte |
| [calls-for-a-lease.md](calls-for-a-lease.md) | The calls for a lease |
| [one-account-for-the-disk.md](one-account-for-the-disk.md) | One account for a worker's disk |
| [tenants-apart.md](tenants-apart.md) | A scheduler asks whose a sandbox is, since an ID proves nothing |
| [shares.md](shares.md) | Every scheduler makes the same plan for shares, caps and reserves; small results go ahead |
| [testing-cgroup-v2.md](testing-cgroup-v2.md) | A few tests that a slow CPU can pass, as a service, in a container and as a delegated user |
| [runtime-packages.md](runtime-packages.md) | Splitting the runtime into layers while it was being changed; one pool, and what stayed outside it |
| [looking-in.md](looking-in.md) | Logs from the init, only when asked; a shell that saves only changes; why no broker is as quick as the kernel; a newcomer's walk |
| [earlier-figures.md](earlier-figures.md) | The benchmarks from before 0.5.0. Their reports are in [benchmarks/](benchmarks) |
| [manual.md](manual.md) | The manual is divided by the reader's question, and why it was not halved |
| [manual-details.md](manual-details.md) | Mechanisms and thresholds that left the manual |

## Bugs

[bugs/](bugs/README.md) has a file for each bug: who found it, its cause, its fix, its test and what the fix cost.
[shortfalls.md](shortfalls.md) says where Swarmbox gives less than its brief asked, and why.

[runs/](runs) has the reports that entries cite, and [tried/](tried) the patches of options that lost.
