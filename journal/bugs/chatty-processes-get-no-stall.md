# Processes that talk to each other got no time for their stalls

**Found by.** A model that tested verdicts.

**How it showed.** On a dense host, 11 of 16 pairs of processes that passed a byte to and fro read `timeout` (`chatty_processes_get_a_false_timeout`).

**Cause.** The worker took 50 µs off a thread's wait for each turn, for waking an idle CPU. A turn there lasts about 5 µs, and no CPU was idle.

**Fix.** That allowance is at most the time for which the thread's CPUs were idle, by `/proc/stat`.

**Test.** `TestTheHostsCountersSayWhoHadTheCPU`. `TestBesideBusyNeighboursEachProgramGetsItsOwnVerdict` runs such a pair, but its one neighbour was too few to fail the old code.

**Cost.** A worker reads `/proc/stat` up to four times a second for its starts, and up to a hundred times for its looks.
