"""Pauses of sandboxes and runs."""

import secrets
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest.mock import Mock

import pytest

import swarmbox
from swarmbox import Conflict, Job, Result
from swarmbox._transport import Transport

from .cluster import Cluster, eventually

UNTIL_GO = ["sh", "-c", "until [ -e go ]; do sleep 0.05; done; echo done"]


def test_commands_survive_a_pause_and_new_ones_wait(client: swarmbox.Client) -> None:
    with client.start() as box, ThreadPoolExecutor() as pool:
        spanning = box.spawn(UNTIL_GO)
        box.pause()
        eventually(box.is_paused)
        waiting = pool.submit(box.exec, ["touch", "go"])
        time.sleep(1)
        assert not waiting.done()
        box.resume()
        assert waiting.result().exit_code == 0
        done = spanning.wait()
        assert done.stdout == b"done\n" and done.usage.frozen_s >= 1 and not done.scorable
        assert (done.exit_code, done.unscorable, done.ok) == (0, "frozen", False)


def test_another_trainer_resumes_a_run_and_its_job_is_run_again(
    cluster: Cluster, client: swarmbox.Client
) -> None:
    with client.run(f"paused-{secrets.token_hex(4)}") as run:
        run.submit([Job(UNTIL_GO, key="job")])
        run.flush()
        run.pause()
        time.sleep(1)
        with swarmbox.Client(cluster.urls) as successor:
            [first] = successor.list(run.name)
            assert first.paused
            successor.run(run.name).resume()
            successor.attach(first.id).spawn(["touch", "go"])
        with ThreadPoolExecutor() as pool:
            outcomes = pool.submit(lambda: list(run.results()))
            eventually(lambda: len(list(client.list(run.name))) == 2)
            [second] = (status for status in client.list(run.name) if status.id != first.id)
            client.attach(second.id).spawn(["touch", "go"])
            [outcome] = outcomes.result()
        assert isinstance(outcome, Result) and outcome.scorable and run.reruns == 1


@pytest.mark.anyio
@pytest.mark.parametrize("method", ["Pause", "PauseRun", "KillRun"])
async def test_a_dead_trainers_late_call_undoes_no_later_one(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, method: str
) -> None:
    call, held = Transport.call, list[Any]()

    async def die_in_it(transport: Transport, name: str, *rest: Any) -> Any:
        if name == method and not held:
            held.append(lambda: call(transport, name, *rest))
            raise InterruptedError
        return await call(transport, name, *rest)

    async with swarmbox.AsyncClient(cluster.urls) as client:
        run = client.run(f"late-{secrets.token_hex(4)}")
        async with await client.start(run=run.name) as box:
            late: Any = {"Pause": box.pause, "PauseRun": run.pause, "KillRun": run.cancel}[method]
            with monkeypatch.context() as patch, pytest.raises(InterruptedError):
                patch.setattr(Transport, "call", die_in_it)
                await late()
            await (box if method == "Pause" else client.run(run.name)).resume()
            with pytest.raises(Conflict):
                await held[0]()
            assert (await box.exec(["true"])).exit_code == 0


def test_a_trainer_whose_clock_is_behind_still_resumes(
    client: swarmbox.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    with client.start() as box:
        box.pause()
        monkeypatch.setattr("swarmbox._pause.time", Mock(time_ns=lambda: time.time_ns() - 10**12))
        box.resume()
        assert box.exec(["true"]).exit_code == 0
