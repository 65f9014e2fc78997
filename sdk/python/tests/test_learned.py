"""A client uses the schedulers that the cluster names."""

import signal

import pytest

import swarmbox

from .cluster import eventually, up
from .test_run import echoes, outputs


def test_a_client_outlives_the_only_scheduler_that_it_was_given(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setenv("SWARMBOX_CLIENT_HOST", "127.0.0.1")
    learned: set[str] = set()
    learn = swarmbox._pool.Pool.learn

    def note(pool: swarmbox._pool.Pool, addresses: list[str]) -> None:
        learn(pool, addresses)
        learned.update(addresses)

    monkeypatch.setattr(swarmbox._pool.Pool, "learn", note)
    with (
        up("--workers=1", "--slots=8", "--schedulers=2") as cluster,
        swarmbox.Client(cluster.urls[:1]) as client,
    ):
        client.read_feed("none")
        eventually(lambda: len(learned) == 2)
        cluster.signal("scheduler", 0, signal.SIGSTOP)
        try:
            with client.run() as run:
                run.submit(echoes(4))
                assert outputs(list(run.results())) == list(range(4))
        finally:
            cluster.signal("scheduler", 0, signal.SIGCONT)
