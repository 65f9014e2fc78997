# Details that left the manual at 0.5.0

These describe mechanisms, and the thresholds that tune them, as they were at 0.5.0. They are not promises, and are not kept current. [manual.md](manual.md) says why they moved.

## From limits.md

### Eviction

**Eviction.** A sandbox may use idle memory and disk beyond its requests. A worker keeps a margin of each free. For memory that is a sixteenth of its host, its cgroup and its capacity, and at least 256 MiB or a quarter.
For disk it is a thirty-second, from 64 MiB to 2 GiB. Near the margin it acts on the sandboxes that are above their requests, and on no others:

1. They take turns to grow, or wait for those that are at their peaks. One that waits has its CPU cut to a hundredth of a core, for up to 30 s, which counts as a [stall](../docs/limits.md#16-timeouts-and-kills). With less than two margins free, the worker also refuses creates.
2. At the margin, the one furthest above its request loses its cached files, and goes to swap if the host has any. For disk, it gives back the blocks of files that it has removed.
3. If that is not enough, it is **evicted**. It reads `lost` with the reason `evicted`, and its status has `eviction`, with `short_of` and `usage`.

The Python SDK runs an evicted job again with its whole CPU and memory reserved, and its whole disk if it was short of that or fails so twice. So no program escapes its verdict that way. Do the same for a rollout that you began with `client.start()`.
A program that times out after reading much back from swap is evicted too. If its worker is paused or outrun, the kernel kills the process that is furthest above its sandbox's request, and that sandbox is `lost`.
The kernel holds a worker's sandboxes to its capacity and a thirty-second more. After a repair, an eviction reads as a plain loss.

### Overload

**Queueing.** A scheduler holds creates back only while its offers queue for a CPU, or every host that could take them is busy. A short burst that the fleet can take is no excess, and waits for at most 1 s.
If the queue does not drain, the excess is refused, even if slots are free. If no worker answers the scheduler at all, a create waits until one does, or gets 503 after the 6 s.

**Slowness.** Slow witnesses, disks or links make creates slower, but do not cause refusals, even if the load rises meanwhile. It is a known issue that workers do refuse once their ledger's disks have [held up commits for 12 s](../docs/limits.md#12-leases).
Sandboxes that waited for them are all accepted when the stall ends, and a host that is near its limit takes seconds to start them.

**Pauses.** A scheduler that wakes from a pause of over 6 s gives 503 for 2 s to every call that would change something, since their callers may have left long ago.
If the pause stopped its clock too, as a suspended machine's does, workers refuse its offers, and it gives 503 for 6 s once a ledger has told it the time.

**Retries.** Before it refuses a create, a scheduler looks its key up with the witnesses, so that a retry finds its sandbox on a full fleet.
It skips the look-up if the create has no key or sets `first_attempt`. Set `first_attempt` only for a key that has never been sent, or has only been refused.
Look-ups are batched but not throttled, so a flood of callers' own keys starts fewer sandboxes than a flood of first attempts.

**Extra work.** Retries, probes and hedges (second requests, sent because the first is slow) are throttled to about a tenth of successful calls. The Go client sends refused creates again oldest first, among those of one priority and size, and faster while two thirds of those are accepted.
A client's refused creates cannot use that up, so on a full fleet its other calls are still retried. Calls that get 503 do compete: while many of one client's keep failing, another can run out of patience with no retry.

While a full fleet is accepting a run's creates quickly, the Python SDK sends a few of the refused ones before `retry_after_s`, at the pace of those acceptances.

**Busy hosts.** A host is the unit of health. Its workers share one count of waiting starts, and go by how long those wait, never by how busy sandboxes are.

| when | its workers |
|---|---|
| starts are 300 ms late | are used only as a last resort, or on slow links. Schedulers avoid the whole host for 1 s, and for up to 8 s if it stays behind. |
| under about 45 starts a second for each core go on, and more lag than have lately finished, or over a tenth keep ending late | accept only about as many as the host starts in 200 ms |
| the process that starts a worker's sandboxes does not answer in 300 ms, or in 1 s for a last resort | refuse |
| one of a worker's starts has waited for 1 s, or one of its exits for 300 ms | refuse |
| over about 45 starts a second for each core go on, and a create has waited for 0.5 s behind the burst that follows a stall | accept it if it will start in about 1.5 s, and no start has waited for 2 s |

If a host stalls or loses most of its CPU just after it has accepted a sandbox, that can wait for seconds, and is [`lost` after 18 s](../docs/scoring.md#when-the-host-fails).

**Large sandboxes.** Small sandboxes could take every worker's room as it comes free, and starve large ones. So while large ones are being asked for, and for 30 s afterwards, some room is reserved for them, and small ones can be refused it.
The reserve is about half of the free room, on at most an eighth of the workers for each size.

**How quickly.** The aim is to answer within 250 ms under overload. It is a known issue that this is not met when a flood leaves the workers' hosts no CPU at all.
Answers can then take from half a second to a second.

### Fencing on a crowded host

Killing takes time on a crowded host, so the fence [kills the programs first](fence-by-design.md), at the highest CPU weight. With 2,500 sandboxes a core,
beside programs that spin, it had over a second to spare. With 3,000, on slower cores, it was still on time.

A host that is short of CPU [divides it](host-cpu-shares.md) among its workers, its sandboxes' inits and their programs, so that inits and programs cannot take the workers' half.
It sizes its queue of starts by the CPU that it really gets, and schedulers send it less. It loses its leases only if it has too little CPU to renew them.

### Catching up after an outage of the store

After 86 s without a store, one cell's share of [the full-size load](earlier-figures.md#the-customers-run), with simulated sandboxes, was [cleared in 21 s](turns.md). An [earlier run of the whole load](earlier-figures.md#under-faults), when collectors
still slowed a catch-up on purpose, took nearly all of the 60 s.

### Transfers of results

A transfer of results is given up only when it stands still. A segment that the store or the ledger fails is divided, and a large result is stored in pieces of 256 KiB. A result that still fails, or
takes over 10 minutes to write, is tried again after the others in its spool. That needs no room on the disk.

### Leaving a scheduler

When a call on a live sandbox is slow, a client inspects that sandbox through each scheduler that it uses. It leaves one that does not reach it while another does, and tries it again after 5 s. A file's write that is under way stays until it times out.
A client leaves a scheduler that is cut off from all the workers once a create that it sent a quarter of a second later has been accepted through another.
If it has sent no such create, it leaves after half a second, provided that a worker responds to another scheduler. Other callers wait until the cut ends, or get 503 after 6 s, which is a known issue.
Both clients also pass over a scheduler for 5 s, once its creates take over three times as long as the others'.
With several cells and schedulers to spare, the Go client also sends a single create through a second scheduler if the first stalls for 50 ms.

If a ledger stops, a key that was just then sent twice, by its client or by a hedge, can wait until it is back. Where a scheduler has hundreds of single creates a second for the cell, that is one or two in a thousand of those in the first 1.5 s.

A worker that a scheduler can reach, but that cannot reach its witnesses, delays the creates that it has by about half a second. The scheduler then tries another, and avoids that one.

### A cell that cannot decide keys

While a cell cannot decide keys, its creates hold room for up to 15 s on whichever workers took them, in other cells too. So schedulers limit them.
Once the cell has decided none for 1.5 s while another cell has, each scheduler keeps only 32 of its creates on offer, and gives the rest 503 at once.
For the first 6 s the cell may be only slow, so a scheduler also keeps about a thousand small calls waiting, and offers them mostly to that cell's own workers.

## From operations.md

### A new life

- **The cell's live sandboxes are killed.** They read `lost`, and reach their feeds. `KillRun` waits 10 s for that.
- **The cell accepts keys again within 20 s** if all of its last witnesses join it with their keys, and the store's notes have been read. Otherwise it waits 90 s, since they may be cut off and still deciding keys, and also until the recent segments have been read.
  It also waits 90 s if they have all restarted, so that none can say whether the notes are up to date. After a second repair within `--result-retention`, it waits for the last witnesses of both lives.
- **It takes no keys until every other cell has answered**, since those may have a newer map. Until then it gives its own map to no scheduler.
- **Settings are kept.** The notes have the retentions, the tenants and the paused runs. If the store is an old copy too, a running scheduler gives the tenants back; check the rest. The map's version jumps at its next change.
- **Its replicas stay at the addresses at which they were started**, whatever moves an old disk or the notes have.
- **A key keeps its sandbox** if a witness, a worker, another cell or the store knows it. So start the workers no later than the ledgers.
- **Stored results return to their feeds**, and each is then kept for a whole `--result-retention` again. The collectors read all of the cell's segments, which takes about 4 minutes for each hour of a full-size cell. Creates do not wait for all of that. Meanwhile a feed gives what has been read, and then 503 in place of `caught_up`. Counts say `stale`.
  They begin with the **recent** ones, which are those of the last `--retention` and 10 minutes in which the cell was at work.
  Results that an old disk lists, and that have expired since, leave the feeds within 30 s.
- **A segment that cannot be read** holds that up: for 30 s if it gives I/O errors, and otherwise until it is mended. The collectors log its name.
  The sandboxes of one that is passed over, or missing, get 503, and their feeds say `lost`. Its results and their statuses return if it is back within 7 days.
  If one that is passed over is recent, and the last witnesses are not all back with their keys, the cell takes no keys until it is read or `--retention` has passed. `swarmbox accept-key-loss CELL` ends that wait, and so does deleting it. A key that only it knows can then run again.
- **What read `lost` stays lost, and what had expired stays expired.** Collectors copy that into the store as *notes*, and a new life reads those first.
  Notes are about a second behind, and further while the store is down. A result that comes late, from a worker that the last life may have given up, is delivered, but its sandbox gets 503 until it expires. The witnesses say which workers those are. If no other witness comes back, as in a cell of one worker, that goes for every late result. [If none heard, a status can change](../docs/known-issues.md), and a disk that is older than `--result-retention` can bring false losses.
- **Results in workers' spools are delivered** whenever their worker comes back. If the store's notes are lost too, it must be back within 7 days.
- **An earlier sandbox gets 503 until the cell knows what became of it**, and so does a list of sandboxes. That lasts until its result is found, or else until the notes and the recent segments have been read and
  its worker has sent all that it has. A list says `stale` until the old segments have been read too. If the replicas were started with a shorter `--retention` than the cell had, the 503 lasts until then.
- **A worker that stays away is waited for 90 s.** Its feeds then say `lost`, so that no reader waits for ever.
  But its sandboxes may have exited, so they get 503 until it is back or they expire, and a list leaves them out and says `stale`.
  A worker that is back with an empty directory ends the wait, but not the 503, since it cannot say which of them exited.
- **No ID is given twice.** For 7 days, an ID of the cell whose worker nobody knows gets 503.
- **Every cursor into the cell gets 400.** Go on from the cursor that the error gives. It reads that cell from its start, so expect results of that cell that you have already had.

## From sandbox.md

### The broker

A few calls cannot be judged by their arguments alone: `sendfile`, `splice` and `vmsplice`, the making of an ICMP socket, the 32-bit `socketcall` where it makes a socket or sets an option, `PTRACE_O_TRACEEXIT`, and in an image a `chown` to an ID above 65,535. The making of an IPC object goes the same way if the init might [stay](../docs/sandbox.md#an-init-that-stays).
The filter hands these to a **broker**, a helper that starts at a program's first such call and ends after 2 s without one. It runs in the sandbox's cgroups, so its memory and CPU count as the sandbox's.
Its threads, one for each call in progress, do not: the worker raises the sandbox's limit for them, by at most `max_processes` and 384. That room is not [promised](../docs/hosts.md#what-fits), so a host's `pids` limit can refuse it, which reads `lost`.
It is under the same filter, has no capability while it reads or writes for a program, and cannot be signalled or traced. It leaves a `chown` to a child, which has only the caller's rights. To send a large file of the sandbox's own, it opens that again, which `inotify` shows. [The journal](looking-in.md#the-broker-of-sendfile) has its costs.

### An init that stays

Unless it was made ahead, it stays only if a sandbox of its run had ended on that worker before. [A lean one](../docs/sandbox.md#lean-sandboxes) has other rules. It never stays for a sandbox that is idle, or has `writable_root` or a network, or on a worker without root. It also exits, which destroys its namespaces, if the sandbox:

- was killed or lost, ran out of memory, or had a command, a file call or a connection to a port;
- made an IPC object or a message queue, sent a packet, left a socket, or needed [the broker](../docs/sandbox.md#the-broker);
- had so much request and output, about 0.5 MiB, that the init's peak of memory rose.

Otherwise every process is killed and reaped, and the next sandbox finds this:

| | |
|---|---|
| `/work`, `/tmp` and `/dev/shm` | A new filesystem, made at its start. |
| Pids | They begin again at 2. |
| Stdin, stdout and stderr | Newly opened, with no flags or locks. |
| `/proc` | New times, and fixed files with no counters for the init. |
| The init's age and CPU time | Hidden. `pidfd_open` of the init, `name_to_handle_at` and `statx` with `STATX_MNT_ID_UNIQUE` fail. In any sandbox, so do reading pid 1's CPU clocks and asking for a namespace's serial number. |
| Its peak of memory | At least the init's, which is fixed at about 1.3 MiB before its first sandbox. |
| The root | As it is on the host now, with no cached names. |
| In an image | A new overlay and a new `/dev`. The image may be another. `/dev/pts` is empty, with new times. |

Under cgroup v1, one thread of such an init is in the sandbox's cgroups, and `pids.max` is one higher for it. It forks the program, which therefore never waits for the host's lock on cgroups. It does nothing else, and no deadline or result waits for it.

### Reuse of scratch disks and cgroups

- **An image's scratch disk**, emptied, but only if no write to it failed, and under 256 files were made on it, which took at most 1/256 of it. The next sandbox may lack that much for a moment.
  Each sandbox's inode numbers begin above all earlier ones, whatever those were, and hint only at how many sandboxes the disk has had. `FS_IOC_FIEMAP` fails, so none sees where its blocks lie.
- **A cgroup**, within one tenant, unless something in it ran out of memory, or it is still charged with over 1/16 of the next sandbox's memory limit, or with over 1/256 (at least 1 MiB) that cannot be reclaimed.
  If the last sandbox overran its CPU quota, that debt is cleared at most 125 ms after it has gone.

## From images.md

### Fetching

While programs read the files that they open, a fetch begins with the open. While only a few layers are being read so, a miss that is near a recent one brings the MiB around it too.
When no sandbox has waited for 5 s, or else after a minute, the worker fetches the rest of the images that are in use, if it and the collectors have room.
Once a fork has run for 12 s, the worker also reads its snapshot's own files into the page cache, up to 256 MiB.

### How it works

The code is in [`internal/images`](../internal/images/image.go), which describes the format.

1. **A scheduler pins the name** (`names`). It asks one collector, chosen by the name's hash, and remembers the answer.
2. **That collector shares out the layers** (`library`). Each goes to the collector that its digest picks, which cuts its files into compressed chunks of up to 64 KiB,
   each with a SHA-256. An image is only a list of layers. Each 64 MiB of a layer has a *home* among the collectors of the image's cell, by its hash, and a copy in another zone.
3. **The create goes to the image's own workers** (`scheduler/placement/ring.go`). Every scheduler picks the same few, prefers the emptier, and adds more as those fill. Four images of one base share their workers, and a snapshot has its parent's.
4. **A worker that lacks it refuses at once, and fetches the layers' indexes** (`cache`). A process of the worker's, `swarmbox-images` (`server`), makes one EROFS filesystem
   of them, however many they are. It checks each chunk whenever the kernel reads it, and has the worker fetch those that are missing, from other workers before its home.
   When four or more workers fetch a layer at once, they read it through each other, in a different tree for each 4 MiB. So collectors send it about once.
5. **A start** (`worker/runtime/linux/container`) lays an empty scratch disk over the mounted image, in a user namespace of its own.

[The measurements](benchmarks/images.md) include a launch of 200 images on a cold fleet. They are from before layers were shared. [The journal](shared-layers.md) has later ones, from `scripts/compare-images`, and the designs that lost.

## From e2b.md

### E2B's own tests

`make e2b-upstream CHECKOUT=DIR` runs the Python tests in a clone of E2B's repository.
At its commit `b8029973a` (SDK 2.45.1), **223 of its 320 tests of sandboxes pass**, in an image that is laid out like E2B's default.
Those of templates, volumes, secrets and the internet are left out, and its JavaScript tests have not been run.

| the 97 that fail | |
|---|---|
| pausing, snapshots, forks and MCP | 54 |
| watching directories | 15 |
| metadata on files | 14 |
| signed URLs | 6 |
| metrics | 4 |
| a command whose sandbox is killed raises a plain `SandboxException`, where E2B raises `TimeoutException` | 2 |
| they expect E2B's own URL | 2 |

## From architecture.md

### Stalls and overload

**Stalls.** When things slow down, the work for each create must not grow. Hedges, retries and probes take tokens from a throttle that successes refill by a tenth (`async/retry`),
and only a slow peer among quick ones is hedged. A worker that is waiting for its witnesses says so, and is left alone.
Loops that dial or try again back off with jitter, and hurry only for as long as a harmless cut lasts (`async/backoff`).
A scheduler to which no worker responds cannot tell a cut from a stall. So it tells its clients, and they leave it only if workers respond to others.

**Overload.** The scheduler, the worker and the witness each measure how long an offer queued for a CPU, and that alone bounds how many creates a scheduler has out (`dispatch/window.go`). Slow links and disks add nothing to it.
A burst waits briefly for its turn. A queue that stands is refused, with a time to come back. A worker accepts only what its host can start soon, and nothing while it is behind with its exits.
A host's workers share one count of waiting starts (`worker/admission/host.go`), so they shed load together, and schedulers avoid them together.
Starts enter the kernel a few at a time, oldest first across the host (`runtime/linux/turns`). A burst is sized by the host's quota, less stolen time. Each answer says how long its offer waited on that host, whose odds fall with the wait (`placement/hostwait.go`).

## From credentials.md

### Unauthenticated connections

Each such connection may send 48 KiB, and never displaces an authenticated one. Each port limits their number. At the limit:

- The port closes the oldest that has been open for longer than a grace period, unless many others are authenticating successfully.
- It takes an address for a flood if that has 4 such connections, and has not authenticated for the grace period, or at a scheduler for 1 s. That address's further connections are closed at once, and its open ones make way for others'.
- A scheduler also closes new addresses' connections that have not sent a whole first message within 1 s. While that goes on, the one that has been silent longest makes way for each newcomer.

## From snapshots.md

### Spreading forks

Forks that request less memory than their limit may all borrow at once. So a worker takes only as many of one snapshot as could borrow two fifths of its memory, unless others have no room, or such creates have kept coming for 8 s. A group that needs over six workers is spread no further.

## From preload.md

### The life of a template

It is made in an ordinary sandbox with no network, in the room of the job that has just ended. That sandbox gets none of the job's files, arguments or input, and of its variables only the settings.
The worker copies the saved process into a sealed file in memory, and tries it in a second sandbox. A job's own Python maps that file privately, after it has been confined like any other.
So nothing runs with more rights than a sandbox's program, and no job can change a template.

A template's memory is taken from its worker's capacity, up to a quarter in all. So is that of each cold job's imports. One tenant's templates can take the whole quarter, and others' jobs then run cold. So a worker that memory limits may run one sandbox fewer. A template is dropped:

- after 20 s without a job, or at the age of 2 minutes;
- when its worker is fenced;
- when the host changes a directory of its root that it imported from;
- when a create could not otherwise fit on the worker at all.

## From hosts.md

### What workers hold themselves

What workers hold themselves is counted too:

| | counts as | if the host lacks that |
|---|---|---|
| each of a cluster's workers beyond a host's fourth | 16 processes, 14 MiB, and 1 MiB for every three spare slots | Fewer sandboxes fit. |
| the kernel's memory that cannot be reclaimed, beyond half of the host's margin | its size, in place of the spare slots' share if that is less | Fewer sandboxes fit. |
| a sandbox's kept output beyond 4 MiB | its size, from memory that is not promised or half of the host's margin | Less is kept. |
| each of a sandbox's calls in progress beyond the third | 2 processes and 0.5 MiB | 429, unless the sandbox and its calls have under half of its `max_processes` |
| a file of over 1 MiB, or a command's stdin of over 64 KiB | its size, until the sandbox has taken it. It counts as kept output does, or else goes on the worker's disk. | 503 |
| another request of over 1 MiB, such as a create | three times its size until its call ends. Beyond a worker's first 32 MiB, it counts as kept output does. | 503 |

### Spare slots and the fence

- keeps `--spare-slots` cgroups and network namespaces ready (by default 128 and 16), and offers no room until it has made the first cgroups. It also keeps all that it has ever used, and a mount namespace for each slot that was used in the last 10 s. If that flag is given, each spare slot also has an init, which takes about 0.5 MB. A lean one always has, and takes about half of that;
- after starts in images, makes scratch disks and inits ahead: four for each recent start, up to 80 for each core of the host. It drops all but eight disks 20 s after the last;
- runs two small processes at real-time priority, which kill its sandboxes when its lease runs out. Meanwhile, for at most 1.3 s, they give all the host's sandboxes the highest CPU weight;
