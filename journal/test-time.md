# The time of `make test`

**The problem.** It took 30 minutes on 32 cores, and most of that time the machine waited. The aim was under 20, with no seed, deadline, load or rule changed. **That was missed: it takes about 25.**

| step | seconds | beside |
|---|---|---|
| set-up, with warm caches | 96 | |
| Go tests that share the machine | 261 | conformance, 129 |
| Go tests with deadlines | 197 | |
| siege | 43 | Helm, 5 |
| fault scenarios: outages 251, steady 273, heavy 296 and now about 100 more | 822, and now about 920 | the simulation 316, the models 81 and lint 45, at idle priority |

| change | gain |
|---|---|
| The known issues run by `make known` | about 4 minutes, by the earlier estimate |
| The simulation, the models and lint run beside the scenarios | up to 7 minutes as they run now, on half of the cores |
| Conformance runs beside the Go tests | 2 minutes |
| The longest packages start first | none that could be seen: `raftlog/core` alone takes 258 s under the race detector |
| An outage scenario begins when the last one's cluster falls idle | about a minute, by arithmetic |
| The same for heavy scenarios | **Undone.** *slow-not-busy* failed beside five idle clusters. |
| Steady scenarios run in rounds, so that no cluster stops beside a load | No gain: 273 s against 270. It made the wave pass, where 1 of 43 had failed, so it is an easier setting than 0.4.0's. |

**Wrong guesses.** That idle clusters cost nothing: one that is idle with 15,000 cgroups slows every new cgroup. And that a wave's clusters could stop together: their workers were killed before they had removed their cgroups.

**What is left.** The scenarios are 60% of the time, and share one kernel's locks. A guest kernel for each wave would do it, but nested virtualization did not boot here. `raftlog/core` could be split, or lose the race detector, since it has no goroutines to race.

## The runtime's package

It took 308 s on 28 cores, where it had taken 126. On 4 cores, with 14,400 sandboxes in `TestLeaksNothing`, it takes about as long, and its serial tests are that one, 45 s, and the contract under gVisor, 43 s.
The test of leaks runs about 700 sandboxes a second and leaves most of the CPU idle, so its 100,000 must be about half of the 308 s. It is no slower than it was: with 8,000 it took 23 and 26 s, against 36 and 21.
It needed only a process of its own, so it now runs beside the other tests. **That gained nothing that shows**: the package then took 305 s in `make test`, with a few more tests and 4% stolen.
We infer that it is slower among them, and is still the last to end. More than 12 sandboxes at once would shorten it, but would be another test. Why the package once took 126 s is not known.
