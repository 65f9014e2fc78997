"""Runs trainers on the cluster at SWARMBOX_URL, kills and suspends them, and judges the record."""

import argparse
import contextlib
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import time
import urllib.request
from collections import Counter, defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from .judge import Event, Feed, judge

# A lasting trainer's number bounds its reruns. The last outlasts every fault, so its reruns finish.
LASTING = "lasting-0", "lasting-1", "lasting-9"
TRAINERS = "resuming-a", "resuming-b", "impatient-a", "impatient-b", *LASTING
EXITS_WITHIN_S = 60  # of the last fault's end, or of Ctrl-C
SETTLES_WITHIN_S = 6  # a status may lag by 5 s
PLANNED_CRASH = 3  # an exit code


def mistreat(name: str, args: argparse.Namespace, until: float) -> Iterator[str]:
    """Run a trainer, life after life, until one ends well. Yield what it does wrong."""
    chance = random.Random(f"{args.seed} {name}")
    # Only a trainer that can resume is killed.
    ways = ["suspend", "kill", "kill", "interrupt"] if name.startswith("resuming") else ["suspend"]
    for life in itertools.count():
        command = [sys.executable, "-m", "tests.trainers.trainer", args.dir, name, life, until]
        with (args.dir / f"{name}.{life}.log").open("w") as log:
            process = subprocess.Popen([*map(str, [*command, args.retention_s])], stderr=log)
        expected = {0, PLANNED_CRASH}
        while time.time() < until and not ends(process, chance.uniform(2, 10)):
            way = chance.choice(ways)
            if way == "suspend":
                process.send_signal(signal.SIGSTOP)
                time.sleep(chance.choice([0.2, 2, args.longest_pause_s]))
                process.send_signal(signal.SIGCONT)
                continue
            number = signal.SIGKILL if way == "kill" else signal.SIGINT
            process.send_signal(number)
            expected.add(-number)
            break
        if not ends(process, EXITS_WITHIN_S):
            process.kill()
            yield f"the process always exits: life {life} of {name} did not"
            return
        if process.returncode not in expected:
            yield f"life {life} of {name} raised: {Path(log.name).read_text()[-2000:]}"
            return
        if process.returncode == 0:
            return
        time.sleep(chance.choice([0, 0, 1, args.longest_pause_s]) if time.time() < until else 0)


def ends(process: subprocess.Popen[bytes], within_s: float) -> bool:
    with contextlib.suppress(subprocess.TimeoutExpired):
        process.wait(within_s)
    return process.returncode is not None


def get(path: str) -> Any:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(os.environ["SWARMBOX_URL"].split(",")[0] + path, timeout=30) as response:
        return json.load(response)


def read_feed(run: str) -> Feed:
    feed, cursor = Feed(), ""
    feed.running = [s["id"] for s in get(f"/v1/runs/{run}/sandboxes?state=running")["sandboxes"]]
    while True:
        page = get(f"/v1/runs/{run}/results?cursor={cursor}")
        if not (page["results"] or page["lost"] or page["result_lost"]):
            return feed
        feed.results += page["results"]
        feed.lost |= {*page["lost"], *page["result_lost"]}
        cursor = page["cursor"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dir", type=Path, required=True, help="for the logs")
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--retention-s", type=float, default=900, help="the cluster's")
    parser.add_argument("--longest-pause-s", type=float, default=12)
    args = parser.parse_args()
    signal.signal(signal.SIGINT, signal.default_int_handler)  # or children may inherit SIG_IGN

    until = time.time() + args.seconds
    with ThreadPoolExecutor(len(TRAINERS)) as pool:
        faults = pool.map(lambda name: list(mistreat(name, args, until)), TRAINERS)
        broken = list(itertools.chain(*faults))
    time.sleep(SETTLES_WITHIN_S)

    runs: defaultdict[str, list[Event]] = defaultdict(list)
    cases: Counter[str] = Counter()
    sure_to_rerun = ""
    for log in args.dir.glob("*.jsonl"):
        for event in map(json.loads, log.read_text().splitlines()):
            runs[event["run"]].append(event)
            # The lasting trainers are there to be lost. The others must supply the rest.
            left_out = "lasting-9" if event["event"] == "lost" else "lasting"
            cases[event["event"]] += not log.name.startswith(left_out)
            if log.name.startswith("lasting-9"):
                sure_to_rerun = event["run"]
            # This one hears of a loss only once its rerun is lost too.
            cases["others reran"] += log.name.startswith("lasting-1") and event["event"] == "lost"
    for run, events in runs.items():
        feed = read_feed(run)
        broken += [f"{run}: {problem}" for problem in judge(events, feed)]
        cases["left early"] += sum(event.get("early", False) for event in events)
        cases["resumed"] += len({event["life"] for event in events}) - 1
        reruns = sum("~rerun" in result["key"] for result in feed.results)
        cases["run again"] += reruns
        cases["others reran"] += reruns if run != sure_to_rerun else 0
    wanted = "result", "lost", "finished", "left early", "resumed", "run again", "others reran"
    print("cases:", {case: cases[case] for case in wanted})
    broken += [f"nothing put {case!r} to the test" for case in wanted if not cases[case]]
    sys.exit("\n".join(broken) or 0)


main()
