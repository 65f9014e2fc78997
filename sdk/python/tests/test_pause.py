"""Pauses of sandboxes and runs."""

import secrets
import time
from concurrent.futures import ThreadPoolExecutor

import swarmbox
from swarmbox import Job, Result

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
