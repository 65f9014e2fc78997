"""What the SDK does with schedulers that are silent, slow or refusing. These ones are scripted."""

import asyncio
import contextlib
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from typing import Any

import grpc
import pytest
from google.protobuf.any_pb2 import Any as Packed

import swarmbox
from swarmbox import Job
from swarmbox._proto import api_pb2 as pb
from swarmbox._request import field_head

Script = Callable[[str], Awaitable[pb.Error | None]]
"""Decides the fate of a key. None accepts it."""

pytestmark = pytest.mark.anyio


@contextlib.asynccontextmanager
async def scheduler(script: Script, *, frozen: bool = False) -> AsyncIterator[str]:
    async def create(encoded: bytes, context: Any) -> bytes:
        key = pb.CreateRequest.FromString(encoded).key
        if error := await script(key):
            detail = Packed()
            detail.Pack(error)
            status = field_head(3, detail.ByteSize()) + detail.SerializeToString()
            code = grpc.StatusCode.RESOURCE_EXHAUSTED
            await context.abort(code, "", (("grpc-status-details-bin", status),))
        return pb.Sandbox(id=key).SerializeToString()

    async def create_stream(encoded: bytes, _: object) -> AsyncIterator[bytes]:
        for index, request in enumerate(pb.CreateBatchRequest.FromString(encoded).requests):
            error = await script(request.key)
            answer = pb.Answer(error=error) if error else pb.Answer(sandbox={"id": request.key})
            yield pb.SomeAnswers(indexes=[index], answers=[answer]).SerializeToString()

    async def nothing(*_: object) -> bytes:
        await asyncio.sleep(math.inf if frozen else 0)
        return b""

    handlers: dict[str, Any] = {
        "Create": grpc.unary_unary_rpc_method_handler(create),
        "CreateStream": grpc.unary_stream_rpc_method_handler(create_stream),
        "GetBatch": grpc.unary_unary_rpc_method_handler(nothing),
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
