# Runs only by name, because it slows the whole host.
"""40 workers with simulated sandboxes share one core. For 15 s they are offered 15,000 creates a second, in batches of 100, each of which sleeps for 5 s and
writes 40 KB. There is no fault. The core can start that many, but not end them. A create may be refused, but must not be queued: none may wait over 1.5 s for
its answer, nor over 1.5 s between its acceptance and its start. Promise 4 allows 1 s. The control offers a thirtieth. The figures depend on the machine."""
import random
from rig import *

PER_S, BATCH, SECONDS = 500 if CONTROL else 15000, 100, 15
cores = random.sample(sorted(os.sched_getaffinity(0)), 4)
body = lambda run, command: json.dumps({"requests": [{"run": run, "command": command}] * BATCH}).encode()
FLOOD, SAMPLE = body("flood", ["/payload", "k", "5000000", "40000", "31", "0", "0"]), body("r", ["true"])


def call(n):
    sent = time.monotonic()
    answers = c.call("POST", "/v1/sandboxes:batchCreate", FLOOD if n % 10 else SAMPLE)[1].get("answers", [])
    return time.monotonic() - sent, collections.Counter((a.get("error") or {}).get("code", "accepted") for a in answers)


with Cluster(workers=0, slots=20000, start=False) as c:
    witnesses = [c.worker(0, n, "--preferred-witness", "--slots", 1) for n in range(3)]
    workers = [c.worker(0, n) for n in range(3, 43)]
    os.sched_setaffinity(0, cores[:1])
    c.start(*workers)
    os.sched_setaffinity(0, cores[1:])
    c.start(*(name for name in c.args if name not in workers))
    need(until(lambda: c.ready() and sorted(c.fleet()["cells"][0]["witnesses"]) == witnesses, START_S), "the cluster did not start")

    began, calls = time.monotonic(), []
    with ThreadPoolExecutor(1000) as pool:
        for n in range(PER_S * SECONDS // BATCH):
            time.sleep(max(0, began + n * BATCH / PER_S - time.monotonic()))
            calls.append(pool.submit(call, n))
    calls = [done.result() for done in calls]
    counts = lambda: c.fleet()["cells"][0]["counts"]
    until(lambda: counts()["running"] == "0" == c.fleet()["cells"][0]["backlog"], 60, 1)
    waits = [(int(r["started_us"]) - int(r["accepted_us"])) / 1e6 for r in c.feed()[0]]
    need(waits, "no sampled create was accepted")
    slowest, answers = max(took for took, _ in calls), sum((codes for _, codes in calls), collections.Counter())
    verdict(max(slowest, *waits) > 1.5, f"{sum(took > 1.5 for took, _ in calls)} of {len(calls)} calls took over 1.5 s, and the slowest {slowest:.1f} s; {sum(w > 1.5 for w in waits)} of {len(waits)} sampled "
                                        f"sandboxes waited over 1.5 s to start, and the longest {max(waits):.1f} s; {tally(answers)}; {counts()['lost']} were lost")
