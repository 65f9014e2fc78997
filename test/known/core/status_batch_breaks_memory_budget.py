# Known issue (Hostile nodes): Status reads take a scheduler far beyond its --memory-budget-mib.

"""Status reads take a scheduler far beyond its --memory-budget-mib.

Trigger: one sandbox has many short labels, within the limit of 1,024 bytes. Clients read batches of 4,000 of its statuses, one every 2 s.
There is no fault. In the control the same 1,024 bytes are one label.

Promise C7: "A scheduler stays within `--memory-budget-mib` whatever clients do."
"""

import itertools
import json
import re
import string
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import CONTROL, small_cluster, verdict

BUDGET_MIB = 512
MANY = dict.fromkeys(map("".join, itertools.islice(itertools.product(string.ascii_letters, repeat=2), 512)), "")

cluster = small_cluster(runtime="simulated")
cluster.scheduler.flags += ["--memory-budget-mib", BUDGET_MIB]
api = cluster.up().api
status, box = api.try_create(command=["sleep", "600"], labels={"a": "x" * 1023} if CONTROL else MANY)
if status == 400:
    verdict(False, "so many labels are refused")


def read(count):
    body = json.dumps({"ids": [box["id"]] * count}).encode()
    try:
        with urllib.request.urlopen(api.url + "/v1/sandboxes:batchGet", body, timeout=30) as response:
            while response.read(1 << 20):
                pass
            return response.status
    except OSError as error:
        return getattr(error, "code", 0)


def peak_mib(node):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{node.process.pid}/status").read_text())[1]) >> 10


with ThreadPoolExecutor(16) as pool:
    reads = []
    while len(reads) < 16 and peak_mib(cluster.scheduler) <= BUDGET_MIB:
        reads.append(pool.submit(read, 4000))
        time.sleep(2)
statuses = {one.result() for one in reads}
peak = peak_mib(cluster.scheduler)
verdict(peak > BUDGET_MIB, f"with a budget of {BUDGET_MIB} MiB the scheduler took {peak} MiB, and the ledger {peak_mib(cluster.of('ledger')[0])} MiB; the reads got {statuses}")
