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
