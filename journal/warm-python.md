# Warm Python: restore a saved process, and fork nothing

**The problem.** A short Python program cost 30 ms of CPU with no imports, 170 with numpy and 572 with sympy, nearly all of it the interpreter's start.
A prototype forked a warm interpreter into new namespaces for 5.8, 7.3 and 11.5 ms. But it ran the image's code as root, and two of its children drew the same `numpy.random.rand()`.

## How a warm process gets into a sandbox

| option | |
|---|---|
| The template forks, and its child confines itself | It needs `CAP_SYS_ADMIN` and `CAP_SETUID` in a process that has run the image's code. Not built. |
| The template is a sandbox, and a helper confines its child | No call moves another process into a pid or user namespace, or changes its uid. Calls injected by `ptrace` have the child's rights. The child would also keep the template's seal, broker and parent. Not built. |
| Sandboxes that are started ahead | They save the wait, and no CPU. Not built. |
| CRIU | It restores as root, from a dump that hostile code has shaped. Not tried. |
| **A sandbox saves its own memory, and the job's program maps it** | Chosen. |

The job is started by the same code as any other, up to its `exec` of the image's real Python. The helper's only part is to leave one descriptor open and name it in `LD_AUDIT`.
glibc's linker loads that file before any library. Its first 64 KiB are the restorer, which unmaps the new process and maps the saved one. Whatever fails, it can still `exec` the same command, cold.
So walls, limits, usage and the fence needed no code, and a hostile template can only harm jobs that would have run that image's code anyway.

Every step is open to a process without capabilities: `PR_SET_MM_MAP` for the heap's and arguments' bounds, `mremap` for the vDSO, and the thread's own pointers.
A restorer that was a program of its own would have left `/proc/self/exe` wrong, and only a capability changes that.

## The same as cold

- **The template is saved between `Py_InitializeFromConfig` and `Py_RunMain`.** A runner in Python, such as `runpy`, would show in every traceback and in the depth of recursion.
  The places of `argv` and `run_command` in a `PyConfig` are found by comparing parsed configurations, so one library serves 3.9 to 3.13. The odd programs of `test/images/testdata` give the same on all five.
- **The imports are rehearsed in a child that has spies**: an audit hook cannot be removed. It refuses effects, and lists the variables, files and names that the imports looked at. A job that touches any runs cold.
- **The rehearsal also tells which generators to seed.** One whose state is the same in both processes was given a seed, and must keep it. Seeding them all, as Python does `random` after a fork, would break `random.Random(1)` in a grader.
- Hiding the preloaded modules until they are imported would need a graph of imports, and a finder that a program can see. Instead a program whose text seems to depend on the difference runs cold. That is a guess, so docs/preload.md lists the difference.
- A warm job is not charged for the template's pages that it only reads. Lowering its limit by the template's size would count the pages that it writes twice, and could fail a program that passes cold. So the template may be at most a quarter of the limit.

## What each step gains

One process at a time, outside a sandbox, on a machine at a load of about 80. Python 3.11, numpy 1.24, sympy 1.11. CPU moved by a quarter between runs, and page faults by 1%.

| ms of CPU (page faults) | no imports | numpy | sympy |
|---|---|---|---|
| cold | 19 (825) | 142 (4,520) | 466 (11,230) |
| restored, with Python's whole finalization | 14 (1,180) | 40 (4,120) | 166 (11,150) |
| the modules are not taken apart | 9.2 (910) | 21 (2,260) | 67 (4,600) |
| `Py_FinalizeEx` returns after `atexit` | 4.5 (420) | 12 (1,240) | 58 (3,030) |
| OpenSSL's clean-up is dropped | | 11 (1,000) | |
| sympy's late imports are preloaded | | | 12.6 (1,440) |
| the template is in huge pages | 3.9 | 8.5 | 9.0 |
| *lost:* filling the holes in Python's heap first | no change (380 for 389) | no change (953 for 999) | |

The cost is page faults: 37% of a numpy job in a sandbox, with 15% more to unmap them, 10% for `mmap` and 10% to open the libraries. The finalization is skipped only if none of the job's live objects has a finalizer.

## The whole job

Commit 85376fa5, on a quiet 32-core AMD EPYC, cold and warm in turn. Four workers have 32 slots each, and every answer is checked. Each cell has the three runs.

| | programs | a second | ms of CPU for each | 8 callers, ms: median | p99 |
|---|---|---|---|---|---|
| warm mix, from a new cluster | 20,000 | 735, 1,138, 1,323 | 21.0, 25.3, 21.5 | | |
| cold mix | 4,000 | 181, 170, 230 | 158, 159, 133 | | |
| the mix in bubblewrap, from threads | 4,000 | 184, 236, 233 | 113, 107, 111 | | |
| warm, no imports (target 10 ms) | 10,000 | 1,086, 2,662, 2,483 | 11.0, 7.6, 7.9 | 24, 22, 24 | 60, 33, 36 |
| warm numpy (target 12) | 10,000 | 1,244, 1,741, 1,544 | 15.1, 13.9, 14.4 | 46, 26, 28 | 83, 40, 43 |
| warm sympy (target 16) | 10,000 | -, 1,374, 1,416 | -, 18.6, 19.2 | -, 31, 31 | -, 46, 62 |
| cold, no imports | 50 | | 41, 39, 28 | 53, 50, 45 | 70, 86, 58 |
| cold numpy | 50 | | 198, 198, 164 | 189, 153, 136 | 210, 195, 172 |
| cold sympy | 50 | | 665, 597, 588 | 609, 428, 421 | 675, 655, 484 |

In the first warm run the virtual CPUs waited 453 s for their host, and the run was cut off at its limit of 65 s. In the first two cold runs they waited about 100 s.

**numpy and sympy miss their targets by about a fifth**, and no p99 is within the target of 30 ms. The mix costs twice the 11 ms of its parts. Its 300 to 710 cold jobs explain about a third of that, and the rest was not traced.
Next to try: seeding numpy only at its first draw (about 200 of a job's 1,000 faults), the libraries' destructors (about 170), and keeping small libraries in the template (10% goes to opening them).

Ray was not measured. As it starts it looks for an outside address, and its source asks for cloud metadata. Bubblewrap alone is a floor for Ray with bubblewrap.

The independent plan *preload* first broke two deadlines: 5 of 885 starts were up to 0.7 s late, just after every worker had restarted, on a machine at a load of 230.
The search for a cause found the call for huge pages, below. With that moved, the plan passed. The machine's load also differed, so the cause is not proven.

## Wrong guesses

- That the hard part was the start. It was the end: the prototype called `os._exit`, and a true finalization writes to nearly every page.
- That holding `sys.stdout` in our own code was harmless. It was then never destroyed, so what finalizers printed was lost. The comparison with cold runs found it.
- That `import sympy` imports sympy. Its first sum imports 16 more modules, and its first `simplify` 19. The prototype hid this by running the job once in its template.
- That a fork of a sandbox could copy its whole request. It is idle, so it must not have `preload`.
- That a worker could ask for huge pages itself. `MADV_COLLAPSE` waits for every CPU while it holds the lock on the caller's memory, so a small program now makes the call.

## Room and placement

A template is made in the room of a job that has just ended. Asking for room of its own would fail on a full worker, which is where it is wanted.
Jobs without an image go to an arc of workers, [as an image's do](image-placement.md). In the model of 1,000 workers and 16 schedulers, 32 jobs went to 2 workers, and 20,000 took 20,123 offers.
