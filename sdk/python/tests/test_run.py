import asyncio
import json
import urllib.request
from collections.abc import Iterable

import pytest

import swarmbox
from swarmbox import Job, Reason, Result

from .cluster import Cluster, eventually


def echoes(count: int) -> list[Job]:
    return [Job(["echo", "-n", str(n)], key=str(n)) for n in range(count)]


def outputs(outcomes: Iterable[swarmbox.Outcome]) -> list[int]:
    """The numbers that `echoes` printed, checked against their keys."""
    numbers = []
    for outcome in outcomes:
        assert isinstance(outcome, Result)
        assert outcome.stdout.decode() == outcome.key
        numbers.append(int(outcome.key))
    return sorted(numbers)


def counts(cluster: Cluster, run: str) -> dict[str, int]:
    with urllib.request.urlopen(f"{cluster.urls[0]}/v1/runs?run={run}") as response:
        runs = json.load(response)["runs"]
    return {name: int(count) for run in runs for name, count in run["counts"].items()}


def test_more_jobs_than_slots(client: swarmbox.Client, capsys: pytest.CaptureFixture[str]) -> None:
    with client.run() as run:
        run.submit(echoes(500))
        assert outputs(run.results(progress=True)) == list(range(500))
    assert "500/500" in capsys.readouterr().err


@pytest.mark.anyio
async def test_asyncio_runs_side_by_side(cluster: Cluster) -> None:
    async def batch() -> list[int]:
        async with client.run() as run:
            await run.submit(echoes(50))
            return outputs([outcome async for outcome in run.results()])

    async with swarmbox.AsyncClient(cluster.urls) as client:
        assert list(await asyncio.gather(batch(), batch())) == [list(range(50))] * 2


def test_every_field_of_a_job_and_its_result(client: swarmbox.Client) -> None:
    job = Job(
        ["./go"],
        files={
            "go": "#!/bin/sh\ncat - data >out; echo $WORD; echo oops >&2; exit 3",
            "data": b"\0",
        },
        executable=["go"],
        stdin="in",
        env={"WORD": "hi"},
        output_files=["out"],
        labels={"task": "7"},
    )
    with client.run() as run:
        [key] = run.submit([job])
        [result] = run.results()
    assert isinstance(result, Result)
    assert (result.exit_code, result.reason, result.ok) == (3, Reason.COMPLETED, False)
    assert (result.stdout, result.stderr, result.files) == (b"hi\n", b"oops\n", {"out": b"in\0"})
    assert (result.key, result.labels) == (key, {"task": "7"})


def test_a_programs_failures_are_results(client: swarmbox.Client) -> None:
    with client.run() as run:
        run.submit(
            [
                Job(["sleep", "60"], key="timeout", timeout_s=0.2),
                Job(["python3", "-c", "b'x' * 2**28"], key="out_of_memory", memory_mib=32),
                Job(["no-such-program"], key="failed_to_start"),
            ]
        )
        for outcome in run.results():
            assert isinstance(outcome, Result)
            assert outcome.reason == outcome.key


def test_a_bad_job_or_a_break_loses_no_other(client: swarmbox.Client) -> None:
    with client.run() as run:
        run.submit([Job(["true"], key="huge", memory_mib=1 << 30), *echoes(20)])
        run.flush()
        with pytest.raises(swarmbox.BadRequest) as raised:
            next(run.results())
        assert raised.value.key == "huge"
        first = next(run.results())
        assert outputs([first, *run.results()]) == list(range(20))


def test_a_key_gives_its_old_result_and_no_other_jobs(client: swarmbox.Client) -> None:
    with client.run() as run:
        run.submit(echoes(5))
        first = {outcome.id for outcome in run.results()}
    with client.run(run.name, cursor=run.cursor) as again:
        again.submit(echoes(5))
        assert {outcome.id for outcome in again.results()} == first
    with client.run(run.name) as changed:
        changed.submit([Job(["false"], key="0")])
        with pytest.raises(swarmbox.Conflict):
            next(changed.results())


def test_leaving_the_block_cancels_the_run(cluster: Cluster, client: swarmbox.Client) -> None:
    with client.run() as run:
        run.submit(Job(["sleep", "600"]) for _ in range(40))
        run.flush()
        run.submit(Job(["sleep", "600"]) for _ in range(200))  # most of these find no room
    eventually(lambda: counts(cluster, run.name).get("stored", 0) >= 40)
    eventually(lambda: counts(cluster, run.name)["running"] == 0)
    assert {result.reason for result in client.read_feed(run.name).results} == {Reason.KILLED}


def test_a_fleet_that_others_fill_is_an_error_not_a_hang(
    cluster: Cluster, client: swarmbox.Client
) -> None:
    with swarmbox.Client(cluster.urls, patience_s=2) as hasty, hasty.run() as run:
        with client.run() as hog:
            hog.submit(Job(["sleep", "600"]) for _ in range(3 * 16))
            hog.flush()
            run.submit(echoes(1))
            with pytest.raises(swarmbox.Refused):
                next(run.results())
        eventually(lambda: counts(cluster, hog.name).get("exited") == 3 * 16)
        eventually(lambda: counts(cluster, run.name).get("stored") == 1)
        assert outputs(run.results()) == [0]


def test_flush_waits_for_the_runs_own_jobs_to_make_room(cluster: Cluster) -> None:
    with swarmbox.Client(cluster.urls, patience_s=1) as hasty, hasty.run() as run:
        run.submit(Job(["sleep", "3"]) for _ in range(3 * 16 + 1))
        run.flush()
        assert [type(outcome) for outcome in run.results()] == [Result] * (3 * 16 + 1)


def test_partitions_split_a_feed(client: swarmbox.Client) -> None:
    with client.run() as run:
        run.submit(echoes(40))
        outputs(run.results())
    results = []
    for partition in range(3):
        page = client.read_feed(run.name, partition=partition, partitions=3)
        while page.results:
            results += page.results
            page = client.read_feed(run.name, page.cursor, partition=partition, partitions=3)
    assert outputs(results) == list(range(40))


def test_no_scheduler_is_an_error_not_a_hang() -> None:
    with swarmbox.Client("127.0.0.1:1", patience_s=0.2) as client:
        with pytest.raises(swarmbox.Unavailable, match=r"127\.0\.0\.1:1"):
            client.start()
        with pytest.raises(swarmbox.Unavailable), client.run() as run:
            run.submit(echoes(1))
            next(run.results())


def test_a_job_that_spoils_its_call_fails_alone(client: swarmbox.Client) -> None:
    with client.run() as run:
        run.submit([*echoes(5), Job(["true"] + ["x"] * 300_000, key="bad")])
        run.flush()
        with pytest.raises(swarmbox.BadRequest) as raised:
            list(run.results())
        assert raised.value.key == "bad"
        assert outputs(run.results()) == list(range(5))
