#!/usr/bin/env python3
"""trainer.py FILE STEP JOBS does one step with the Python SDK, resuming from FILE as its README says. trial.py kills it at random."""

import json
import random
import sys
import time

from swarmbox import Client, Job, Result

path, step, count = sys.argv[1], sys.argv[2], int(sys.argv[3])
rng, file = random.Random(step), open(path, "a+", buffering=1)
file.seek(0)
saved = [e for e in map(json.loads, file) if e["run"] == step]
have = {e["key"] for e in saved}
jobs = [Job(["/telltale", f"{step}/{i}/0", str(rng.choice([0, 500, 3000])), str(i % 7), "300"], key=str(i), root="audit") for i in range(count)]
with Client() as client, client.run(step, cursor=saved[-1]["cursor"] if saved else "") as run:
    run.submit(job for job in jobs if job.key not in have)
    for outcome in run.results():
        entry = dict(run=step, key=outcome.key, id=outcome.id, cursor=run.cursor, back=time.time())
        if isinstance(outcome, Result):
            entry.update(nonce=outcome.stdout[:16].decode(), exit_code=outcome.exit_code, reason=str(outcome.reason))
        file.write(json.dumps(entry) + "\n")
