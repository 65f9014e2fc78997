# A sandbox could not see its own size

**Problem.** There was no `/sys`. Java took a heap of 30 GiB in a sandbox of 512 MiB and read `out_of_memory` with 20 MB live. joblib started a process for each of the host's CPUs.

| option | mounts added at a start | outcome |
|---|---|---|
| Plain files in a tmpfs, with the limits written in them | 0 | Java and Go look for a filesystem of type `cgroup` in `/proc/self/mountinfo`, and use would not be live. Not built. |
| Variables alone (`JAVA_TOOL_OPTIONS`) | 0 | Java prints a line about it on stderr, which changes a program's output, and every other runtime stays blind. Not built. |
| Mount `sysfs` and `cgroup` anew, as runc does | 2 under v2, 6 or more under v1 | A v1 mount waits for the lock that every start needs, and `sysfs` lists the neighbours' loop devices. Not built. |
| **Build `/sys` once for each worker, and clone only the sandbox's own cgroups** | 1 for each hierarchy that the sandbox has a cgroup in, so 1 under v2; an image moves `/sys` too | Chosen. The clones are of mounts that are read-only already, which saves a call for each, and their paths do not go through `sysfs`. |

**A wrong guess.** Memory and CPU looked enough. Under v1, Java ignores every limit unless `cpuset` and `cpuacct` are mounted too. Where a sandbox has no cgroup of its own in those,
the worker's is mounted in the template, at no cost to a start, and covered with a directory, since it may hold other cgroups.

**Variables.** OpenBLAS and pytest-xdist go by CPU affinity, as under Docker, where two small solves took 24 s with 14 threads and 0.01 s with one.
`OMP_NUM_THREADS` reaches OpenBLAS, MKL, NumExpr, PyTorch and `nproc`. Their own variables are left unset, since they would overrule a caller who sets only that one.
`PYTHON_CPU_COUNT` is left unset too: `Pool(cpu_count() - 1)` would then raise in a sandbox of one CPU, and passes under Docker.

**Cost.** About 85 µs to clone and attach each cgroup, under strace on a busy machine. Under v1 with four hierarchies, a start took 9.3, 7.1 and 7.9 ms of CPU with the clones, and 9.3, 6.8 and 7.6 ms without.

**Tests.** `TestASandboxSeesItsOwnSizeAndNoOther` and `TestThreadPoolsAreSizedUnlessTheCreateDoesThat`.
