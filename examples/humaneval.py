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
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from urllib.request import urlopen

from human_eval.data import read_problems

import swarmbox

PASSED = "every test passed"
# By default only this one waits for the kill, since a sleeping job still reserves a core.
SLOW_JOB = "HumanEval/81/stub"


def rollouts(delay_s: float = 0, delay_all: bool = False) -> list[swarmbox.Job]:
    """Make two jobs for each problem. A trainer would take completions from its model here."""
    jobs = []
    for name, problem in read_problems().items():
        for kind, completion in ("reference", problem["canonical_solution"]), ("stub", "    pass"):
            key = f"{name}/{kind}"
            delayed = delay_all or key == SLOW_JOB
            program = [
                f"import time; time.sleep({delay_s if delayed else 0})",
                problem["prompt"] + completion,
                problem["test"],
                f"check({problem['entry_point']})",
                f"print({PASSED!r})",  # so that a bare exit(0) earns nothing
            ]
            files = {"main.py": "\n".join(program)}
            command, labels = ["python3", "main.py"], {"delayed": "yes"} if delayed else {}
            jobs.append(swarmbox.Job(command, key=key, files=files, labels=labels, timeout_s=30))
    return jobs


def score(
    client: swarmbox.Client, jobs: list[swarmbox.Job], partway: Callable[[str], None] | None = None
) -> dict[str, int]:
    rewards = {}
    with client.run() as run:
        slow = [job.key for job in jobs].index(SLOW_JOB)
        run.submit(jobs[:slow])
        if not jobs[0].labels:  # or else the delayed job could end while these wait for room
            run.flush()
        run.submit([jobs[slow]])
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


def busiest_worker(url: str, run: str) -> str:
    """Name the worker that runs the most of a run's delayed jobs."""
    for _ in range(50):  # a list may be 5 s behind
        with urlopen(f"{url}/v1/runs/{run}/sandboxes?state=running&label=delayed") as reply:
            running = Counter[str](sandbox["worker"] for sandbox in json.load(reply)["sandboxes"])
        if running:
            return running.most_common(1)[0][0]
        time.sleep(0.1)
    raise SystemExit("nothing is running, so a kill would show nothing")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("cluster", type=Path, help="the cluster.json that `swarmbox up` wrote")
    parser.add_argument("--kill-a-worker", action="store_true")
    parser.add_argument("--delay-all", action="store_true", help="so that the kill catches many")
    args = parser.parse_args()
    nodes = json.loads(args.cluster.read_text())["nodes"]
    urls = [node["url"] for node in nodes if node["role"] == "scheduler"]

    def kill(run: str) -> None:
        victim = busiest_worker(urls[0], run)
        print(f"killing {victim}")
        os.kill(next(node["pid"] for node in nodes if node["name"] == victim), signal.SIGKILL)

    with swarmbox.Client(urls) as client:
        rewards = score(client, rollouts())
        if args.kill_a_worker:
            # These programs take milliseconds. With a delay, the kill is sure to catch one.
            delayed = rollouts(delay_s=8, delay_all=args.delay_all)
            if score(client, delayed, partway=kill) != rewards:
                raise SystemExit("the rewards changed")
            print("the rewards are the same")


if __name__ == "__main__":
    main()
