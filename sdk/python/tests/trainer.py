"""A trainer that saves its progress, and gets killed. Arguments: FILE JOBS KILL_AFTER."""

import json
import os
import signal
import sys
from pathlib import Path
from typing import Any

import swarmbox

file, jobs, kill_after = Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3])
saved: Any = json.loads(file.read_text()) if file.exists() else {"cursor": "", "outputs": {}}

with swarmbox.Client() as client, client.run(file.stem, cursor=saved["cursor"]) as run:
    run.submit(
        swarmbox.Job(["sh", "-c", f"sleep 0.{n % 5}; echo -n {n}"], key=str(n))
        for n in range(jobs)
        if str(n) not in saved["outputs"]
    )
    for count, outcome in enumerate(run.results(), 1):
        assert isinstance(outcome, swarmbox.Result) and outcome.key not in saved["outputs"]
        saved["outputs"][outcome.key] = outcome.stdout.decode()
        saved["cursor"] = run.cursor
        if count == kill_after:  # with this outcome taken, but not saved
            os.kill(os.getpid(), signal.SIGKILL)
        file.write_text(json.dumps(saved))
