# Known issue (Verdicts): A program whose work passes between more threads than it has CPUs is sometimes not `starved`,
# though neighbours keep it waiting for nearly half of its time. So the failure of its own timer is scored.

"""Trigger, plain use on a busy host: eight jobs each time small tasks, one at a time, in a pool of 16 threads. After each they rest
a little longer than it took. With --control the pool has one thread.

Promise V6: `starved` is set after stalls of a third of any stretch plus 0.5 s.
"""

import base64
import json
import time

from rig import CONTROL, need, small_cluster, verdict

JOB = """
import concurrent.futures, json, sys, threading, time
threads = int(sys.argv[1])
pool, barrier = concurrent.futures.ThreadPoolExecutor(threads), threading.Barrier(threads)
list(pool.map(lambda _: barrier.wait(), range(threads)))
def task():
    end = time.thread_time() + 0.008
    while time.thread_time() < end: pass
time.sleep(max(float(sys.argv[2]) - time.time(), 0))
began, cpu, took, tasks = time.monotonic(), time.process_time(), 0, 0
while time.monotonic() - began < 12:
    start = time.monotonic()
    pool.submit(task).result()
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
    result = api.call("GET", f"/v1/sandboxes/{job}/result?wait_s=30")[1]
    waited, length = json.loads(base64.b64decode(result["stdout"]))
    print(f"waited {waited:.1f} s of {length:.1f}", result["exit_code"], result["usage"], result.get("unscorable"))
    if waited > length / 3 + 0.5 and result["exit_code"]:
        owed.append(result)
need(owed, "no job was stalled enough")
scored = [round(result["usage"]["stalled_s"], 1) for result in owed if not result["usage"]["starved"]]
verdict(bool(scored), f"{len(owed)} jobs failed after waiting for over a third of 12 s and 0.5 s more; {len(scored)} are scored, with stalled_s {scored}")
