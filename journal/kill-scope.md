# What a timeout kills, and which exits are verdicts

## A timeout killed the agent's server

An agent started a server and then ran out of time. Every descendant was killed, so Harbor's verifier found no server and gave 0.
Under Docker only the client of `exec` is ended, and the server is graded.

| option | |
|---|---|
| Kill nothing, as Docker | A runaway test would keep its CPU, and a grader's timeout would mean nothing. |
| Spare what ignores SIGHUP or SIGINT, as `nohup` and `&` arrange | Servers install their own handlers, and a parent in Python arranges neither. |
| Spare orphans | `setsid server &` is still its shell's child. |
| **Spare other sessions by default, and let an adapter ask to kill only the first process** | Chosen. A session is the usual mark of a daemon. But agents mostly write `nohup server &`, which only the narrow scope spares. |

Signal 9 still kills every descendant, as it was documented to, so a cancellation is a flag on it. A worker from before the flag kills more, and never less.
The limit of `cpu_time_s` kills all too, since it is a limit on all. Sparing a daemon opens no hole: a command could always leave one by exiting.

## A starved runner that exits with 0

A runner that reads the clock, prints "failed" and exits with 0 shows the kernel nothing.

| default | |
|---|---|
| Every starved outcome is unscorable | It needs no field. But a wait for a cold image starves, and so does [most work on a busy host](attack-6-verdicts.md). Passing jobs would be run again, and after three tries be lost. An agent's `ls` would spoil its rollout. |
| **Only if the request has `output_is_verdict`** | Chosen. Only the caller knows what it grades. `/run_code` and the adapters' verifiers know, and set it. |

So a trainer that grades output and does not say so can still be misled, as before. `usage.starved` is set either way.

## Short freezes

A pause or a snapshot had to take a tenth of a program's life to spoil its failure, though a long program can have a short timer. Now 0.1 s is enough.
A pause of the whole machine is read from a clock that ticks every 0.2 s, and whose thread can itself be late. A reading of over 0.45 s now spoils a failure, where it took 0.8 s.
A shorter one, and a stall of under a third of the time, cannot be told from ordinary scheduling. docs/limits.md states that.
