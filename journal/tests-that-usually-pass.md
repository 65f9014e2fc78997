# Tests that usually pass

Twice `make test` passed for us, and then failed in CI. The first failure was a bug. The second was a test that killed `worker-0` and demanded a loss.
Its 164 jobs go to workers 64 at a time, so one of the four gets none, and it had to fail one run in four. We had already blamed its timing twice.
**One green run says almost nothing about a test that fails one time in four.**

So we ran everything many times, at a load average of 50 to 240, and read the tests for what they assume. All on one 32-core machine.

| what | runs | failed | causes |
|---|---|---|---|
| `make go-test` | 18 | 3 | a clean-up that raced for a lock (`a38f4d6`); a page that was small by chance (`3245e31`); probably other packages' load (`4047878`) |
| `make conformance` | 52 | 0 | |
| the dashboard | 40 | 1 | Chromium drops its requests when another test adds an address (`8728c87`) |
| the first fault of *ledger-disk-slow-or-full* | 82 | 1 | **a bug**: a leader with a stalling disk was slow to hand over. None in 69 since `bc99308` |
| found by reading | | | **a bug**: Ctrl-C before a create's answer left its sandbox running (`ea08052`); two more wrong tests (`02a0b1f`, `94268a1`) |

[replaced-tests.md](replaced-tests.md) says whether each replacement is as strict. Three were not at first.

What is left is the machine. The promises have deadlines, so a host that stalls every start for half a second fails some scenario,
and no fault log can explain it. We kept the deadlines.

## The second hunt

A third submission failed in CI, on a real race in the port proxy (`3cb0797`). So we read the tests that were new since `9eea766`, and the code under them, and looped them with `-race`.
Five other people were loading the same 32-core machine, so these are few runs, and a failure at a load average of 500 says little.

| what | runs | failed | causes |
|---|---|---|---|
| the small packages, each whole | 146 | 0 | |
| *trainers-nodes-fail* and *trainers-keys-expire*, as they were | 14 | 1 | **a wrong test**: by chance no job was lost ([replaced](replaced-tests.md#the-trainers-scenarios-could-lose-nothing-by-chance)) |
| the same with lasting jobs | 28 | 3 | all within 4 s, in three clusters on an overloaded host: sandboxes ended over 1 s after `KillRun`. That fits the bug mended in `19e9b32`, but the evidence was lost |
| `make conformance` | 3 | 1 | at a load of 500, other clusters' starts filled the host's queue |
| `test/images`, `test/operator`, `runtime/linux`, `raftlog` and `test/e2e`, each whole | 12 | 5 | three at that load, and two beside the next row's bug |
| the steady fault scenarios, alone on the machine | 1 | 1 | **a bug**, twenty minutes old: see below |
| the new tests of `test/e2e` and `runtime/linux` | 20 | 0 | |
| parts of four of those packages, and `rpc/wire`, on two cores | 10 | 0 | |
| afterwards (`e1327c6`): 16 steady scenarios side by side, and `make conformance` | 1 each | 0 | |
| afterwards: whole packages, 48 of the runs on two cores | 56 | 1 | **a wrong test**: it demanded a refusal of a client that had failed over ([replaced](replaced-tests.md#a-refusal-after-a-failover)) |
| on `2636f20`: `client`, `test/images` twice and `test/e2e` | 4 | 1 | at a load of 260, other clusters' starts filled the host's queue. `test/e2e` passed when it ran alone, as `make test` runs it |

Found by reading, each with a test that failed without its fix but for the last:

- Input from E2B's SDKs was cut short, with no error, if the command did not read for 5 s (`f03a881`).
- A collector said that an image was ready before it had stored the name. If it and the registry then died, the image was lost (`a35c617`).
- A command's last output died with its sandbox (`8038209`, and [the design](keyed-commands.md#the-last-output)).
- A cluster was ready when its schedulers knew one collector of two. Both could then convert one image, and a test counts the downloads (`12eff08`).

**One `open` stalled the whole host.** `68b684e` set a sysctl in each new network namespace, through the host's `/proc`. Every test of it passed. But each namespace caches its own entry for `sys/net/ipv4`,
all with one name and one parent, so they share a hash chain, and each comparison takes a global lock. With thousands of namespaces, `perf` showed 68% of the machine spinning in `proc_sys_compare`, and every steady scenario that finished had failed.
We first blamed 13,000 leftover cgroups, and our neighbours. The setting now goes through a `/proc` that is mounted for the purpose, whose cost we did not measure. **Run the fault suite after any change to a start, however small.**

`TestAVerdictDoesNotWaitForACostlyDeath` had to look within the 3 s that its death took, and failed once on that stalled host. It has since been [mended](bugs/costly-death-test-fails-by-chance.md).
Not explained: in that last failure both collectors converted one image, 0.3 s apart. A scheduler asks the second when the first takes 2 s, and `TestTheRegistryIsReadOnceForAllWorkers` would fail then.

## A port's answer that was cut short

`TestAClientReachesAPortInside` failed once in CI, with an unexpected EOF. Go's HTTP/1 server closes a request's body when the answer begins, and the proxy could still be reading it, and then broke the answer off.
So a server in a sandbox could never answer before it had the whole body. The proxy now asks for full duplex (`3cb0797`), and the test has such a server, which fails every time without it.
