"""A trainer that comes back, after any delay and any number of crashes."""

import asyncio
import contextlib
import hashlib
import json
import math
import signal
import subprocess
import time
import urllib.request
from pathlib import Path
from typing import Any

import pytest

import swarmbox
from swarmbox import Job, Lost, Result
from swarmbox._driver import Driver
from swarmbox._loop import wait
from swarmbox._proto import api_pb2 as pb
from swarmbox._request import RequestMaker
from swarmbox._transport import Transport

from .cluster import REPOSITORY, Cluster, eventually, up
from .proxy import proxy_to
from .test_run import counts, echoes, outputs


def has_expired(client: swarmbox.Client, sandbox_id: str) -> bool:
    try:
        client.attach(sandbox_id).state()
    except swarmbox.Expired:
        return True
    return False


def test_results_outlive_their_keys() -> None:
    with (
        up("--workers=3", "--retention=2s") as cluster,
        swarmbox.Client(cluster.urls) as client,
    ):
        with client.run("step") as run:
            run.submit(echoes(20))
            first = {outcome.key: outcome.id for outcome in run.results()}
        eventually(lambda: all(has_expired(client, i) for i in first.values()))

        def resume(jobs: list[Job], cursor: str = "") -> str:
            with client.run("step", cursor=cursor, max_reruns=0) as again:
                again.submit(jobs)
                assert {o.key: o.id for o in again.results()} == {
                    j.key: first[str(j.key)] for j in jobs
                }
                return str(again.cursor)

        # Through the time in which a create gets 410, and on until the keys are free.
        changed: list[swarmbox.Outcome] = []
        while not changed:
            resume(echoes(20)[10:], resume(echoes(10)))
            assert counts(cluster, "step")["exited"] == 20, "a job ran twice"
            with client.run("step") as other, contextlib.suppress(swarmbox.Conflict):
                other.submit([Job(["echo", "-n", "another program"], key="0")])
                changed += other.results()
            time.sleep(0.2)
        assert [o.stdout for o in changed if isinstance(o, Result)] == [b"another program"]
        resume(echoes(20))


def test_a_trainer_with_another_token_takes_the_results_from_the_feed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """It sends no key, so it does not matter whether they have expired."""

    async def refuse(*_: object) -> None:
        raise AssertionError("a finished job was sent again")

    def outcomes(token: str) -> dict[str, str]:
        client = swarmbox.Client(cluster.urls, token=token, ca_file=credentials / "client/ca.pem")
        with client, client.run("step") as run:
            run.submit(echoes(3))
            return {outcome.key: outcome.id for outcome in run.results()}

    credentials = tmp_path / "credentials"
    subprocess.run([REPOSITORY / "bin/swarmbox", "credentials", credentials], check=True)
    hashes = (hashlib.sha256(token).hexdigest() for token in (b"old", b"new"))
    with (credentials / "scheduler/token-hashes").open("a") as file:
        print(*hashes, sep="\n", file=file)
    with up("--workers=1", "--tls", credentials=credentials) as cluster:
        first = outcomes("old")
        monkeypatch.setattr(Driver, "_offer", refuse)
        monkeypatch.setattr("swarmbox._driver._GLANCE_S", 3600)  # however slow the feed is
        assert outcomes("new") == first


@pytest.mark.anyio
async def test_results_wait_for_a_submit_that_is_fetching_the_secret() -> None:
    async def count(run: swarmbox.AsyncRun) -> int:
        return len([outcome async for outcome in run.results()])

    with up("--workers=1", "--tls") as cluster:
        ca_file = cluster.directory / "credentials/client/ca.pem"
        token = ca_file.with_name("token").read_text().strip()
        async with swarmbox.AsyncClient(cluster.urls, token=token, ca_file=ca_file) as client:
            await client._transport.connect()
            async with client.run("step") as run:
                assert (await asyncio.gather(run.submit(echoes(3)), count(run)))[1] == 3


def test_new_results_arrive_after_the_store_has_lost_an_old_index() -> None:
    with (
        up("--workers=3", "--retention=2s") as cluster,
        swarmbox.Client(cluster.urls) as client,
    ):
        with client.run("step") as run:
            run.submit([Job(["true"])])
            list(run.results())

        def feed_is_broken() -> bool:
            for index in cluster.directory.glob("store/*/*.index"):
                index.unlink()
            try:
                client.read_feed("step")
            except swarmbox.SandboxLost as error:
                return bool(error.cursor)
            return False

        eventually(feed_is_broken)
        with client.run("step") as run:
            run.submit(echoes(20))
            assert outputs(run.results()) == list(range(20))


def test_a_slow_feed_does_not_start_finished_jobs_again(
    client: swarmbox.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    sent: list[str] = []
    read_stream = Driver._read_stream

    async def slowly(*args: Any) -> None:
        await asyncio.sleep(1.5)
        await read_stream(*args)

    async def offer(*_: object) -> None:
        sent.append("a batch")

    with client.run("slow") as run:
        run.submit(echoes(5))
        assert outputs(run.results()) == list(range(5))
    monkeypatch.setattr(Driver, "_read_stream", slowly)
    monkeypatch.setattr(Driver, "_offer", offer)
    with client.run("slow") as run:
        run.submit(echoes(5))
        assert outputs(run.results()) == list(range(5))
    assert not sent


def test_crashes_use_up_no_reruns(client: swarmbox.Client, cluster: Cluster) -> None:
    jobs = [
        Job(["sh", "-c", "until [ -e go ]; do sleep 0.05; done"], key=k) for k in ("k", "k" * 512)
    ]

    def running() -> list[str]:
        with urllib.request.urlopen(
            f"{cluster.urls[0]}/v1/runs/crashes/sandboxes?state=running"
        ) as r:
            return [sandbox["id"] for sandbox in json.load(r)["sandboxes"]]

    def start_both(run: swarmbox.Run) -> None:
        """A run moves on from a killed sandbox only while its results are being read."""
        eventually(lambda: not running())
        run.submit(jobs)
        while len(running()) < len(jobs):
            run.submit([Job(["true"])])
            assert isinstance(next(run.results()), Result)

    for _ in range(3):
        with pytest.raises(MemoryError), client.run("crashes", max_reruns=0) as run:
            start_both(run)
            raise MemoryError

    with client.run("crashes", max_reruns=0) as run:
        start_both(run)
        spared, killed = running()
        client.attach(spared).write_file("go", "")
        client.attach(killed).kill()
        assert {o.id: type(o) for o in run.results()} == {spared: Result, killed: Lost}


def test_a_resumed_job_goes_on_from_its_live_try() -> None:
    """The first try's key has gone, so sending it would start the job a second time."""
    job = Job(["sh", "-c", "until [ -e go ]; do sleep 0.05; done"], key="k", labels={"a": "b"})
    with up("--workers=1", "--schedulers=1") as cluster, swarmbox.Client(cluster.urls) as client:
        third_try = RequestMaker("step", named=True).make(job).as_try("k", 2)
        request = pb.CreateRequest.FromString(b"".join(third_try.pieces()))
        live = client.attach(wait(client._twin._transport.call("Create", request, pb.Sandbox)).id)
        eventually(lambda: live.state() == "running")
        with pytest.MonkeyPatch.context() as patch, client.run("step") as run:
            patch.setattr("swarmbox._driver._GLANCE_S", 3600)  # here the first key was never used
            run.submit([job])
            run.flush()
            assert list(run._twin._state.jobs.by_id) == [live.id]
            live.write_file("go", "")
            assert [(o.id, o.labels) for o in run.results()] == [(live.id, {"a": "b"})]


def test_a_run_that_is_opened_again_creates_while_its_feed_cannot_be_read(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    async def never(*_: object) -> None:
        await asyncio.Event().wait()

    with swarmbox.Client(cluster.urls) as client:
        with client.run("young") as run:
            run.submit(echoes(1))
            list(run.results())
        monkeypatch.setattr(Driver, "_read_stream", never)
        monkeypatch.setattr("swarmbox._driver._FEED_PATIENCE_S", 0.1)
        with client.run("young", cursor=run.cursor) as again:
            again.submit([Job(["true"], key="new")])
            eventually(lambda: counts(cluster, "young")["exited"] == 2)


def test_a_resumed_job_finds_a_try_that_has_full_labels_and_is_not_stored_yet(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    """The first lists lack it, and say that they are behind. The first key seems to have gone."""
    job = Job(["true"], key="k", labels={"a": "b" * 1023})
    call, stale_lists = Transport.call, [pb.ListResponse(stale=True), pb.ListResponse(lag_s=4)]

    async def call_old_run(transport: Transport, method: str, *args: Any) -> Any:
        if method == "ListRuns":
            return pb.ListRunsResponse(runs=[pb.Run(name="step")], keys_kept_s=0)
        if method == "List" and stale_lists:
            return stale_lists.pop()
        return await call(transport, method, *args)

    with up("--workers=1", "--schedulers=1") as cluster, swarmbox.Client(cluster.urls) as client:
        second_try = RequestMaker("step", named=True).make(job).as_try("k", 1)
        request = pb.CreateRequest.FromString(b"".join(second_try.pieces()))
        collectors = range(len(cluster.nodes("collector")))
        for index in collectors:
            cluster.signal("collector", index, signal.SIGSTOP)
        try:
            box = client.attach(
                wait(client._twin._transport.call("Create", request, pb.Sandbox)).id
            )
            eventually(lambda: box.state() == "exited")
            monkeypatch.setattr(Transport, "call", call_old_run)
            run = client.run("step")
            run.submit([job])
            run.flush()
            assert list(run._twin._state.jobs.by_id) == [box.id]
        finally:
            for index in collectors:
                cluster.signal("collector", index, signal.SIGCONT)
        assert [(o.id, o.labels) for o in run.results()] == [(box.id, job.labels)]


@pytest.mark.anyio
async def test_a_later_try_that_arrives_after_its_trainer_has_died_is_the_resumed_jobs_own(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The run seems old, and its first key to have gone."""
    job, call = Job(["sleep", "600.25"], key="k"), Transport.call

    async def call_old_run(transport: Transport, method: str, *args: Any) -> Any:
        if method == "ListRuns":
            return pb.ListRunsResponse(runs=[pb.Run(name="held")], keys_kept_s=0)
        return await call(transport, method, *args)

    monkeypatch.setattr(Transport, "call", call_old_run)
    async with (
        proxy_to(cluster.urls[0]) as proxy,
        swarmbox.AsyncClient(proxy.url) as dying,
        swarmbox.AsyncClient(cluster.urls) as client,
    ):
        proxy.marker = b"600.25"
        first = dying.run("held")
        second_try = first._maker.make(job).as_try("k", 1)
        await first._add([second_try])
        await proxy.holding.wait()
        first._driver.stop()

        async with client.run("held") as run:
            await run.submit([job])
            await run.flush()
            [resumed] = run._state.jobs.by_id
            late = await client._transport.call("Create", b"".join(second_try.pieces()), pb.Sandbox)
            assert late.id == resumed
            assert run._state._tries_good_until < math.inf, "a try may yet come after this list"


@pytest.mark.anyio
async def test_a_create_that_is_held_up_for_too_long_starts_nothing(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("swarmbox._driver.CREATE_GOOD_FOR_S", 0.5)
    async with (
        proxy_to(cluster.urls[0]) as proxy,
        swarmbox.AsyncClient(proxy.url) as dying,
        swarmbox.AsyncClient(cluster.urls) as client,
    ):
        proxy.marker, proxy.repeats = b"600.75", True
        run = dying.run("held-for-long")
        job = Job(["sleep", "600.75"], key="k")
        await run.submit([job])
        await proxy.holding.wait()
        run._driver.stop()
        await asyncio.sleep(0.6)
        await proxy.release()
        free = run._maker.make(Job(["true"], key="k"))
        await client._transport.call("Create", b"".join(free.pieces()), pb.Sandbox)  # no conflict


@pytest.mark.parametrize("wrong_by_s", [-3600, 3600])
def test_a_trainer_whose_clock_is_wrong_still_runs_its_jobs(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch, wrong_by_s: int
) -> None:
    monkeypatch.setattr(
        "swarmbox._scheduler._now_us", lambda: int((time.time() + wrong_by_s) * 1e6)
    )
    with swarmbox.Client(cluster.urls) as client, client.run() as run:
        run.submit([Job(["true"])])
        assert [type(outcome) for outcome in run.results()] == [Result]
    with swarmbox.Client(cluster.urls) as client, client.start() as box:
        assert box.id


@pytest.mark.anyio
async def test_a_try_is_not_sent_until_an_announcement_of_it_is_published(
    cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The worker of the first announcement seems to have died with it."""
    call = Transport.call
    asked: list[str] = []

    async def call_old_run(transport: Transport, method: str, request: Any, *args: Any) -> Any:
        if method == "ListRuns":
            return pb.ListRunsResponse(runs=[pb.Run(name="unlisted")], keys_kept_s=0)
        if method == "GetBatch":
            asked.extend(request.ids)
            if request.ids[0] == asked[0]:
                return pb.Answers(answers=[pb.Answer(sandbox=pb.Sandbox(state=pb.accepted))])
        return await call(transport, method, request, *args)

    monkeypatch.setattr(Transport, "call", call_old_run)
    monkeypatch.setattr("swarmbox._driver._PUBLISHED_WITHIN_S", 1.0)
    async with swarmbox.AsyncClient(cluster.urls) as client, client.run("unlisted") as run:
        await run._add([run._maker.make(Job(["sleep", "600"], key="k")).as_try("k", 1)])
        await run.flush()
        assert len(set(asked)) > 1
