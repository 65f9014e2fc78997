# A payload went for its helpers

**Problem.** The tests had a payload attack the host and its neighbours. A review had it attack the init and visitors
that stand beside it, and five attacks worked at `987c312`:

| attack | result |
|---|---|
| With a writable root, make `/dev/null` a link. The next Exec has root open it. | Any file that init could name: its memory, and in that the token that let calls through the filter. Under cgroup v2, every file of the host. |
| `splice` from an idle socket into stdout, which sleeps holding the pipe's lock | Init's next read slept too, `O_NONBLOCK` or not. A timeout of 1 s ran for 7 and read `completed`: **a wrong reward**. |
| Signal each new pid | A file call's helper died, which read as 503. A stopped command held its visitor in `vfork`, past its timeout. |
| Write 19 to `/proc/self/autogroup` | The fence's holder and every later init were reniced. |
| `io_setup` until it fails | The host's one quota of AIO was gone. |

Each is one of a class, so `57de5db` has [three rules](../internal/worker/runtime/linux/helper/helper.go) and not five patches.
Every test in `hostile_test.go` of that commit was seen to fail on the code before it.

## The pipe's lock

| option | verdict |
|---|---|
| Refuse `splice`, `sendfile` and `tee` | Breaks programs, and a plain `write` also holds the lock while it waits for a page. Not built. |
| Sockets in place of pipes | `/dev/stdout` cannot be opened. Not built. |
| The worker as a second timekeeper | SIGKILL does not wake an init that sleeps on a mutex, and a worker can be paused. Not built. |
| **A thread that only reads** | Chosen. `poll` takes no lock, so init starts the thread only if output has waited 2 ms and the program is still alive. One that prints and exits never has it. |

Closing a pipe takes the lock too, so helpers keep the write ends until the end. An Exec's output can be held by a process that
is no descendant of the command, and that its timeout therefore does not kill. Its visitor then gives the output up, and says `timeout`.

## The token

The filter was compiled once and inherited, which made starts cheap, and init needed a way through it.

| option | verdict |
|---|---|
| Allow `mount` and the rest, which need a capability anyway | Looser than Docker, and root in a user namespace would have them. Not built. |
| Decide by the caller's address, or by a supervisor | A payload can map any address; a supervisor costs ten round trips a start. Not built. |
| **A second, short filter for each program** | Chosen. The allow-list is still compiled once. I feared that compiling at each start would cost a tenth of it. In a profile it is 1.5%. |

Real starts a second on a quiet 32-core machine (`startbench rate`), four runs of each in turn:

| | `987c312` | `feb3adc` |
|---|---|---|
| on 8 cores | 4,181, 4,149, 4,096, 4,641 | 3,955, 4,067, 4,079, 4,159 |
| on 32 | 5,202, 6,228, 6,105, 6,930 | 6,386, 5,588, 6,562, 6,238 |

On 8 cores the median is 2% lower, and every pair is slower, the worst by 10%. On 32 the noise is larger than the difference. In the runtime alone, a sandbox takes 1.6 ms from start to result, and an exec 1.4.

## The rest

- **Files** are read and written by a *clerk*: the sandbox's uid for files (`setfsuid`), and another for signals and priorities.
  A command must have the sandbox's uid before its `exec`, so its visitor no longer waits for that.
- **`/proc` is read-only.** A session for each program would have cured the autogroup alone, at the price of one more task group
  for [every quota write to walk](cold-slots.md). This is free, and shuts `oom_score_adj` and `mem` too. A thread can no longer name another.
- **Cgroups are passed with each request**, so a helper has nothing of the host's to be tricked into using.
- **An init that the host killed** for want of memory used to read `killed`, which a trainer scores. It reads `lost`.

A payload without a uid of its own (a worker that is not root) can still signal its helpers. [security.md](../docs/security.md) says so.

## A test that was not flaky

`TestHelpersKeepNothingOfTheHostsOpen` failed once, then passed 245 times alone, and we put it down to a race in the test. It then failed in a whole run,
and named another test's file. Helpers inherited whatever descriptors the worker had that exec does not close; only the program itself closed them. The holder now does,
and the test leaves one open on purpose.
