"""One of two schedulers cannot reach any worker for 4.5 s. A plain HTTP caller tries that one first, and the other after any error.
Promise 10: in "a network cut of up to 5 s ... at least 95% of each second's creates still start". --control makes no cut."""
from rig import *

with Cluster(start=False) as c, ThreadPoolExecutor(100) as pool:
    c.define("other", None, "scheduler")
    c.start(*c.args)
    need(until(c.ready, START_S) and c.serves(0), "the cluster did not start")

    def create(n):
        time.sleep(n / 20)
        began, body = time.monotonic(), json.dumps({"run": "r", "key": f"k{n}", "command": ["true"]}).encode()
        for name in "scheduler", "other":
            try:
                c.open(f"http://127.0.0.1:{c.ports[name]}/v1/sandboxes", body, timeout=10)
                return time.monotonic() - began
            except OSError:
                pass
        return float("inf")

    if not CONTROL:
        c.cut(["scheduler"], c.named("worker"))
    took = pool.map(create, range(80))
    time.sleep(4.5)
    heal()
    took = list(took)
    late = sum(t > 1 for t in took)
    verdict(late > 4, f"{late} of 80 creates took over 1 s, and the slowest {max(took):.1f} s")
