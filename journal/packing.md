# Commands wait in turn for their sandbox's full CPU request

Through Harbor or E2B each idle agent held a whole core. Overselling a worker of 4 cores by three, with 8 trials at once, spoiled 10 of 12, since trials that are graded together starve each other.

## Who raises

| | |
|---|---|
| The client, around each command | Rejected on paper. It is three calls for one, in every adapter, and a client that dies keeps its raise. |
| Each command names a request | Rejected on paper. A sandbox could hold a small raise while it waits for a larger one, and a worker would not know how much room to keep. |
| **The create names a full request, and the worker raises for each command** | Chosen. One field packs any client. A call sets the request too, for graders that sleep. |

## No deadlock

A worker counts max(its largest raise, those that are granted or waiting) as used. Creates, resumes, other workers of the host and other generations all go by what is used, so none of them needed a new rule.
Once no other raise is granted, the first in the queue fits. A raise to less than the full request would hold and wait, so it moves the sandbox's floor instead, and is refused as a create is.
A test makes 60,000 random moves on two workers of one host, and checks that nothing is oversold, stuck or left over.

A command can last for ever. E2B's server cannot tell a background command from any other, and Harbor runs some agents as one command. So commands that are idle give their raise back.
The first design put one that woke at the front of the queue. A model that read it found that three programs which wake every few seconds then starve all others. A command can now be passed four times.

## Tenants

A cap is kept by schedulers, from what workers publish. To admit each raise there, a scheduler would have to keep room under the cap for one, and hear of raises that no call causes.
A sandbox counts at its full request instead, as a paused one does. No raise can break a cap or a reserve, but a capped tenant fits no more sandboxes by packing.

## Frameworks' timers

Harbor's timeouts for an agent and a verifier run on during a wait. Spoiling every trial that waited would defeat packing, and ignoring waits would score false timeouts.
The adapter finds the `asyncio` timeouts of the waiting task in the loop's list of timers, and postpones them. That list is private, so if a timer still fires, the wait that was not made up for spoils the trial.

## Measured

`sdk/python/benchmarks/packing.py` has Harbor run 16 trials at once on 4 cores. Each verifier needs 2 s of CPU within 3.5 s, and has a timeout of 10 s.
**No run was on a quiet machine.** Its load average was 75 to 150 on 32 cores, and in the last round its hypervisor stole about a seventh. So even whole cores, the control, had trials starved.

| | spoiled of 16, in each run | scored 0 | seconds |
|---|---|---|---|
| packed, by `--cpus limit` | 8, 4, 2 | 0 | 24, 24, 23 |
| whole cores, four trials at a time | 6, 4 | 0 | 24, 27 |
| oversold by four | 15, 16 | 0 | 12, 28 |

A first packed run gave the verifier only 2.5 s. None was spoiled, and two scored 0. That timer has less slack than limits.md asks for, and no control ran beside it.
That none is spoiled on a quiet machine is still to be shown.

## What a tester found

A model that had not written it found five faults, besides which order, kills and accounts held through a killed scheduler. The starved queue is above.

- A sandbox's own program could time out while a command waited, and be scored.
- The Go client took a command that waited for a scheduler that hung. Each retry went to the end of the queue, and it gave up after 10 s. It now asks whether the sandbox is in the queue. An event that says so was rejected, since every client takes the first event for the start.
- `SIGTERM` did not reach a command that waited.
- A raise that another call had overtaken was reported as granted.

## The fault scenario

*packing-nodes-fail* passed five runs of six, two of them with 63% of the CPU stolen. **One failed, and its cause is not known.** It shared four cores with three other clusters, and its workers renewed their leases 3 to 4 s late.
The next run of the same command deleted its evidence before it was read. Three more runs, made to see the failure again, did not.

## On quiet cores

`benchmarks.packing` ran once at `2c4facac`, with 16 trials on 4 cores of their own. Packed, all 16 scored 1.0, in 16 s. With whole cores the same took 16 s. Oversold, all 16 were spoiled.
So packing spoiled none, and this run shows no gain in time.
