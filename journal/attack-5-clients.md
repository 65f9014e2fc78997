# Breaking the proxy, `up`'s address and the adapters

All of it ran on real processes, on a machine with a load of 150 to 300.

## What broke

| what was tried | what happened | now |
|---|---|---|
| 3,000 gRPC calls that must fail, at `up`'s address | 219 lost their status, and read `UNKNOWN`. Go's reverse proxy can flush an answer's headers before it sees that there is no body. | A connection of HTTP/2 is handed on whole. 0 of 3,000. |
| 900 long polls of 2 s on one connection there | They took 8.7 s, since Go's server allows 250 streams. | 2.1 s, by the same mend. |
| `up` on a directory of 0.4.0 (by reading) | It would print a new address, and the old one served neither E2B nor `/run_code`. | The printed address stays. |
| Both schedulers stopped for 2.2 s, under a command that prints 30 MB and needs 2.6 s of its 4 | It blocked on its output and read `timeout`, through E2B and through the SDK. | A timeout has its longest such wait in `frozen_s`. Through E2B, 8 of 9 were then not scored, and through the SDK 3 of 5. |
| mini-swe-agent with no limit named | It had the 512 MiB that Harbor's adapter used to invent. | As Harbor's. |
| A cookie that Python has quoted, such as `"x\073y"` | The port proxy dropped it. | It is kept and confined. |
| SIGHUP or SIGQUIT for every process of a job | The keeper died of it, and so killed the trainer before its handler had run. | The keeper outlives both. |
| A caller that is bound to the device `lo` | Its connection was reset. | It is found. |
| `scripts/test`, with a step killed or the disk full (the first with a stub for `make`) | It passed. | It needs each step's word. |

In the SDK's two runs that were still scored, no wait was over 0.3 s. We suspect many short waits for a starved reader, and for E2B's one run a starved proxy, but traced neither.
Adding up every wait would let `yes` escape its timeout, so that is a known issue.

## Can the last 0.3 s of an E2B timeout be mended?

No. The SDK raises by its own clock, so the proxy must choose before the deadline, and a cut can follow its last message. Either it blames some commands that would have ended in that time, or it never blames one,
and an endless loop is never scored. Asking again until the last moment would narrow it to about 0.15 s, and turn more real timeouts into errors on a busy host.
But it is a wrong answer, so it is a known issue again. So is a proxy that is itself stopped: a command that needed 0.5 s of 3 raised `TimeoutException`.

## What held

- Freezes of 2 s, of sandboxes alone and with their workers: E2B raised `SandboxException`, and `/run_code` ran the code again and was right.
- `yes` still times out and is scored, through E2B and the SDK.
- 3,000 creates by another user, on sockets that it at once closed, half closed or reset, started nothing.
- A server in a sandbox could not remove the stamp by `Connection` or a trailer, nor get a cookie or a `Location` beyond its path. It got its own `Authorization` and `X-API-Key`.

## Left alone

Inspect's adapter still scores a kill at the default 512 MiB, which its own config documents. A cookie whose value is bare JSON is dropped.
