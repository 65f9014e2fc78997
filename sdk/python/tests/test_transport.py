"""What the SDK does with schedulers that are silent, slow or refusing. These ones are scripted."""

import asyncio
import contextlib
import math
import socket
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable
from types import SimpleNamespace
from typing import Any

import grpc
import pytest
from google.protobuf.any_pb2 import Any as Packed

import swarmbox
from swarmbox import Job
from swarmbox._proto import api_pb2 as pb
from swarmbox._request import field_head
from swarmbox._transport import reading

Script = Callable[[str], Awaitable[pb.Error | None]]
"""Decides the fate of a key. None accepts it."""

REQUESTS: list[pb.CreateRequest] = []
"""All that any scheduler has had."""

pytestmark = pytest.mark.anyio


@pytest.fixture(autouse=True)
async def let_grpc_finish() -> AsyncIterator[None]:
    """gRPC reports a cancelled call a little later. With no loop, that would fail the next test."""
    yield
    await asyncio.sleep(0.5)


@contextlib.asynccontextmanager
async def scheduler(script: Script, *, frozen: bool = False, **methods: Any) -> AsyncIterator[str]:
    """`methods` are more handlers, by name. A frozen scheduler answers no ping."""

    async def create(encoded: bytes, context: Any) -> bytes:
        REQUESTS.append(pb.CreateRequest.FromString(encoded))
        key = REQUESTS[-1].key
        if error := await script(key):
            detail = Packed()
            detail.Pack(error)
            status = field_head(3, detail.ByteSize()) + detail.SerializeToString()
            code = grpc.StatusCode.RESOURCE_EXHAUSTED
            await context.abort(code, "", (("grpc-status-details-bin", status),))
        return pb.Sandbox(id=key).SerializeToString()

    async def create_stream(encoded: bytes, _: object) -> AsyncIterator[bytes]:
        for index, request in enumerate(pb.CreateBatchRequest.FromString(encoded).requests):
            REQUESTS.append(request)
            error = await script(request.key)
            sandbox = pb.Sandbox(id=request.key, state=pb.accepted)
            answer = pb.Answer(error=error) if error else pb.Answer(sandbox=sandbox)
            yield pb.SomeAnswers(indexes=[index], answers=[answer]).SerializeToString()

    async def void(*_: object) -> bytes:
        """A start that a test gives up on has nothing left to kill."""
        ended = pb.Answer(error=pb.Error(code=pb.Error.expired))
        return pb.Answers(answers=[ended]).SerializeToString()

    async def nothing(*_: object) -> bytes:
        await asyncio.sleep(math.inf if frozen else 0)
        return b""

    handlers: dict[str, Any] = {
        "Create": grpc.unary_unary_rpc_method_handler(create),
        "CreateStream": grpc.unary_stream_rpc_method_handler(create_stream),
        "CreateBatch": grpc.unary_unary_rpc_method_handler(void),
        "GetBatch": grpc.unary_unary_rpc_method_handler(nothing),
        **methods,
    }
    server = grpc.aio.server(
        handlers=[grpc.method_handlers_generic_handler("swarmbox.v1.Swarmbox", handlers)]
    )
    port = server.add_insecure_port("127.0.0.1:0")
    await server.start()
    try:
        yield f"127.0.0.1:{port}"
    finally:
        await server.stop(None)


async def accept(_: str) -> None:
    return None


async def test_a_silent_scheduler_is_left_before_any_timeout(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("swarmbox._scheduler.CALL_TIMEOUT_S", 3600)
    held: list[str] = []

    async def hang(key: str) -> None:
        held.append(key)
        await asyncio.sleep(math.inf)

    async with scheduler(accept) as well, scheduler(hang, frozen=True) as silent:
        while "batch" not in held or "single" not in held:
            async with swarmbox.AsyncClient([well, silent]) as client:
                assert (await client.start(Job(["true"], key="single"))).id == "single"
            async with swarmbox.AsyncClient([well, silent]) as client:
                run = client.run()
                await run.submit([Job(["true"], key="batch")])
                await run.flush()


@pytest.mark.parametrize("batched", [False, True])
async def test_a_scheduler_that_is_cut_off_from_the_workers_is_left(
    monkeypatch: pytest.MonkeyPatch, batched: bool
) -> None:
    monkeypatch.setattr("swarmbox._scheduler.CALL_TIMEOUT_S", 3600)
    monkeypatch.setattr("swarmbox._pool.Pool.suspect", lambda *_: None)  # it answers its pings
    held: set[str] = set()
    accepted: set[str] = set()

    async def hang(key: str) -> None:
        held.add(key)
        await asyncio.sleep(math.inf)

    async def note(key: str) -> None:
        accepted.add(key)

    async def ping(*_: object) -> bytes:
        return pb.Answers(workers_silent=True).SerializeToString()

    async with (
        scheduler(note) as well,
        scheduler(hang, GetBatch=grpc.unary_unary_rpc_method_handler(ping)) as cut_off,
        swarmbox.AsyncClient([well, cut_off]) as client,
    ):
        run, job = client.run(), Job(["true"])
        async with asyncio.timeout(60), asyncio.TaskGroup() as calls:
            while not held & accepted:
                calls.create_task(run.submit([job]) if batched else client.start(job))
                await asyncio.sleep(0.02)


@pytest.mark.parametrize("worker_responds", [True, False])
async def test_a_lone_create_leaves_a_scheduler_only_if_a_worker_responds_to_another(
    monkeypatch: pytest.MonkeyPatch, worker_responds: bool
) -> None:
    monkeypatch.setattr("swarmbox._scheduler.CALL_TIMEOUT_S", 3600)
    monkeypatch.setattr("swarmbox._pool.Pool.suspect", lambda *_: None)  # it answers its pings
    held: set[str] = set()
    accepted: set[str] = set()
    stall_is_over = asyncio.Event()

    async def hold(key: str) -> None:
        held.add(key)
        await stall_is_over.wait()

    async def note(key: str) -> None:
        accepted.add(key)

    async def silent(*_: object) -> bytes:
        return pb.Answers(workers_silent=True).SerializeToString()

    async def ask(encoded: bytes, _: object) -> bytes:
        asked = pb.GetBatchRequest.FromString(encoded).ask_worker
        if asked and not worker_responds:
            asyncio.get_running_loop().call_later(0.5, stall_is_over.set)
        return pb.Answers(worker_responded=asked and worker_responds).SerializeToString()

    async with (
        scheduler(note, GetBatch=grpc.unary_unary_rpc_method_handler(ask)) as well,
        scheduler(hold, GetBatch=grpc.unary_unary_rpc_method_handler(silent)) as cut_off,
        swarmbox.AsyncClient([well, cut_off]) as client,
        asyncio.timeout(60),
    ):
        while not held:
            await client.start(Job(["true"]))
    assert bool(held & accepted) == worker_responds


@pytest.mark.parametrize("reached", [True, False])
async def test_a_call_leaves_a_scheduler_only_if_another_reaches_its_sandbox(
    monkeypatch: pytest.MonkeyPatch, reached: bool
) -> None:
    monkeypatch.setattr("swarmbox._scheduler.CALL_TIMEOUT_S", 3600)
    monkeypatch.setattr("swarmbox._pool.Pool.suspect", lambda *_: None)  # it answers its pings
    held = asyncio.Event()

    async def stall(*_: object) -> bytes:
        await asyncio.sleep(math.inf if reached else 4)
        return pb.File(content=b"stayed").SerializeToString()

    async def hold(*_: object) -> bytes:
        held.set()
        return await stall()

    async def answer(*_: object) -> bytes:
        return b""

    handler: Any = grpc.unary_unary_rpc_method_handler
    stalls, holds, answers = map(handler, (stall, hold, answer))
    async with (
        scheduler(accept, ReadFile=answers, Inspect=answers if reached else stalls) as well,
        scheduler(accept, ReadFile=holds, Inspect=stalls) as cut_off,
        swarmbox.AsyncClient([well, cut_off]) as client,
        asyncio.timeout(60),
    ):
        box = await client.start(Job(["true"]))
        while not held.is_set():
            content = await box.read_file("file")
    assert content == (b"" if reached else b"stayed")


async def test_no_answer_waits_for_a_slower_one() -> None:
    heard = asyncio.Event()

    async def script(key: str) -> pb.Error | None:
        if key == "quick":
            return pb.Error(code=pb.Error.conflict)
        await heard.wait()
        return None

    async with scheduler(script) as address, swarmbox.AsyncClient(address) as client:
        run = client.run()
        await run.submit([Job(["true"], key="quick"), Job(["true"], key="slow")])
        await run._until_unanswered(1)
        heard.set()
        await run.flush()


async def test_a_refusal_is_left_alone_for_as_long_as_it_asks() -> None:
    arrivals: dict[str, list[float]] = {"single": [], "batch": []}

    async def script(key: str) -> pb.Error | None:
        arrivals[key].append(time.monotonic())
        refusal = pb.Error(code=pb.Error.refused, retryable=True, retry_after_s=0.5)
        return refusal if len(arrivals[key]) == 1 else None

    async with scheduler(script) as address, swarmbox.AsyncClient(address) as client:
        run = client.run()
        await run.submit([Job(["true"], key="batch")])
        await asyncio.gather(run.flush(), client.start(Job(["true"], key="single")))
    assert all(second - first >= 0.5 for first, second in arrivals.values())


@pytest.mark.parametrize("listener", ["none", "silent", "http", "another service"])
async def test_a_wrong_url_gets_a_clear_error_within_seconds(listener: str) -> None:
    async with contextlib.AsyncExitStack() as stack:
        port = stack.enter_context(socket.socket())
        port.bind(("127.0.0.1", 0))
        address = f"127.0.0.1:{port.getsockname()[1]}"
        if listener == "silent":
            port.listen()
        elif listener == "http":
            serving = asyncio.start_server(
                lambda _, out: out.write(b"HTTP/1.1 400 Bad Request\r\n\r\n"), sock=port
            )
            stack.callback((await serving).close)
        elif listener == "another service":
            address = await stack.enter_async_context(scheduler(accept, GetBatch=None))
        began = time.monotonic()
        with pytest.raises(swarmbox.Unavailable, match=f"at {address} .*SWARMBOX_URL"):
            async with swarmbox.AsyncClient(address) as client, client.run("named") as run:
                await run.submit([Job(["true"])])
                await anext(run.results())
        assert time.monotonic() - began < 5


@pytest.mark.parametrize("cancellations", [1, 5])
async def test_a_cancelled_block_kills_its_run_past_a_silent_scheduler(cancellations: int) -> None:
    reached: list[str] = []

    def kill_run(name: str, delay_s: float) -> Any:
        async def handle(*_: object) -> bytes:
            reached.append(name)
            await asyncio.sleep(delay_s)
            return b""

        return grpc.unary_unary_rpc_method_handler(handle)

    async def train(addresses: list[str]) -> None:
        async with swarmbox.AsyncClient(addresses) as client, client.run("named"):
            entered.set()
            await asyncio.sleep(math.inf)

    async with (
        scheduler(accept, KillRun=kill_run("well", 0)) as well,
        scheduler(accept, frozen=True, KillRun=kill_run("silent", math.inf)) as silent,
    ):
        while "silent" not in reached:
            reached, entered = [], asyncio.Event()
            training = asyncio.create_task(train([well, silent]))
            await entered.wait()
            for _ in range(cancellations):
                training.cancel()
                await asyncio.sleep(0.001)
            await asyncio.wait([training])
            assert training.cancelled() and "well" in reached


async def test_only_a_minted_key_that_was_never_sent_is_a_first_attempt() -> None:
    seen: set[str] = set()

    async def refuse_once(key: str) -> pb.Error | None:
        again = key in seen
        seen.add(key)
        return None if again else pb.Error(code=pb.Error.refused, retryable=True)

    for key, flags in (None, [True, False]), ("k", [False, False]):
        async with scheduler(refuse_once) as address, swarmbox.AsyncClient(address) as client:
            REQUESTS.clear()
            await client.start(Job(["true"], key=key))
            seen.clear()
            run = client.run()
            await run.submit([Job(["true"], key=key)])
            await run.flush()
        assert [request.first_attempt for request in REQUESTS] == flags * 2


async def test_patience_is_not_spent_while_the_trainer_is_busy() -> None:
    keys = iter(map(str, range(10)))
    broken = asyncio.Event()

    async def read_feed(_: bytes, context: Any) -> AsyncIterator[bytes]:
        """The first call breaks after five pages, of which the trainer has only taken one."""
        for key in keys:
            result = pb.Result(id=key, key=key, reason=pb.completed)
            yield pb.ReadFeedResponse(results=[result], cursor=key).SerializeToString()
            if key == "4":
                await broken.wait()
                await context.abort(grpc.StatusCode.UNAVAILABLE, "it died")

    feed: Any = grpc.unary_stream_rpc_method_handler(read_feed)
    async with (
        scheduler(accept, ReadFeedStream=feed) as address,
        swarmbox.AsyncClient(address, patience_s=0.5) as client,
    ):
        run = client.run()
        await run.submit(Job(["true"], key=str(n)) for n in range(10))
        outcomes = run.results()
        await anext(outcomes)
        await asyncio.sleep(1)
        broken.set()
        assert len([outcome async for outcome in outcomes]) == 9


async def test_nothing_is_sent_twice_or_dialled_when_every_scheduler_is_slow() -> None:
    arrivals: Counter[str] = Counter()
    used: set[int] = set()
    awake = asyncio.Event()

    def stalling(number: int) -> Any:
        async def script(key: str) -> None:
            used.add(number)
            arrivals[key] += 1
            await awake.wait()

        async def ping(*_: object) -> bytes:
            await script("ping")
            return b""

        return scheduler(script, GetBatch=grpc.unary_unary_rpc_method_handler(ping))

    async with contextlib.AsyncExitStack() as stack:
        addresses = [await stack.enter_async_context(stalling(n)) for n in range(8)]
        client = await stack.enter_async_context(swarmbox.AsyncClient(addresses))
        awake.set()
        await client.start()
        awake.clear()
        used.clear()
        starts = asyncio.gather(*(client.start(Job(["true"], key=str(n))) for n in range(100)))
        await asyncio.sleep(2)
        assert len(used) == 4 and {arrivals[str(n)] for n in range(100)} == {1}
        awake.set()
        await starts


@pytest.mark.parametrize("code", [pb.Error.refused, pb.Error.unavailable])
@pytest.mark.parametrize("batched", [False, True])
async def test_retries_fall_to_a_trickle_and_then_catch_up(
    code: pb.Error.Code, batched: bool
) -> None:
    jobs = [Job(["true"], key=str(n)) for n in range(400)]
    attempts, failing = 0, True

    async def script(_: str) -> pb.Error | None:
        nonlocal attempts
        attempts += 1
        return pb.Error(code=code, retryable=True) if failing else None

    async with scheduler(script) as address, swarmbox.AsyncClient(address) as client:
        run, began = client.run(), time.monotonic()
        await run.submit(jobs if batched else [])
        done = asyncio.gather(run.flush(), *map(client.start, [] if batched else jobs))
        await asyncio.sleep(2)
        tokens = 10 + 10 * (time.monotonic() - began)
        assert attempts <= len(jobs) + tokens * (16 if batched else 1)
        failing = False
        await asyncio.wait_for(done, 30)  # which the trickle alone could not do for single creates


@pytest.mark.parametrize("batched", [False, True])
async def test_refused_creates_do_not_hold_up_other_retries(batched: bool) -> None:
    jobs = [Job(["true"], key=str(n)) for n in range(200)]
    arrivals: Counter[str] = Counter()
    all_refused = asyncio.Event()

    async def script(key: str) -> pb.Error | None:
        arrivals[key] += 1
        if len(arrivals) == len(jobs):
            all_refused.set()
        if key != "unanswered":
            return pb.Error(code=pb.Error.refused, retryable=True)
        return pb.Error(code=pb.Error.unavailable, retryable=True) if arrivals[key] == 1 else None

    async def submit(job: Job) -> None:
        run = client.run()
        await run.submit([job])
        await run.flush()

    async with scheduler(script) as address, swarmbox.AsyncClient(address) as client:
        refused = [asyncio.create_task((submit if batched else client.start)(job)) for job in jobs]
        await all_refused.wait()
        before = arrivals.total()
        await client.start(Job(["true"], key="unanswered"))
        went_first = arrivals.total() - before
        for task in refused:
            task.cancel()
        await asyncio.wait(refused)
    assert went_first < len(jobs) / 2


async def test_a_page_that_is_slow_to_come_gets_more_time(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("swarmbox._scheduler.CALL_TIMEOUT_S", 0.5)

    async def slowly(*_: object) -> bytes:
        await asyncio.sleep(1.5)
        return pb.ReadFeedResponse(cursor="next").SerializeToString()

    async with (
        scheduler(accept, ReadFeed=grpc.unary_unary_rpc_method_handler(slowly)) as address,
        swarmbox.AsyncClient([address]) as client,
    ):
        assert (await client.read_feed("run", wait_s=0)).cursor == "next"


@pytest.mark.parametrize("ends", [True, False])
async def test_a_run_outlasts_an_object_that_the_store_is_failing(
    monkeypatch: pytest.MonkeyPatch, ends: bool
) -> None:
    if not ends:
        monkeypatch.setattr("swarmbox._driver.GIVE_UP_AFTER_S", 0.1)
    reads = 0

    async def feed(_: bytes, context: Any) -> AsyncIterator[bytes]:
        nonlocal reads
        reads += 1
        sent = [request for request in REQUESTS if request.key == "failing"]
        if reads < 4 or not sent or not ends:
            detail = Packed()
            detail.Pack(pb.Error(code=pb.Error.unavailable, retryable=True, object_failing=True))
            status = field_head(3, detail.ByteSize()) + detail.SerializeToString()
            code = grpc.StatusCode.UNAVAILABLE
            await context.abort(code, "", (("grpc-status-details-bin", status),))
        result = pb.Result(id="failing", key="failing", tag=sent[-1].tag, reason=pb.completed)
        yield pb.ReadFeedResponse(results=[result], caught_up=True).SerializeToString()

    async with (
        scheduler(accept, ReadFeedStream=grpc.unary_stream_rpc_method_handler(feed)) as address,
        swarmbox.AsyncClient(address, patience_s=0) as client,
    ):
        run = client.run()
        await run.submit([Job(["true"], key="failing")])
        with contextlib.nullcontext() if ends else pytest.raises(swarmbox.Unavailable):
            assert [result.key async for result in run.results()] == ["failing"]


async def test_reads_get_their_usual_time_again_once_none_is_slow(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    now = 0.0
    monkeypatch.setattr("swarmbox._scheduler.time", SimpleNamespace(monotonic=lambda: now))
    async with swarmbox.AsyncClient("127.0.0.1:1") as client:
        only = client._transport.pool.pick()

        def read(takes_s: float) -> float:
            nonlocal now
            with contextlib.suppress(swarmbox.Unavailable), only.timing(reading(0)) as timeout_s:
                now += min(takes_s, timeout_s)
                if takes_s > timeout_s:
                    raise swarmbox.Unavailable("no answer")
            return timeout_s

        assert [read(math.inf) for _ in range(5)] == [10, 20, 40, 80, 160]
        assert {read(takes_s) for takes_s in [1, 200] * 5} == {320}, "large pages keep their time"
        assert [read(1) for _ in range(100)][-1] == 10


async def test_quiet_commands_share_pings_and_leave_a_scheduler_that_hangs() -> None:
    pings, hung = 0, asyncio.Event()
    ended = pb.ExecEvent(exit=pb.ExecEvent.Exit(reason=pb.completed))

    async def ping(*_: object) -> bytes:
        nonlocal pings
        pings += 1
        await asyncio.sleep(math.inf if hung.is_set() else 0)
        return b""

    async def hold(*_: object) -> AsyncIterator[bytes]:
        await asyncio.sleep(math.inf)
        yield b""

    async def finish(*_: object) -> AsyncIterator[bytes]:
        yield ended.SerializeToString()

    handler: Any = grpc.unary_stream_rpc_method_handler
    holds, finishes = map(handler, (hold, finish))
    async with (
        scheduler(accept, AttachExec=finishes) as well,
        scheduler(
            accept, AttachExec=holds, GetBatch=grpc.unary_unary_rpc_method_handler(ping)
        ) as hangs,
        swarmbox.AsyncClient([well, hangs]) as client,
        asyncio.timeout(60),
    ):
        box = await client.start(Job(["true"]))
        pings, began = 0, time.monotonic()
        commands = asyncio.gather(*(box.command(str(n)).wait() for n in range(200)))
        await asyncio.wait([commands], timeout=1)
        assert pings < 20 * (time.monotonic() - began), "100 commands do not each have their own"
        hung.set()
        assert all(result.reason == "completed" for result in await commands)


async def test_calls_go_on_when_each_scheduler_is_cut_from_another_worker(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr("swarmbox._scheduler.CALL_TIMEOUT_S", 3600)
    monkeypatch.setattr("swarmbox._pool._SHUN_FOR_S", 3600)
    monkeypatch.setattr("swarmbox._pool.Pool.suspect", lambda *_: None)  # they answer their pings
    ids = "sb-0-1-1-a", "sb-0-2-1-b"

    def cut_from(unreached: str) -> dict[str, Any]:
        async def answer(encoded: bytes, _: object) -> bytes:
            await asyncio.sleep(math.inf if unreached.encode() in encoded else 0)
            return b""

        return dict.fromkeys(("ReadFile", "Inspect"), grpc.unary_unary_rpc_method_handler(answer))

    async with (
        scheduler(accept, **cut_from(ids[0])) as one,
        scheduler(accept, **cut_from(ids[1])) as other,
        swarmbox.AsyncClient([one, other]) as client,
        asyncio.timeout(60),
    ):
        boxes = [await client.start(Job(["true"], key=key)) for key in ids]
        await asyncio.gather(*(box.read_file("file") for box in boxes for _ in range(2)))
