"""Each of two schedulers in turn cannot reach any worker for 4.5 s. A client that knows both makes one sandbox at a time.
Promise 10: in "a network cut of up to 5 s ... at least 95% of each second's creates still start". --control makes no cut."""
from rig import *
from swarmbox import Client

for name in [name for name in os.environ if name.lower().endswith("_proxy")]:
    del os.environ[name]

with Cluster(start=False) as c:
    c.define("other", None, "scheduler")
    c.start(*c.args)
    need(until(c.ready, START_S) and c.serves(0), "the cluster did not start")
    took = []
    with Client([f"http://127.0.0.1:{c.ports[name]}" for name in ("scheduler", "other")]) as client:
        for deaf in "scheduler", "other":
            if not CONTROL:
                c.cut([deaf], c.named("worker"))
            healing = threading.Timer(4.5, heal)
            healing.start()
            while healing.is_alive():
                began = time.monotonic()
                with client.start():
                    took.append(time.monotonic() - began)
                time.sleep(0.1)
            time.sleep(5)
    verdict(max(took) > 1, f"the slowest of {len(took)} creates took {max(took):.1f} s")
