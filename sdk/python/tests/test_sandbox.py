import asyncio
from pathlib import Path

import inspect_ai
import pytest
from inspect_ai.dataset import Sample
from inspect_ai.scorer import includes
from inspect_ai.solver import Generate, Solver, TaskState, solver
from inspect_ai.tool import text_editor
from inspect_ai.util import SandboxEnvironmentSpec, sandbox

import swarmbox
from swarmbox import Exit, Output, Reason
from swarmbox.inspect_provider import SwarmboxConfig

from .cluster import Cluster, eventually, up


def test_turns_share_files(client: swarmbox.Client) -> None:
    with client.start() as box:
        box.write_file("sub/go", "#!/bin/sh\ncat >out; echo $WORD", executable=True)
        done = box.exec(["./go"], cwd="sub", stdin=b"\xff", env={"WORD": "hi"})
        assert (done.ok, done.stdout) == (True, b"hi\n")
        assert client.attach(box.id).read_file("sub/out") == b"\xff"
        with pytest.raises(swarmbox.NotFound):
            box.read_file("missing")
    assert box.result().reason is Reason.KILLED
    assert box.state() is swarmbox.State.EXITED
    with pytest.raises(swarmbox.Conflict):
        box.exec(["true"])


def test_limits_of_one_exec(client: swarmbox.Client) -> None:
    with client.start() as box:
        assert box.exec(["sleep", "60"], timeout_s=0.2).reason is Reason.TIMEOUT
        done = box.exec(["seq", "100000"], max_output_bytes=4)
        assert (done.ok, done.stdout, done.truncated) == (True, b"1\n2\n", True)


def test_output_streams_while_the_command_runs(client: swarmbox.Client) -> None:
    with client.start() as box:
        events = box.stream(["sh", "-c", "echo ready; until [ -e go ]; do sleep 0.1; done; exit 4"])
        assert next(events) == Output(b"ready\n", b"")
        box.write_file("go", "")
        assert list(events) == [Exit(4, Reason.COMPLETED)]


def test_closing_a_stream_kills_its_command(client: swarmbox.Client) -> None:
    with client.start() as box:
        events = box.stream(["sh", "-c", "echo $$; exec sleep 600"])
        first = next(events)
        assert isinstance(first, Output)
        probe = ["test", "-e", f"/proc/{int(first.stdout)}"]
        assert box.exec(probe).ok
        events.close()
        eventually(lambda: not box.exec(probe).ok)


@pytest.mark.anyio
async def test_asyncio_rollouts_side_by_side(cluster: Cluster) -> None:
    async def rollout(text: bytes) -> bytes:
        async with await client.start() as box:
            await box.write_file("note", text)
            return (await box.exec(["cat", "note"])).stdout

    async with swarmbox.AsyncClient(cluster.urls) as client:
        texts = [b"%d" % n for n in range(20)]
        assert await asyncio.gather(*map(rollout, texts)) == texts


@pytest.mark.anyio
async def test_execs_that_share_a_call_have_their_own_fates(cluster: Cluster) -> None:
    async with swarmbox.AsyncClient(cluster.urls) as client, await client.start() as box:

        async def until(condition: str) -> None:
            assert (await box.exec(["sh", "-c", f"until {condition}; do sleep 0.05; done"])).ok

        cancelled = asyncio.create_task(box.exec(["sh", "-c", "echo $$ >pid; exec sleep 600"]))
        spared = asyncio.create_task(until("[ -e go ]"))
        bad = asyncio.create_task(box.exec([]))
        large = asyncio.create_task(box.exec(["cat"], stdin=b"x" * (3 << 20)))
        await until("[ -s pid ]")
        cancelled.cancel()
        await until("[ ! -e /proc/$(cat pid) ]")
        with pytest.raises(swarmbox.BadRequest):
            await bad
        assert (await large).stdout == b"x" * (3 << 20)
        assert not spared.done()
        await box.write_file("go", "")
        await spared


def test_an_inspect_task(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    @solver
    def read_the_note() -> Solver:
        async def solve(state: TaskState, generate: Generate) -> TaskState:
            await text_editor()(command="create", path="/work/edited", file_text="?")
            state.output.completion = (
                await sandbox().exec(["cat", "note", "made", "edited"])
            ).stdout
            return state

        return solve

    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
    samples = [
        Sample("?", target=f"word {n}!?", files={"note": f"word {n}"}, setup="printf ! >made")
        for n in range(3)
    ]
    shape = SandboxEnvironmentSpec("swarmbox", SwarmboxConfig(memory_mib=256))
    task = inspect_ai.Task(samples, solver=read_the_note(), scorer=includes(), sandbox=shape)
    [log] = inspect_ai.eval(task, model="mockllm/model", log_dir=str(tmp_path), display="none")
    assert log.results, log.error
    assert log.results.scores[0].metrics["accuracy"].value == 1


def test_credentials() -> None:
    with up("--workers=1", "--tls") as cluster:
        ca_file = cluster.directory / "credentials/client/ca.pem"
        token = ca_file.with_name("token").read_text().strip()
        with swarmbox.Client(cluster.urls, ca_file=ca_file, token=token) as client:
            assert client.start().exec(["true"]).ok
        stranger = swarmbox.Client(cluster.urls, ca_file=ca_file, token="wrong")
        with stranger, pytest.raises(swarmbox.Unauthenticated):
            stranger.start()
        with pytest.raises(ValueError, match="only over TLS"):
            swarmbox.Client(cluster.urls, token=token)
