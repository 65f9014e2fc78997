"""A reward loop on HumanEval's 164 problems, with each reference solution and a stub as rollouts.

    pip install ./sdk/python human-eval
    bin/swarmbox up --dir /tmp/box --slots 64 &
    python examples/humaneval.py /tmp/box/cluster.json --kill-a-worker

With --kill-a-worker it scores everything a second time, and kills a worker with SIGKILL partway.
The rewards must not change: a lost sandbox is run again, and never scored as 0.
"""

import argparse
import json
import os
import signal
import sys
import time
from collections.abc import Callable
from pathlib import Path
from urllib.request import urlopen

from human_eval.data import read_problems

import swarmbox

PASSED = "every test passed"
# Only this one is delayed for the kill to catch, since a sleeping job still reserves a core.
SLOW_JOB = "HumanEval/82/reference"


def rollouts(delay_s: float = 0) -> list[swarmbox.Job]:
    """Make two jobs for each problem. A trainer would take completions from its model here."""
    jobs = []
    for name, problem in read_problems().items():
        for kind, completion in ("reference", problem["canonical_solution"]), ("stub", "    pass"):
            key = f"{name}/{kind}"
            program = [
                f"import time; time.sleep({delay_s if key == SLOW_JOB else 0})",
                problem["prompt"] + completion,
                problem["test"],
                f"check({problem['entry_point']})",
                f"print({PASSED!r})",  # so that a bare exit(0) earns nothing
            ]
            files = {"main.py": "\n".join(program)}
            command, labels = ["python3", "main.py"], {"job": key}
            jobs.append(swarmbox.Job(command, key=key, files=files, labels=labels, timeout_s=30))
    return jobs


def score(
    client: swarmbox.Client, jobs: list[swarmbox.Job], partway: Callable[[str], None] | None = None
) -> dict[str, int]:
    rewards = {}
    with client.run() as run:
        slow = [job.key for job in jobs].index(SLOW_JOB)
        for some in jobs[:slow], [jobs[slow]]:
            run.submit(some)
            run.flush()
        if partway:
            partway(run.name)
        run.submit(jobs[slow + 1 :])
        for outcome in run.results():
            if isinstance(outcome, swarmbox.Lost):
                continue  # lost on every try: leave it out of the batch, rather than score it
            rewards[outcome.key] = int(outcome.ok and PASSED.encode() in outcome.stdout)

    references = [reward for key, reward in rewards.items() if key.endswith("/reference")]
    stubs = [reward for key, reward in rewards.items() if key.endswith("/stub")]
    reruns = run.rerun_causes
    lost = reruns.pop("lost", 0) + reruns.pop("result_lost", 0)
    if reruns:  # on a busy machine, a failure may have been the host's doing
        print("also run again:", dict(reruns), file=sys.stderr)
    print(
        f"{sum(references)} of {len(references)} references pass, "
        f"{stubs.count(0)} of {len(stubs)} stubs fail, {lost} lost and run again"
    )
    return rewards


def worker_of_slow_job(url: str, run: str) -> str:
    for _ in range(300):  # a list may be some seconds behind
        with urlopen(f"{url}/v1/runs/{run}/sandboxes?state=running") as reply:
            for sandbox in json.load(reply)["sandboxes"]:
                if sandbox["labels"]["job"] == SLOW_JOB:
                    return str(sandbox["worker"])
        time.sleep(0.1)
    raise SystemExit("nothing is running, so a kill would show nothing")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("cluster", type=Path, help="the cluster.json that `swarmbox up` wrote")
    parser.add_argument("--kill-a-worker", action="store_true")
    args = parser.parse_args()
    nodes = json.loads(args.cluster.read_text())["nodes"]
    urls = [node["url"] for node in nodes if node["role"] == "scheduler"]

    def kill(run: str) -> None:
        victim = worker_of_slow_job(urls[0], run)
        print(f"killing {victim}")
        os.kill(next(node["pid"] for node in nodes if node["name"] == victim), signal.SIGKILL)

    with swarmbox.Client(urls) as client:
        rewards = score(client, rollouts())
        if args.kill_a_worker:
            # These programs take milliseconds. With a delay, the kill is sure to catch one.
            if score(client, rollouts(delay_s=15), partway=kill) != rewards:
                raise SystemExit("the rewards changed")
            print("the rewards are the same")


if __name__ == "__main__":
    main()
