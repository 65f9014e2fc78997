"""No adapter lets the platform's doing, or output that was cut, pass for a program's answer."""

import asyncio
from pathlib import Path
from typing import Any

import pytest
from inspect_ai.tool import ToolError
from inspect_ai.util._sandbox.registry import registry_find_sandboxenv

import swarmbox
from swarmbox.inspect_provider import SwarmboxConfig

from .cluster import Cluster, up


@pytest.mark.anyio
async def test_inspect_does_not_score_a_sandbox_that_somebody_killed(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
    provider = registry_find_sandboxenv("swarmbox")
    environments = await provider.sample_init("killed", None, {})
    environment: Any = environments["default"]
    running = asyncio.create_task(environment.exec(["sh", "-c", "touch began; sleep 600"]))
    await environment.exec(["sh", "-c", "until [ -e began ]; do sleep 0.01; done"])
    await environment._trial.sandbox.kill()
    with pytest.raises(swarmbox.Conflict):
        await running
    with pytest.raises(swarmbox.Conflict):
        await environment.read_file("began")
    await provider.sample_cleanup("killed", None, environments, False)


def test_a_sandbox_that_the_cluster_does_not_know_is_lost(client: swarmbox.Client) -> None:
    with up("--workers=1", "--runtime=simulated") as other, swarmbox.Client(other.urls) as before:
        forgotten = client.attach(before.start().id)
    with forgotten:
        for call in lambda: forgotten.read_file("answer"), forgotten.result:
            with pytest.raises(swarmbox.SandboxLost):
                call()


def test_mini_swe_agent_submits_nothing_that_was_cut(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
    monkeypatch.setenv("MSWEA_GLOBAL_CONFIG_DIR", str(tmp_path))
    from swarmbox.mini_swe_agent import SwarmboxEnvironment  # which reads that

    environment = SwarmboxEnvironment(image="", interpreter=["sh", "-c"])
    submit = "echo COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT; yes | head -c 20000000"
    assert "was cut" in environment.execute({"command": submit})["exception_info"]
    environment.cleanup()


_NO_COMMANDS = {"nul": "echo \0", "half a character": "echo \ud800", "huge": "#" * 2_000_000}


@pytest.mark.anyio
async def test_a_model_cannot_fail_its_sample_with_text_that_is_no_command(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
    provider = registry_find_sandboxenv("swarmbox")
    environments = await provider.sample_init("text", None, {})
    environment = environments["default"]
    try:
        for name, text in _NO_COMMANDS.items():
            assert (await environment.exec(["sh", "-c", text])).returncode == 127, name
        with pytest.raises(ValueError, match="embedded null byte"):  # which the model is shown
            await environment.read_file("a\0")
    finally:
        await provider.sample_cleanup("text", None, environments, False)


def test_mini_swe_agent_shows_its_model_text_that_is_no_command(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, tmp_path: Path
) -> None:
    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
    monkeypatch.setenv("MSWEA_GLOBAL_CONFIG_DIR", str(tmp_path))
    from swarmbox.mini_swe_agent import SwarmboxEnvironment  # which reads that

    environment = SwarmboxEnvironment(image="", interpreter=["sh", "-c"])
    try:
        for name, text in _NO_COMMANDS.items():
            assert environment.execute({"command": text})["returncode"] == 127, name
    finally:
        environment.cleanup()


@pytest.mark.anyio
async def test_a_model_cannot_fail_its_sample_with_a_full_disk_or_a_fifo(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
    provider = registry_find_sandboxenv("swarmbox")
    environments = await provider.sample_init("full", SwarmboxConfig(memory_mib=128), {})
    environment = environments["default"]
    try:
        await environment.exec(["sh", "-c", "mkfifo fifo; ln -s loop loop; cat /dev/zero >big"])
        for path in "answer", "fifo", "loop", "big/below", "x" * 5000:
            with pytest.raises(ToolError):  # which the model is shown
                await environment.write_file(path, "x" * 100_000)
        for path in "fifo", "loop":
            with pytest.raises(ToolError):
                await environment.read_file(path)
    finally:
        await provider.sample_cleanup("full", None, environments, False)
