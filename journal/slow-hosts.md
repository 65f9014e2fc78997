# The tests on a host whose hypervisor steals

**The problem.** `make test` passed on a quiet virtual machine of 32 cores. When its hypervisor stole about a third of the CPU, 50 of the 69 fault
scenarios failed, and so did some Go tests. 687ab01f failed 30 in such a run.

## What the host could do

| measured while it stole | |
|---|---|
| A loop on each core | the work of 23 cores |
| Waking a thread on another core | 78 µs, and 146,000 a second in all |
| A C program that starts empty processes in new pid and mount namespaces | 460 to 850 a second |
| The same with no namespaces | 1,100 to 2,200 a second |
| One steady scenario | 10,000 wakings and 40 starts a second |

So the host had cores, but each wake-up and each interrupt between CPUs was costly. A steady machine of the same size starts 5,500 such processes a second.
Sixteen scenarios need 160,000 wakings and 640 sandboxes a second, and *slow-not-busy* needs 1,700 sandboxes. Each requires that no create is refused
and none starts late. We know of no way for a worker to do both there.

## What was tried

| | outcome |
|---|---|
| Pace spares, and read the table of mounts once | It mends the milder case: with a program taking a third of each core, 16 scenarios [passed three times](cost-of-the-fixes-to-687ab01f.md), though the rounds before those failed. It does not mend this one. |
| Pin each of 16 scenarios to two cores | About 9 cores were used and 16 stolen, as before. A third of the creates were accepted. |
| 16 scenarios with simulated sandboxes, or 4 with real ones | No refusal in the one cluster that was watched, for half a minute. |
| *slow-not-busy* alone | 270 starts a second. It passed with simulated sandboxes. |
| Measure the host once, and fit the suite to that | The host started 1,649 processes a second, so 13 ran side by side, and at least 20 failed. Its rate moves fourfold within minutes. It also lightened *slow-not-busy* on a steady machine. |
| Leave the overloaded run out, and never count a host as recovered | Undone. A non-author found that it hid late starts and losses. It ran for eight steady scenarios, of which *trainers-keys-expire* failed for want of a case. |
| Let a late worker accept more | Not built. It would trade refusals for late starts. |

## Fitting the suite to its host was undone

7362fcd4 has the last form. While the hypervisor withheld a fifth of the CPU, it ran fewer steady scenarios side by side. It ran *slow-not-busy* and *workers-late-and-load-rises*
three times: simulated at the whole rate, real at a lower one, and real at the whole rate with refusals allowed.

Three non-authors [each found a form of it looser](replaced-tests.md#the-fault-suite-on-a-starved-host), and it never passed whole on a starved host. So the suite is as it was, and **fails on such a host**.

Overloaded, that host also accepts some sandboxes that it starts late or loses, which is a bug on any host.
[One cause is fixed](bugs/slow-host-starts-late.md), and the other has [a known test](../test/known/stalls/slow_host_starts_accepted_sandboxes_late.py).

## The race detector

It maps its shadow memory anew for each buffer over 64 KiB, and each page of that then interrupts every CPU. At its worst, a ledger's test appended 94 entries in 158 s.
The Makefile raises that threshold. `TestOneReplica` then took 5.8 s in place of 10.4, and the machine had 52,000 such interrupts in place of 433,000, in one run each.
