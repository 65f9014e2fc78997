import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import swarmbox
from swarmbox import Job, Lost

from .cluster import Cluster, eventually, up
from .test_run import counts, echoes, outputs


def test_one_scheduler_dies_and_another_hangs() -> None:
    with (
        up("--workers=3", "--slots=16", "--schedulers=3") as cluster,
        swarmbox.Client(cluster.urls) as client,
        client.start() as box,
        client.run() as run,
    ):
        run.submit(echoes(2000))
        outcomes = [next(run.results())]
        cluster.signal("scheduler", 0, signal.SIGKILL)
        cluster.signal("scheduler", 1, signal.SIGSTOP)
        outcomes += run.results()
        assert outputs(outcomes) == list(range(2000))
        assert all(box.exec(["true"]).ok for _ in cluster.urls)

        cluster.signal("scheduler", 1, signal.SIGCONT)
        del cluster.urls[:2]
        ran = counts(cluster, run.name)
        assert (ran["running"], ran["exited"]) == (0, 2000), "a retry started a second sandbox"


@pytest.mark.parametrize("first_jobs", [60, 400])
def test_resuming_after_the_trainer_is_killed(
    cluster: Cluster, tmp_path: Path, first_jobs: int
) -> None:
    file, jobs = tmp_path / f"training-{first_jobs}.json", 400
    trainer = [sys.executable, str(Path(__file__).with_name("trainer.py")), str(file)]
    env = {**os.environ, "SWARMBOX_DIR": str(cluster.directory)}
    for life in (first_jobs, 1), (jobs, 100), (jobs, 100):
        assert subprocess.call([*trainer, *map(str, life)], env=env) == -signal.SIGKILL
        # A cursor moves a page at a time. Over 100 waiting results can make one that no life ends.
        if file.exists() and first_jobs < 100:
            assert json.loads(file.read_text())["cursor"]
    subprocess.check_call([*trainer, str(jobs), "0"], env=env)

    assert json.loads(file.read_text())["outputs"] == {str(n): str(n) for n in range(jobs)}
    assert counts(cluster, file.stem)["exited"] == jobs, "a job ran twice"


def test_an_exec_that_the_fence_kills_has_no_exit_code() -> None:
    with up("--workers=1") as cluster, swarmbox.Client(cluster.urls) as client:
        box = client.start()
        events = box.stream(["sh", "-c", "echo started; sleep 600"])
        next(events)
        cluster.signal("worker", 0, signal.SIGSTOP)
        eventually(lambda: box.state() is swarmbox.State.LOST)
        cluster.signal("worker", 0, signal.SIGCONT)
        with pytest.raises(swarmbox.SandboxLost):
            next(events)


def test_a_loss_is_its_own_type() -> None:
    with (
        up("--workers=1", "--slots=8") as cluster,
        swarmbox.Client(cluster.urls) as client,
        client.run(max_reruns=0) as run,
    ):
        box = client.start()
        run.submit([Job(["sleep", "600"], key="k", labels={"task": "7"})])
        run.flush()
        cluster.signal("worker", 0, signal.SIGKILL)

        with pytest.raises(swarmbox.SandboxLost):
            box.exec(["true"])
        [outcome] = run.results()
        assert outcome == Lost(outcome.id, "k", {"task": "7"}, "lost")
        with pytest.raises(swarmbox.SandboxLost):
            box.result()
