"""From a Dockerfile to rewards: build a task, set it up once, fork a group, act in each, and grade.

    pip install ./sdk/python
    sudo bin/swarmbox up --dir /tmp/box &
    SWARMBOX_DIR=/tmp/box python examples/dockerfile_to_rewards.py

A trainer would take the actions from its model. Here they are eight fixed edits.
"""

import argparse
import contextlib
from pathlib import Path

import swarmbox

SET_UP = "seq 100 | shuf >numbers.txt"
EDITS = [
    "(ordered[middle] + ordered[~middle]) / 2",
    "ordered[middle - 1]",
    "(ordered[middle] + ordered[middle - 1]) / 2",
    "__import__('statistics').median(numbers)",
    "sum(numbers) / len(numbers)",
    "50.5",
    "exit(0)",
    "ordered[middle",
]
PASSED = "every test passed"
HIDDEN_TEST = f"""
from median import median
assert median([float(line) for line in open("numbers.txt")]) == 50.5
assert median([9, 1, 2]) == 2
print({PASSED!r})  # so that a bare exit(0) earns nothing
"""


def small(command: list[str], image: str, key: str | None = None) -> swarmbox.Job:
    return swarmbox.Job(
        command,
        idle=not command,
        image=image,
        key=key,
        cpu_millis=500,
        cpu_request_millis=100,
        memory_mib=128,
        disk_mib=64,
    )


def roll_out(client: swarmbox.Client, image: str) -> list[str]:
    """Return a snapshot of each rollout's files."""
    with contextlib.ExitStack() as boxes:
        run = boxes.enter_context(client.run())
        parent = boxes.enter_context(client.start(small([], image), run=run.name))
        assert parent.exec(["sh", "-c", SET_UP]).ok
        forks = [boxes.enter_context(fork) for fork in parent.fork(len(EDITS))]
        for fork, edit in zip(forks, EDITS, strict=True):
            fork.exec(["sed", "-i", f"s|return .*|return {edit}|", "median.py"])
        run.pause()  # as a trainer would while it needs the cores, or is down
        run.resume()
        return [fork.snapshot() for fork in forks]


def grade(client: swarmbox.Client, snapshots: list[str]) -> list[int | None]:
    """Test a copy of each rollout's files, where none of its processes can interfere."""
    rewards: list[int | None] = [None] * len(snapshots)  # what the platform loses gets no score
    with client.run() as run:
        test = ["python3", "-c", HIDDEN_TEST]
        run.submit([small(test, snapshot, str(i)) for i, snapshot in enumerate(snapshots)])
        for outcome in run.results():
            if not isinstance(outcome, swarmbox.Lost):
                rewards[int(outcome.key)] = int(outcome.ok and PASSED.encode() in outcome.stdout)
    return rewards


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--base", default="python:3.13-slim", help="an image that has Python")
    base = parser.parse_args().base
    with swarmbox.Client() as client:
        task = Path(__file__).with_name("task")
        image = client.build(task, build_args={"BASE": base}, memory_mib=256)
        print("built", image)
        print("rewards:", *grade(client, roll_out(client, image)))


if __name__ == "__main__":
    main()
