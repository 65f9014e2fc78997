"""The connections to one scheduler, and whether it is answering."""

import asyncio
import contextlib
import math
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, TypeVar

import grpc
from google.protobuf.message import Message

from ._errors import SwarmboxError, Unavailable, from_grpc, from_scheduler

Reply = TypeVar("Reply", bound=Message)

CALL_TIMEOUT_S = 10.0
# A call that has taken this long makes the client ask its scheduler something trivial. If nothing
# at all comes back, the scheduler is silent and its calls fail over. Failing over on slowness alone
# would double the load on a cluster that is merely busy.
_PROBE_AFTER_S = 0.03
_PROBE_TIMEOUT_S = 0.06
_SECOND_CHANCE_S = 0.02  # for when it was this process that stalled
_PROBE_AGAIN_AFTER_S = 1.0
_BACK_WITHIN_S = 0.2
_CERTIFIED_NAME = "scheduler.swarmbox"  # whatever address is dialled
_SERVICE = "/swarmbox.v1.Swarmbox/"
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 128 << 20),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.use_local_subchannel_pool", 1),  # or two channels would share a connection
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    # An exec may be silent for hours, so only pings can show that its scheduler has gone.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.http2.ping_timeout_ms", 20_000),
    ("grpc.http2.max_pings_without_data", 0),
]


class Manner(NamedTuple):
    """How a call is to be made."""

    wait_s: float = 0
    """How long it may rightly take, or each message of a stream."""
    grace_s: float = 0
    """How long it stays with a scheduler that has fallen silent, if another is answering."""
    bulk: bool = False
    """It may carry megabytes, so it takes a connection on which no create or probe waits."""


@dataclass(slots=True)
class Shared:
    """What a client's schedulers have in common."""

    token: str | None
    ca: bytes | None
    any_answering: Callable[[], bool]
    distance_s: float = 0
    """The shortest round trip seen, which every deadline for silence allows for."""


class Scheduler:
    def __init__(self, address: str, shared: Shared) -> None:
        self.silent = False
        self.heard_at = -math.inf
        self._address = address.rstrip("/").rpartition("://")[2]
        self._shared = shared
        self._metadata = (("authorization", f"Bearer {shared.token}"),) if shared.token else ()
        self._channels = self._dial(), self._dial()  # by Manner.bulk
        self._probing: asyncio.Task[None] | None = None
        self._waiting: dict[grpc.aio.Call, float] = {}  # and their grace
        self._timers: dict[grpc.aio.Call, asyncio.TimerHandle] = {}

    async def call(self, method: str, request: bytes, reply: type[Reply], how: Manner) -> Reply:
        stub: Any = self._channels[how.bulk].unary_unary(_SERVICE + method, None, reply.FromString)
        call = stub(request, timeout=how.wait_s + CALL_TIMEOUT_S, metadata=self._metadata)
        with self.watching(call, how):
            answer: Reply = await call
        return answer

    def stream(
        self, method: str, request: bytes, reply: type[Reply], how: Manner
    ) -> "Stream[Reply]":
        stub: Any = self._channels[how.bulk].unary_stream(_SERVICE + method, None, reply.FromString)
        return Stream(self, stub(request, metadata=self._metadata), how)

    @contextlib.contextmanager
    def watching(self, call: grpc.aio.Call, how: Manner) -> Iterator[None]:
        """Look out for silence while a call is awaited, and turn gRPC's errors into ours."""
        self._waiting[call] = how.grace_s
        if how.wait_s < math.inf:
            self._look_later(call, how.wait_s + _PROBE_AFTER_S + 2 * self._shared.distance_s)
        try:
            yield
            self.heard_at = time.monotonic()
        except grpc.aio.AioRpcError as error:
            raise self._failure(error) from None
        except asyncio.CancelledError:
            if (task := asyncio.current_task()) and task.cancelling():
                raise
            raise Unavailable(f"scheduler {self._address} is silent") from None
        finally:
            if timer := self._timers.pop(call, None):
                timer.cancel()
            del self._waiting[call]

    async def close(self) -> None:
        if self._probing:
            self._probing.cancel()
        for channel in self._channels:
            await channel.close(None)

    def _dial(self) -> grpc.aio.Channel:
        if not self._shared.ca:
            return grpc.aio.insecure_channel(self._address, _CHANNEL_OPTIONS)
        credentials = grpc.ssl_channel_credentials(self._shared.ca)
        options = [*_CHANNEL_OPTIONS, ("grpc.ssl_target_name_override", _CERTIFIED_NAME)]
        return grpc.aio.secure_channel(self._address, credentials, options)

    def _failure(self, error: grpc.aio.AioRpcError) -> SwarmboxError:
        failure = from_grpc(error)
        if from_scheduler(error) or not isinstance(failure, Unavailable):
            return failure
        self.silent |= error.code() == grpc.StatusCode.UNAVAILABLE
        self._check()
        return Unavailable(f"scheduler {self._address}: {failure}")

    def _look_later(self, call: grpc.aio.Call, delay_s: float) -> None:
        self._timers[call] = asyncio.get_running_loop().call_later(delay_s, self._overdue, call)

    def _overdue(self, call: grpc.aio.Call) -> None:
        if self.silent:  # as it may have been already, when there was nowhere better to go
            self._leave_later(call)
        elif time.monotonic() - self.heard_at < _PROBE_AFTER_S:
            self._look_later(call, _PROBE_AFTER_S)
            return
        self._check()
        self._look_later(call, _PROBE_AGAIN_AFTER_S)

    def _check(self) -> None:
        if not self._probing or self._probing.done():
            self._probing = asyncio.create_task(self._probe())

    async def _probe(self) -> None:
        """Find out whether the scheduler is silent and, if so, return when it no longer is."""
        began = time.monotonic()
        for timeout_s in _PROBE_TIMEOUT_S, _SECOND_CHANCE_S:
            if not self.silent and (await self._answers(timeout_s) or self.heard_at > began):
                self.heard_at = time.monotonic()
                if not self.silent:
                    return
        self.silent = True
        for call in self._waiting:
            self._leave_later(call)
        while True:
            began = time.monotonic()
            answered = await self._answers(CALL_TIMEOUT_S)  # patiently: it may only be far away
            left_s = began + _BACK_WITHIN_S + 2 * self._shared.distance_s - time.monotonic()
            if answered and left_s > 0:
                self.silent = False
                return
            await asyncio.sleep(left_s)

    def _leave_later(self, call: grpc.aio.Call) -> None:
        def leave() -> None:
            if call in self._waiting and self.silent and self._shared.any_answering():
                call.cancel()

        if (grace_s := self._waiting[call]) < math.inf:
            asyncio.get_running_loop().call_later(grace_s, leave)

    async def _answers(self, timeout_s: float) -> bool:
        shared, began = self._shared, time.monotonic()
        ping: Any = self._channels[False].unary_unary(_SERVICE + "GetBatch")  # of no IDs
        try:
            await ping(b"", timeout=timeout_s + 2 * shared.distance_s, metadata=self._metadata)
        except grpc.aio.AioRpcError as error:
            return not isinstance(from_grpc(error), Unavailable)
        shared.distance_s = min(shared.distance_s or math.inf, time.monotonic() - began)
        return True


@dataclass(slots=True)
class Stream(Generic[Reply]):
    """A call with many replies. Leaving its `with` block ends it."""

    scheduler: Scheduler
    _call: Any
    _how: Manner

    async def read(self) -> Reply | None:
        """Return the next reply, or None after the last."""
        timeout_s = self._how.wait_s + CALL_TIMEOUT_S
        try:
            async with asyncio.timeout(timeout_s if timeout_s < math.inf else None):
                with self.scheduler.watching(self._call, self._how):
                    reply: Reply = await self._call.read()
        except TimeoutError:
            raise Unavailable(f"a scheduler gave no answer in {timeout_s:.0f} s") from None
        return None if reply is grpc.aio.EOF else reply  # type: ignore[comparison-overlap]

    def __enter__(self) -> "Stream[Reply]":
        return self

    def __exit__(self, *_: object) -> None:
        self._call.cancel()
