# Logs, stats and three slow paths

**Problem.** A model that tried Swarmbox as a newcomer could not read a running job's output or usage. It also timed a shell's command at 7 times a plain one, E2B's create at 30 times the SDK's, and nginx at a quarter of runc's rate.

The times below are from four cores of a machine whose load was 45 to 90. Each comparison was made in turns, so read the ratios.

## Logs

A sandbox's init already keeps its output, for the result.

| option | outcome |
|---|---|
| Send all output to the worker as it comes | Every sandbox would pay wake-ups and a second copy, for the few that are read. |
| A stream, as for commands | The worker would need a table of output and followers for each sandbox. |
| The worker polls the init while somebody follows | Simple, but a silent program would cost ten wake-ups a second. |
| **Ask the init from two offsets. It says once when there is more** | Chosen. The offsets are the result's, so a scheduler goes on from the stored result, and neither it nor the worker keeps anything for a reader. |

The init keeps the deadline, so it sends only what a new socket takes without waiting, and has one question at a time. The price is that logs stop at `max_result_bytes`: a ring of the last output would not be the result's.
`swarmbox run` waits 100 ms before it follows, so a short program costs no further call. Stats are their own call, since adapters call `Inspect` after every command.

`run` showed a line 1.2 ms after it was printed, at the median. `logs` read 15 MiB of a live program in 0.28 s, and the SDK in 0.31.
`cp` moved 5,000 small files in 0.6 s and back in 0.7, and a tree of 200 MiB in 1.8 s and back in 0.8. Each of these was timed once.

## The shell

Each command was a bash that forked seven times to load and save its state, and ran `mv`.

| option | outcome |
|---|---|
| One bash that stays | Commands would lose their own timeout, usage and verdict, and could hang the shell. |
| Write the state in place, or in two slots | Bash has no `rename`, and two processes may share a named shell, so the state could be torn. |
| Guess from the command's text that it changes nothing | Quick for `true`, and not for `cd src && make`. |
| **Print the state before and after, with no fork, and save only a difference** | Chosen. |

| median of 150, in an image | ms |
|---|---|
| `exec(["true"])` | 5.8 |
| `exec(["bash", "-c", "true"])`, the floor | 7.2 |
| the shell, before | 25.2 |
| a command that changes nothing | 10.4 |
| one that changes the state | 17.6 |

So most commands are within twice a plain one, and **one that changes the state is at three times**. Of its further 5.5 ms of CPU on a quieter turn, `mv` took 2.1 and the fork for `ulimit` 1.1.
Each change by itself, in CPU beyond a bare bash, scaled to its 1.9 ms: skipping the save, from about 9.5 to 2.0; keeping our own functions out of the state, to 1.6; a table in place of 40 patterns for each variable, a save's from 9.7 to 7.0.
A wrong guess: the first version never skipped, since reading `BASH_SUBSHELL` changes how `declare -p` shows it. A test now counts the processes.

## E2B's create

It waited until its worker had published the sandbox, so that a list would have it. Now the proxy remembers its own for 10 s, and adds them to lists. A create and a command take 27 ms, where the SDK's take 15.
The other option was for a list to wait out its lag, which holds across proxies, and would make every list take 1 to 2 s.

## The broker of `sendfile`

The aim was within a fifth of the kernel's own, and **it is missed**. Client and nginx shared one core. Three turns:

| | a 4 KB `sendfile`, µs | nginx, 4 KB a second | nginx, 1 MB | `copytree` of 5,000 files, s |
|---|---|---|---|---|
| no sandbox | 2.4; 2.3; 1.3 | 35,700; 34,200; 35,700 | 1,470; 1,230; 1,660 | 0.31; 0.41; 0.31 |
| before | 57; 82; 62 | 7,900; 7,000; 5,400 | 920; 840; 710 | 1.27; 1.01; 1.48 |
| after | 19; 18; 28 | 19,700; 15,800; 10,200 | 1,280; 1,230; 950 | 0.80; 0.88; 1.21 |
| no sandbox, in three later turns | 1.7 | 34,900; 33,000; 33,000 | 1,320; 1,240; 960 | 0.43; 0.37; 0.60 |
| beside those, a broker that only says "go on" | 8.2; 6.5; 6.4 | 26,000; 25,600; 17,400 | 1,430; 1,290; 1,030 | 0.52; 0.52; 0.58 |

Under a load of 90 the sandbox's rates fell by half again, before and after, and the host's by a quarter.

- A thread keeps its caller's three files of `/proc` between transfers. A call that only fails fell from 20-35 µs to 10-13.
- Copied bytes go straight to a socket, and not through a pipe. So do those of an own file of up to 16 KiB. That is most of the other 25 µs for 4 KB.
- A larger own file is opened again, so that nobody can set `O_DIRECT` on it, and the kernel sends it. That replaced an `mmap`, a `vmsplice` and a `splice` for each 64 KiB, and gave the gain at 1 MB.
- The last call of a copy reads no limit. That could not be told from the noise.

**What stands in the way.** The two switches of a seccomp notification alone cost nginx a quarter, as the last row shows. So no broker reaches the aim for small files.
One waiting thread in place of two would save 1.5 µs. Letting the kernel go on for a caller with one thread might save 7 more, but needs proof that nothing shares its descriptors or can set `O_DIRECT`.
Only a decision inside the kernel avoids the switches. BPF could refuse a call there, but cannot turn it into a copy, which nginx needs for an image's files.

## The walk at 0.5.0

A model that had written none of the code or the pages followed the README, first-job.md, agents.md, moving.md and debugging.md, outside the checkout, from the output of `make release`.
It had four cores of a busy machine, and no internet. So the cluster ran in a network namespace with only loopback, and a registry there stood in for Docker Hub as a mirror, with the tests' Debian as `debian:12`.
**Docker Hub, `git clone` and the git URL for pip were not tried.** Each step was timed once, and the times leave out reading.

| step | s |
|---|---|
| unpack the release, make a virtual environment, install Harbor and the wheel from a nearby cache | 77 |
| `swarmbox up`, until ready | 1.8 |
| the first `run --image debian:12`, of 69 MiB | 3.4 |
| `harbor run`, to a mean reward of 1 | 2.2 |
| the README's example from a Dockerfile to eight rewards | 4.9 |

It then planted two faults in the task's solution. It knew them, so this shows only that the pages lead to the evidence.

| planted | `swarmbox history` said | the cause was in |
|---|---|---|
| a misspelt command | `completed, code 127`, at the fourth of 16 commands | Harbor's `agent/oracle.txt`, which no page named |
| 900 MiB under a limit of 512 | `out_of_memory, code 137, ... 511 MiB` | that line |

| what it found | outcome |
|---|---|
| The release had the README, and none of the pages that it links to. | It now has `docs` and `examples`. Links from those into the source and the journal still need a checkout. |
| first-job.md gave no commands for installing a release. | Added. |
| The page's way to find a trial, `ls --run`, is empty 15 minutes later, which is when most people would look. | debugging.md says to use `results --run`. `history` already searched the feeds, as a cluster with a retention of 5 s showed. |
| The first example of agents.md ran pytest, which the default root may lack. | It needs only Python now. |
| `pause`, `resume` and `set-network` were listed in the help beside `completion`. | They are with the other calls on sandboxes. |
| `swarmbox kill ID` prints a status that still says `running`, since it does not wait for the exit. | Left. |
| Only two of a trial's 16 commands are the task's. The rest move Harbor's files or prepare for that. | Left. |
