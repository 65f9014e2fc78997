"""examples/mini_swe_agent.py, in an image that has a real repository."""

import json
import os
import re
import subprocess
import sys
import tarfile
from pathlib import Path
from unittest.mock import Mock

import pytest

from swarmbox import Client, SandboxLost

from ..cluster import REPOSITORY, Cluster, up
from ..registry import extend_debian


def test_the_model_is_shown_only_a_memory_limit_that_was_named(
    cluster: Cluster, registry: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
    monkeypatch.setenv("MSWEA_GLOBAL_CONFIG_DIR", str(tmp_path))  # which the import makes
    from swarmbox.mini_swe_agent import SwarmboxEnvironment

    def code_of_taking(mib: int, limit_mib: int = 0) -> object:
        box = SwarmboxEnvironment(image=f"{registry}/debian:test", memory_mib=limit_mib)
        try:
            done = box.execute({"command": f"dd if=/dev/zero of=/dev/null bs={mib}M count=1"})
            return done["returncode"]
        finally:
            box.cleanup()

    assert (code_of_taking(700), code_of_taking(700, limit_mib=256)) == (0, 137)
    with pytest.raises(SandboxLost, match="names no memory_mib"):
        code_of_taking(2100)


def test_dockers_settings_are_served_or_refused(
    cluster: Cluster, registry: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
    monkeypatch.setenv("MSWEA_GLOBAL_CONFIG_DIR", str(tmp_path))
    monkeypatch.setenv("DATA", "small")
    from swarmbox.mini_swe_agent import SwarmboxEnvironment

    image = f"{registry}/debian:test"
    box = SwarmboxEnvironment(image=image, cwd="/new", forward_env=["DATA"], run_args=["--rm"])
    try:
        assert box.execute({"command": "echo $DATA $PWD"})["output"] == "small /new\n"
    finally:
        box.cleanup()
    for setting in {"run_args": ["--gpus=all"]}, {"volumes": ["/a"]}:
        with pytest.raises(ValueError, match=next(iter(setting))):
            SwarmboxEnvironment(image=image, **setting)


def test_the_swe_bench_runner_predicts_nothing_for_a_spoiled_instance(
    cluster: Cluster, client: Client, registry: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
    monkeypatch.setenv("MSWEA_GLOBAL_CONFIG_DIR", str(tmp_path))
    from minisweagent.models.test_models import DeterministicModel, make_output
    from minisweagent.run.benchmarks import swebench

    def run(name: str, tag: str = "test", steps: int = 0) -> None:
        def kill_after_one_step(_: str, status: str) -> None:
            if name == "killed" and status.split()[:2] == ["Step", "2"]:
                client.attach(re.findall(r"sb-[\w.-]+", said.read_text())[-1]).kill()

        said = tmp_path / f"{name}.json"
        commands = "echo $SWARMBOX_ID", "echo COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT; echo patch"
        replies = [make_output("", [{"command": command}], cost=0) for command in commands]
        model = DeterministicModel(outputs=replies, cost_per_call=0)  # type: ignore[no-untyped-call]
        monkeypatch.setattr(swebench, "get_model", lambda config: model)
        templates = {"system_template": "", "instance_template": ""}
        swebench.process_instance(
            {
                "instance_id": name,
                "image_name": f"{registry}/debian:{tag}",
                "problem_statement": "",
            },
            tmp_path,
            {
                "environment": {"environment_class": "swarmbox.mini_swe_agent.SwarmboxEnvironment"},
                "agent": {**templates, "step_limit": steps, "output_path": said},
            },
            Mock(update_instance_status=kill_after_one_step),
        )

    run("solved")
    run("unsolved", steps=1)
    run("killed")
    run("never-started", tag="none")
    predictions = json.loads((tmp_path / "preds.json").read_text())
    patches = {name: each["model_patch"] for name, each in predictions.items()}
    assert patches == {"solved": "patch\n", "unsolved": ""}
    assert '"exit_status": "Conflict"' in (tmp_path / "killed/killed.traj.json").read_text()


def test_it_fixes_the_bug_though_schedulers_are_killed(registry: str, tmp_path: Path) -> None:
    download = ["download", "-q", "--no-deps", "--no-binary=cachetools", "cachetools==4.2.0"]
    subprocess.check_call([sys.executable, "-m", "pip", *download, "-d", tmp_path])
    with tarfile.open(tmp_path / "cachetools-4.2.0.tar.gz") as source:
        files = {
            member.name.replace("cachetools-4.2.0", "testbed", 1): file.read()
            for member in source
            if (file := source.extractfile(member))
        }
    image = extend_debian(registry, "cachetools", files)

    with up("--workers=1", "--schedulers=3") as cluster:
        example = [sys.executable, str(REPOSITORY / "examples/mini_swe_agent.py"), image]
        env = {"SWARMBOX_DIR": str(cluster.directory), "MSWEA_GLOBAL_CONFIG_DIR": str(tmp_path)}
        said = subprocess.check_output(
            [*example, "--kill-schedulers"], env=os.environ | env, text=True
        )
    assert "before: FAILED" in said and said.endswith("Submitted, and after: OK\n")
    assert said.count("killed scheduler") == 2
    assert (said.count("editing\n"), said.count("if key in self:")) == (1, 3), "it ran twice"


@pytest.mark.parametrize(
    ("tag", "entrypoint", "run_args"),
    [
        ("bash", ["/bin/bash"], []),
        ("sh-c", ["/usr/bin/env", "sh", "-c"], []),
        ("python", ["python3"], ["--rm", "--entrypoint", ""]),
        ("python-too", ["python3"], ["--entrypoint="]),
    ],
)
def test_an_entrypoint_is_left_out_if_it_is_a_shell_or_is_cleared(
    cluster: Cluster,
    registry: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    tag: str,
    entrypoint: list[str],
    run_args: list[str],
) -> None:
    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
    monkeypatch.setenv("MSWEA_GLOBAL_CONFIG_DIR", str(tmp_path))
    from swarmbox.mini_swe_agent import SwarmboxEnvironment

    image = extend_debian(registry, f"enters-{tag}", {}, Entrypoint=entrypoint)
    box = SwarmboxEnvironment(image=image, run_args=run_args)
    try:
        assert box.execute({"command": "echo hi"})["output"] == "hi\n"
    finally:
        box.cleanup()
