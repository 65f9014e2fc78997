"""What is not scored is counted, where the trainer and the cluster's metrics show it."""

import time
from concurrent.futures import ThreadPoolExecutor

import e2b
import pytest

from swarmbox import Client, Job, Lost, State

from .cluster import eventually, proxied, up
from .test_trial import unscored


def test_a_run_counts_its_reruns_and_its_losses(capsys: pytest.CaptureFixture[str]) -> None:
    with up("--workers=1", "--schedulers=1") as cluster:
        with Client(cluster.urls) as client, client.run("counted", max_reruns=1) as run:
            run.submit([Job(["sh", "-c", "until [ -e go ]; do sleep 0.05; done"])])
            with ThreadPoolExecutor() as pool:
                outcomes = pool.submit(lambda: list(run.results(progress=True)))
                seen: set[str] = set()

                def running() -> set[str]:
                    return {box.id for box in client.list("counted", state=State.RUNNING)} - seen

                for _ in range(2):
                    eventually(lambda: bool(running()))
                    box = client.attach(running().pop())
                    seen.add(box.id)
                    box.pause()
                    time.sleep(1.5)
                    box.resume()
                    box.write_file("go", "")
                [outcome] = outcomes.result()
            assert isinstance(outcome, Lost)
            assert run.rerun_causes == run.lost_causes == {"frozen": 1}
        assert "reruns=1 (frozen 1) lost=1 (frozen 1)" in capsys.readouterr().err
        assert unscored(cluster) == [
            '{cause="frozen",fate="rerun",run="counted"} 1',
            '{cause="frozen",fate="spoiled",run="counted"} 1',
        ]


def test_the_proxy_counts_a_command_that_has_no_outcome() -> None:
    with (
        up("--workers=1", "--schedulers=1") as cluster,
        proxied("--dir", str(cluster.directory)) as variables,
    ):
        url = variables["E2B_API_URL"]
        box = e2b.Sandbox.create(api_url=url, sandbox_url=url, api_key=variables["E2B_API_KEY"])
        box.commands.run("sleep 600", background=True).disconnect()
        command = box.commands.run("sleep 600", background=True)
        box.kill()
        with pytest.raises(e2b.SandboxException):
            command.wait()
        eventually(lambda: bool(unscored(cluster)))
        assert unscored(cluster) == ['{cause="killed",fate="spoiled",run="e2b"} 1']
