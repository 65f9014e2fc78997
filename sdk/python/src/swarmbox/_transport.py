"""gRPC calls to any of several schedulers, with retries and failover."""

import asyncio
import contextlib
import random
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Sequence
from typing import Self, TypeVar

import grpc
from google.protobuf.message import Message

from ._errors import Refused, SwarmboxError, Unavailable, from_grpc, from_scheduler
from ._proto import api_pb2 as pb

T = TypeVar("T")
Reply = TypeVar("Reply", bound=Message)

CALL_TIMEOUT_S = 10.0
_PROBE_TIMEOUT_S = 3.0
_PROBE_EVERY_S = 1.0
_CERTIFIED_NAME = "scheduler.swarmbox"  # whatever address is dialled
_SERVICE = "/swarmbox.v1.Swarmbox/"
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 128 << 20),
    ("grpc.enable_http_proxy", 0),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # An exec may be silent for hours, so only pings can show that its scheduler has gone.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.http2.ping_timeout_ms", 20_000),
    ("grpc.http2.max_pings_without_data", 0),
]


async def back_off(failures: int) -> None:
    """Sleep for longer after each failure, with jitter so that clients do not move in step."""
    await asyncio.sleep(min(0.01 * 2 ** min(failures, 10), 0.5) * random.uniform(0.5, 1.5))


class _Scheduler:
    """One connection. After a call gets no answer, it is suspect until it answers a probe."""

    def __init__(self, address: str, token: str | None, ca: bytes | None) -> None:
        self._address = address.rstrip("/").rpartition("://")[2]
        self._metadata = (("authorization", f"Bearer {token}"),) if token else ()
        self._probing: asyncio.Task[None] | None = None
        if ca:
            credentials = grpc.ssl_channel_credentials(ca)
            options = [*_CHANNEL_OPTIONS, ("grpc.ssl_target_name_override", _CERTIFIED_NAME)]
            self._channel = grpc.aio.secure_channel(self._address, credentials, options)
        else:
            self._channel = grpc.aio.insecure_channel(self._address, _CHANNEL_OPTIONS)

    @property
    def suspect(self) -> bool:
        return self._probing is not None and not self._probing.done()

    async def call(
        self, method: str, request: Message, reply: type[Reply], timeout_s: float
    ) -> Reply:
        stub = self._channel.unary_unary(
            _SERVICE + method, type(request).SerializeToString, reply.FromString
        )
        try:
            return await stub(request, timeout=timeout_s, metadata=self._metadata)
        except grpc.aio.AioRpcError as error:
            raise self._failure(error) from None

    async def exec(self, request: pb.ExecRequest) -> AsyncGenerator[pb.ExecEvent, None]:
        stub = self._channel.unary_stream(
            _SERVICE + "Exec", pb.ExecRequest.SerializeToString, pb.ExecEvent.FromString
        )
        call = stub(request, metadata=self._metadata)
        try:
            async for event in call:
                yield event
        except grpc.aio.AioRpcError as error:
            raise self._failure(error) from None
        finally:
            call.cancel()

    async def probe(self) -> Self:
        await self.call("GetFleet", pb.GetFleetRequest(cells_only=True), pb.Fleet, _PROBE_TIMEOUT_S)
        return self

    async def close(self) -> None:
        if self._probing:
            self._probing.cancel()
        await self._channel.close(None)

    def _failure(self, error: grpc.aio.AioRpcError) -> SwarmboxError:
        failure = from_grpc(error)
        if from_scheduler(error) or not isinstance(failure, Unavailable):
            return failure
        if not self.suspect:
            self._probing = asyncio.create_task(self._probe_until_answered())
        return Unavailable(f"scheduler {self._address}: {failure}")

    async def _probe_until_answered(self) -> None:
        while True:
            await asyncio.sleep(_PROBE_EVERY_S)
            with contextlib.suppress(SwarmboxError):
                await self.probe()
                return


class Transport:
    """Takes the schedulers in turn. It connects on first use, in the event loop of that call."""

    def __init__(
        self, addresses: Sequence[str], token: str | None, ca: bytes | None, patience_s: float
    ) -> None:
        self.patience_s = patience_s
        self._addresses = random.sample(addresses, len(addresses))
        self._credentials = token, ca
        self._schedulers: list[_Scheduler] = []
        self._turn = 0

    async def call_once(
        self, method: str, request: Message, reply: type[Reply], timeout_s: float = CALL_TIMEOUT_S
    ) -> Reply:
        return await self._next().call(method, request, reply, timeout_s)

    async def call(
        self, method: str, request: Message, reply: type[Reply], timeout_s: float = CALL_TIMEOUT_S
    ) -> Reply:
        """Make a call that is safe to repeat, until it gets an answer or patience runs out."""
        return await self._retry(lambda: self.call_once(method, request, reply, timeout_s))

    async def exec(self, request: pb.ExecRequest) -> AsyncGenerator[pb.ExecEvent, None]:
        """An exec may not be safe to repeat, so first find a scheduler that is answering."""
        return (await self._retry(lambda: self._next().probe())).exec(request)

    async def close(self) -> None:
        schedulers, self._schedulers = self._schedulers, []
        for scheduler in schedulers:
            await scheduler.close()

    async def _retry(self, attempt: Callable[[], Awaitable[T]]) -> T:
        give_up_at = time.monotonic() + self.patience_s
        failures = 0
        while True:
            try:
                return await attempt()
            except (Refused, Unavailable):
                if time.monotonic() >= give_up_at:
                    raise
            await back_off(failures)
            failures += 1

    def _next(self) -> _Scheduler:
        if not self._schedulers:
            self._schedulers = [_Scheduler(a, *self._credentials) for a in self._addresses]
        trusted = [s for s in self._schedulers if not s.suspect] or self._schedulers
        self._turn += 1
        return trusted[self._turn % len(trusted)]
