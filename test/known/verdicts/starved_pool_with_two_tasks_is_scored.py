# Known issue (Verdicts): A failing program whose pool of threads outnumbers its CPUs is now and then not `starved`, though it was stalled for a little over a third of its time.
# The worker cannot always tell its threads' waits for each other from their waits for a neighbour.

"""Eight jobs each submit two tasks at a time to 16 threads, beside neighbours that spin. With --control each has one thread.

Promise: a failure is not scored if its program was stalled for a third of the time and half a second more. It shows in about one run of three.
"""

import base64
import json
import time

from rig import CONTROL, small_cluster, verdict

JOB = """
import concurrent.futures, json, sys, threading, time
threads = int(sys.argv[1])
pool, barrier = concurrent.futures.ThreadPoolExecutor(threads), threading.Barrier(threads)
list(pool.map(lambda _: barrier.wait(), range(threads)))
def task():
    end = time.thread_time() + 0.004
    while time.thread_time() < end: pass
time.sleep(max(float(sys.argv[2]) - time.time(), 0))
began, cpu, took, tasks = time.monotonic(), time.process_time(), 0, 0
while time.monotonic() - began < 12:
    start = time.monotonic()
    [f.result() for f in [pool.submit(task), pool.submit(task)]]
    length = time.monotonic() - start
    took, tasks = took + length, tasks + 1
    time.sleep(length * 1.05)
print(json.dumps([took - (time.process_time() - cpu), time.monotonic() - began]))
sys.exit(took / tasks > 0.025)
"""

api = small_cluster(slots=32).up().api
at = time.time() + 4
jobs = api.create_batch(range(8), command=["python3", "-c", JOB, "1" if CONTROL else "16", str(at)], cpu_request_millis=300, memory_mib=64)
time.sleep(max(at - 0.7 - time.time(), 0))
api.create_batch("abcd", command=["sh", "-c", "for i in 1 2 3 4; do while :; do :; done & done; sleep 14"], cpu_millis=4000, memory_mib=32)
owed = []
for job in jobs:
    status, result = api.call("GET", f"/v1/sandboxes/{job}/result?wait_s=30")
    if status != 200 or not result["stdout"]:
        continue
    waited, length = json.loads(base64.b64decode(result["stdout"]))
    print(f"waited {waited:.1f} s of {length:.1f}", result["exit_code"], result["usage"], result.get("unscorable"))
    if waited > length / 3 + 0.5 and result["exit_code"]:
        owed.append(result)
scored = [round(result["usage"]["stalled_s"], 1) for result in owed if not result["usage"]["starved"]]
verdict(bool(scored), f"{len(owed)} jobs failed after waiting for over a third of 12 s and 0.5 s more; {len(scored)} are scored, with stalled_s {scored}")
