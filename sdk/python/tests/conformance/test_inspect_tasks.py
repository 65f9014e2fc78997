"""`inspect eval --sandbox swarmbox`, on tasks that were written for Inspect's Docker sandbox."""

import os
import subprocess
import sys
from pathlib import Path

import pytest
from inspect_ai.log import read_eval_log

from ..cluster import Cluster, up

TASK = """
from inspect_ai import Task, task
from inspect_ai.dataset import Sample
from inspect_ai.scorer import includes
from inspect_ai.solver import solver
from inspect_ai.util import sandbox, SandboxEnvironmentSpec
from swarmbox.inspect_provider import SwarmboxConfig

@solver
def read_answer():
    async def solve(state, generate):
        state.output.completion = (await sandbox().exec(["cat", "/answer"])).stdout
        return state
    return solve

@task
def answer():
    samples = [Sample("What is it?", target="42", sandbox={of_sample})]
    return Task(samples, solver=read_answer(), scorer=includes(), sandbox={of_task})
"""


def evaluate(cluster: Cluster, directory: Path, of_task: object, of_sample: object = None) -> str:
    (directory / "task.py").write_text(TASK.format(of_task=repr(of_task), of_sample=of_sample))
    return launch(cluster, directory, "task.py", "--sandbox=swarmbox")


def launch(cluster: Cluster, directory: Path, *words: str) -> str:
    command = [str(Path(sys.executable).with_name("inspect")), "eval", *words, "--display=plain"]
    command += ["--model=mockllm/model"]
    env = os.environ | {"SWARMBOX_URL": ",".join(cluster.urls), "HOME": str(directory)}
    done = subprocess.run(command, cwd=directory, env=env, capture_output=True, text=True)
    return " ".join((done.stdout + done.stderr).split())


def accuracies(directory: Path) -> list[float]:
    results = [read_eval_log(str(log)).results for log in directory.glob("logs/*.eval")]
    return [s.metrics["accuracy"].value for each in results if each for s in each.scores]


@pytest.mark.parametrize(
    ("name", "of_task", "of_sample"),
    [
        ("Dockerfile", "docker", None),
        ("own.Dockerfile", ("docker", "own.Dockerfile"), None),
        ("own.Dockerfile", None, ("docker", "own.Dockerfile")),
    ],
)
def test_a_dockerfile_is_built(
    cluster: Cluster, registry: str, tmp_path: Path, name: str, of_task: object, of_sample: object
) -> None:
    (tmp_path / "answer").write_text("42")
    dockerfile = f'FROM {registry}/debian:test\nCOPY answer /\nENTRYPOINT ["/bin/bash"]'
    (tmp_path / "Dockerfile").write_text(f"FROM {registry}/debian:test")  # unless it is named
    (tmp_path / name).write_text(dockerfile)
    said = evaluate(cluster, tmp_path, of_task, of_sample)
    assert accuracies(tmp_path) == [1], said


def test_a_configs_dockerfile_is_the_one_beside_its_task(
    cluster: Cluster, registry: str, tmp_path: Path
) -> None:
    spec = 'SandboxEnvironmentSpec("swarmbox", SwarmboxConfig(dockerfile="Dockerfile"))'
    for name, answer in (".", "0"), ("alpha", "1"), ("beta", "2"):
        directory = tmp_path / name
        directory.mkdir(exist_ok=True)
        (directory / "answer").write_text(answer)
        (directory / "Dockerfile").write_text(f"FROM {registry}/debian:test\nCOPY answer /")
        task = TASK.format(of_task=spec, of_sample=None).replace("42", answer)
        (directory / "task.py").write_text(task)
    said = launch(cluster, tmp_path, "alpha/task.py", "beta/task.py")
    assert accuracies(tmp_path) == [1, 1], said


STARVED = """
from inspect_ai import Task, task
from inspect_ai.dataset import Sample
from inspect_ai.model import ModelOutput, execute_tools
from inspect_ai.scorer import Score, accuracy, scorer
from inspect_ai.solver import solver
from inspect_ai.tool import bash
from inspect_ai.util import sandbox
from trainers import starving

starving.every_command()

@solver
def use_bash():
    async def solve(state, generate):
        call = ModelOutput.for_tool_call("m", "bash", {"command": "echo 42"}).message
        state.output.completion = (await execute_tools([call], [bash()])).messages[0].text
        return state
    return solve

@scorer(metrics=[accuracy()])
def grade():
    async def score(state, target):
        if %s:
            await sandbox().exec(["true"])
        return Score(value=int(state.output.completion.strip() == "42"))
    return score

@task
def answer():
    return Task([Sample("?", setup="true")], solver=use_bash(), scorer=grade(), sandbox="swarmbox")
"""


@pytest.mark.parametrize("grades_inside", [False, True])
def test_a_starved_success_spoils_a_sample_only_if_it_may_be_a_grader(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, grades_inside: bool
) -> None:
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent))
    (tmp_path / "task.py").write_text(STARVED % grades_inside)
    said = launch(cluster, tmp_path, "task.py")
    assert accuracies(tmp_path) == ([] if grades_inside else [1]), said
    assert ("was starved" in said) == grades_inside, said


def test_a_compose_file_runs(cluster: Cluster, registry: str, tmp_path: Path) -> None:
    (tmp_path / "compose.yaml").write_text(f"""
services:
  victim:
    image: {registry}/busybox:test
    command: sh -c 'echo $SAMPLE_METADATA_FLAG >/index.html; httpd -f'
    healthcheck: {{test: wget -qO- localhost, interval: 10ms, retries: 100000}}
    x-local: true
  attacker:
    image: {registry}/busybox:test
    command: tail -f /dev/null
    init: true
    x-default: true
""")
    both = """(await sandbox().exec(["sh", "-c", "killall tail; wget -qO- victim"])).stdout[0] + (
            await sandbox("victim").read_file("/index.html"))[1]"""
    task = TASK.format(of_task='"docker"', of_sample='None, metadata={"flag": "42"}')
    (tmp_path / "task.py").write_text(
        task.replace('(await sandbox().exec(["cat", "/answer"])).stdout', both)
    )
    said = launch(cluster, tmp_path, "task.py", "--sandbox=swarmbox")
    assert accuracies(tmp_path) == [1], said


def test_a_compose_key_that_is_not_served_is_refused(cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "compose.yaml").write_text("services: {default: {image: x, privileged: true}}")
    assert "services.default.privileged" in evaluate(cluster, tmp_path, "docker")
    assert not accuracies(tmp_path)


QUEUED = """
import asyncio
import swarmbox
from inspect_ai import Task, task
from inspect_ai.dataset import Sample
from inspect_ai.scorer import includes
from inspect_ai.solver import solver
from inspect_ai.util import sandbox

@solver
def wait_then_think():
    async def solve(state, generate):
        job = swarmbox.Job([], idle=True, cpu_request_millis=10, full_cpu_request_millis=1000)
        async with swarmbox.AsyncClient() as client, await client.start(job) as holder:
            await holder.set_cpu_request(1000)
            command = asyncio.create_task(sandbox().exec(["true"]))
            await asyncio.sleep(4)
        await command
        await asyncio.sleep(1000)
    return solve

@task
def queued():
    return Task([Sample("?", target="42")], solver=wait_then_think(), scorer=includes())
"""


def test_a_time_limit_that_a_wait_for_a_turn_has_used_is_not_scored(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SWARMBOX_PACK", "2")
    (tmp_path / "task.py").write_text(QUEUED)
    with up("--workers=1", "--cpu-millis=1500") as cluster:
        said = launch(cluster, tmp_path, "task.py", "--sandbox=swarmbox", "--time-limit=7")
    assert "waited for the platform" in said
    assert not accuracies(tmp_path), said
