"""A freeze of the host fires a program's own timers. Nothing that it then says is scored."""

import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import swarmbox
from swarmbox import Job, Result

from .cluster import eventually, up

# The last ones differ, so that a runner that is seen in `sleep 0.61` has 1.8 s left.
SLEEPS = " ".join(["0.61"] * 6 + ["0.6"] * 3)
# It exits with 0 either way, as a test runner that prints its verdict does.
RUNNER = ["sh", "-c", f"timeout 7.2 sh -c 'for s in {SLEEPS}; do sleep $s; done' && echo pass || :"]


def descendants(root: int) -> dict[int, str]:
    table = subprocess.check_output(["ps", "-eo", "pid=,ppid=,args="], text=True)
    rows = [line.split(maxsplit=2) for line in table.splitlines()]
    found = {root: ""}
    while more := {int(r[0]): r[-1] for r in rows if int(r[1]) in found and int(r[0]) not in found}:
        found |= more
    return found


def signal_all(root: int, number: signal.Signals) -> None:
    subprocess.run(["kill", f"-{number.name}", *map(str, descendants(root))], capture_output=True)


def test_a_job_is_run_again_and_a_command_is_not_scored(
    monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    with up("--workers=1") as cluster, swarmbox.Client(cluster.urls) as client:
        monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
        monkeypatch.setenv("MSWEA_GLOBAL_CONFIG_DIR", str(tmp_path))
        from swarmbox.mini_swe_agent import SwarmboxEnvironment  # which reads that

        agent = SwarmboxEnvironment(image="", interpreter=["sh", "-c"])
        worker = cluster.nodes("worker")[0]["pid"]
        with client.run() as run, client.start() as box, ThreadPoolExecutor() as pool:
            run.submit([Job(RUNNER)])
            command = box.spawn(RUNNER)
            turn = pool.submit(agent.execute, {"command": RUNNER[-1]})
            eventually(lambda: list(descendants(worker).values()).count("sleep 0.61") == 3)
            signal_all(worker, signal.SIGSTOP)
            time.sleep(3)
            signal_all(worker, signal.SIGCONT)

            done = command.wait()
            assert done.usage.frozen_s >= 2.5 and not done.scorable
            assert box.exec(["true"]).scorable, "the sandbox lives on"
            with pytest.raises(swarmbox.SandboxLost, match="froze"):
                turn.result()
            [outcome] = run.results()
            assert isinstance(outcome, Result) and outcome.stdout == b"pass\n"
            assert run.reruns == 1 and outcome.scorable and outcome.usage.cpu_s > 0
        agent.cleanup()
