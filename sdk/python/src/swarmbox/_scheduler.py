"""The connections to one scheduler, and the calls that are waiting for it."""

import asyncio
import contextlib
import math
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import Any, Generic, NamedTuple, Protocol, TypeVar

import grpc
from google.protobuf.message import Message

from ._errors import (
    SchedulerDown,
    SwarmboxError,
    Unavailable,
    from_grpc,
    from_scheduler,
    sent_error,
)
from ._pace import Pace
from ._proto import api_pb2 as pb

Reply = TypeVar("Reply", bound=Message)

CALL_TIMEOUT_S = 10.0
CREATE_GOOD_FOR_S = 60.0
# A call is overdue after this long, plus two round trips. That makes its scheduler a suspect.
OVERDUE_AFTER_S = 0.03
# One that has calls waiting, rightly or not, is pinged once it has said nothing for this long.
_QUIET_FOR_S = 0.3
# gRPC's deadline, and the scheduler's copy of it, can pass a little before ours.
_NEARLY_ALL = 0.95
# Reads keep their longer time until none has needed it for this long. An outage lengthens it too.
_LONGER_READS_LAST_S = 60.0
_CERTIFIED_NAME = "scheduler.swarmbox"  # whatever address is dialled
_TELL_TIMEOUT_S = 1.0
_SERVICE = "/swarmbox.v1.Swarmbox/"
_CHANNEL_OPTIONS = [
    ("grpc.max_receive_message_length", 128 << 20),
    ("grpc.enable_http_proxy", 0),
    ("grpc.enable_retries", 0),
    ("grpc.use_local_subchannel_pool", 1),  # or two channels would share a connection
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 1000),
    ("grpc.dns_min_time_between_resolutions_ms", 1000),  # it may be back at another address
    # An exec may be silent for hours, so only pings can show that its only scheduler has gone.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.http2.ping_timeout_ms", 20_000),
    ("grpc.http2.max_pings_without_data", 0),
]
# A command's output that is lost with a scheduler is asked for again, and the smallest sandbox
# keeps only 2 MiB of what it has sent. So gRPC must not grow this window.
_OUTPUT_OPTIONS = [("grpc.http2.bdp_probe", 0), ("grpc.http2.lookahead_bytes", 512 << 10)]


class Manner(NamedTuple):
    """How a call is to be made."""

    wait_s: float = 0
    """How long it may rightly take, or each message of a stream."""
    grace_s: float = 0
    """How long it stays with a scheduler that is down, if another is up."""
    bulk: bool = False
    """It may carry megabytes, so it takes a connection on which no create or probe waits."""
    grows: bool = False
    """Its reply may be slow only because it is large, so it gets more time after a timeout."""
    output: bool = False
    """It carries a command's output, so it takes a connection with a small window."""


class Credentials(NamedTuple):
    token: str | None
    ca: bytes | None


class Judge(Protocol):
    """Decides which schedulers are down. See `Pool`."""

    round_trip_s: float
    read_timeouts: int
    slow_read_at: float
    missing: pb.Missing

    def any_up(self) -> bool: ...
    def learn(self, addresses: Sequence[str]) -> None: ...
    def suspect(self, scheduler: "Scheduler", overdue: bool) -> None: ...
    def mark_down(self, scheduler: "Scheduler") -> None: ...
    def timed_out(self, scheduler: "Scheduler") -> None: ...


class Scheduler:
    def __init__(self, address: str, credentials: Credentials, judge: Judge) -> None:
        self.address = address.rstrip("/").rpartition("://")[2]
        self.url = f"{'https' if credentials.ca else 'http'}://{self.address}"
        self.down = False
        self.heard_at = -math.inf
        self.shunned_until = -math.inf
        self.pace = Pace()
        self.workers_silent = False
        """What it said when it was last pinged."""
        self._clock_ahead_us = 0  # until it refuses a date
        self._judge = judge
        token = credentials.token
        self._metadata = (("authorization", f"Bearer {token}"),) if token else ()
        # A channel connects on its first call.
        self._quick = _channel(self.address, credentials)
        self._bulk = _channel(self.address, credentials)
        self._output = _channel(self.address, credentials, _OUTPUT_OPTIONS)
        self._graces: dict[grpc.aio.Call, float] = {}  # of the calls that are waiting
        self._overdue_at: dict[grpc.aio.Call, float] = {}  # likewise
        self._timer: asyncio.TimerHandle | None = None

    async def call(self, method: str, request: bytes, reply: type[Reply], how: Manner) -> Reply:
        stub: Any = self._channel_for(how).unary_unary(_SERVICE + method, None, reply.FromString)
        with self.timing(how) as timeout_s:
            call = stub(request, timeout=timeout_s, metadata=self._metadata)
            with self.watching(call, how):
                answer: Reply = await call
        return answer

    def stream(
        self, method: str, request: bytes, reply: type[Reply], how: Manner
    ) -> "Stream[Reply]":
        stub: Any = self._channel_for(how).unary_stream(_SERVICE + method, None, reply.FromString)
        return Stream(self, stub(request, metadata=self._metadata), how)

    def url_of(self, sandbox_id: str, port: int, service: str = "") -> str:
        target = f"{service}:{port}" if service else port
        return f"{self.url}/v1/sandboxes/{sandbox_id}/ports/{target}/"

    def date(self, good_for_s: float = CREATE_GOOD_FOR_S) -> pb.Date:
        """Return the date of a create that is about to be sent."""
        return pb.Date(sent_us=_now_us() + self._clock_ahead_us, good_for_s=good_for_s)

    async def ping(self, timeout_s: float) -> Unavailable | None:
        """Ask something trivial. Return None if a scheduler answers, even to reject our token."""
        stub: Any = self._quick.unary_unary(_SERVICE + "GetBatch")  # of no IDs
        self.workers_silent = False
        try:
            reply = await stub(b"", timeout=timeout_s, metadata=self._metadata)
            answers = pb.Answers.FromString(reply)
            self.workers_silent, self._judge.missing = answers.workers_silent, answers.missing
            if answers.schedulers.addresses:
                self._judge.learn(answers.schedulers.addresses)
        except grpc.aio.AioRpcError as error:
            failure = from_grpc(error)
            if isinstance(failure, Unavailable) and not from_scheduler(error):
                return failure
        self.heard_at = time.monotonic()
        return None

    async def tell(self, method: str, request: bytes) -> None:
        """Make a call that may be lost. Its failure says nothing about this scheduler."""
        stub: Any = self._quick.unary_unary(_SERVICE + method)
        with contextlib.suppress(grpc.aio.AioRpcError):
            await stub(request, timeout=_TELL_TIMEOUT_S, metadata=self._metadata)

    async def worker_responds(self) -> bool:
        """Have it call one of its workers."""
        stub: Any = self._quick.unary_unary(_SERVICE + "GetBatch")
        request = pb.GetBatchRequest(ask_worker=True).SerializeToString()
        try:
            reply = await stub(request, timeout=CALL_TIMEOUT_S, metadata=self._metadata)
        except grpc.aio.AioRpcError:
            return False
        return pb.Answers.FromString(reply).worker_responded

    async def reaches(self, sandbox_id: str, timeout_s: float) -> bool | None:
        """Inspect a sandbox. Return None if the answer says nothing about the way to its worker."""
        stub: Any = self._quick.unary_unary(_SERVICE + "Inspect")
        request = pb.SandboxRequest(id=sandbox_id).SerializeToString()
        try:
            await stub(request, timeout=timeout_s, metadata=self._metadata)
        except grpc.aio.AioRpcError as error:
            return False if isinstance(from_grpc(error), Unavailable) else None
        return True

    @contextlib.contextmanager
    def timing(self, how: Manner) -> Iterator[float]:
        """Give the time for one reply. Reads get twice as long each time that one uses it all."""
        judge, began = self._judge, time.monotonic()
        if began > judge.slow_read_at + _LONGER_READS_LAST_S:
            judge.read_timeouts = 0
        doublings = judge.read_timeouts if how.grows else 0
        timeout_s = how.wait_s + CALL_TIMEOUT_S * 2**doublings
        try:
            yield timeout_s
        except Unavailable:
            if how.grows and time.monotonic() - began >= timeout_s * _NEARLY_ALL:
                judge.read_timeouts = max(judge.read_timeouts, doublings + 1)
            raise
        finally:
            usual_s = how.wait_s + CALL_TIMEOUT_S
            if how.grows and time.monotonic() - began >= usual_s * _NEARLY_ALL:
                judge.slow_read_at = time.monotonic()
                judge.read_timeouts = max(judge.read_timeouts, doublings)

    @contextlib.contextmanager
    def watching(self, call: grpc.aio.Call, how: Manner) -> Iterator[None]:
        """Look out for silence while a call is awaited, and turn gRPC's errors into ours."""
        task = asyncio.current_task()
        assert task
        cancellations = task.cancelling()  # not 0 if it is cleaning up after one
        self._graces[call] = how.grace_s
        expected_s = how.wait_s + 2 * self._judge.round_trip_s + OVERDUE_AFTER_S
        self._overdue_at[call] = time.monotonic() + expected_s
        self._check_within(min(expected_s, _QUIET_FOR_S))
        try:
            yield
            self.heard_at = time.monotonic()
        except grpc.aio.AioRpcError as error:
            raise self._failure(error) from None
        except asyncio.CancelledError:
            if task.cancelling() > cancellations:
                raise
            raise SchedulerDown(f"scheduler {self.address} is silent") from None
        finally:
            del self._graces[call], self._overdue_at[call]

    def release_calls(self, *, even_if_up: bool = False) -> None:
        """Fail the waiting calls after their grace, so that they go to another scheduler."""
        for call in self._graces:
            self._release_later(call, even_if_up)

    def timed_out(self, timeout_s: float) -> Unavailable:
        self._judge.timed_out(self)
        return Unavailable(f"scheduler {self.address} gave no answer in {timeout_s:.0f} s")

    async def close(self) -> None:
        for channel in self._quick, self._bulk, self._output:
            await channel.close(None)

    def _channel_for(self, how: Manner) -> grpc.aio.Channel:
        if how.output:
            return self._output
        return self._bulk if how.bulk else self._quick

    def _failure(self, error: grpc.aio.AioRpcError) -> SwarmboxError:
        failure, sent = from_grpc(error), sent_error(error)
        if sent and sent.scheduler_time_us:
            self._clock_ahead_us = sent.scheduler_time_us - _now_us()
        if from_scheduler(error) or not isinstance(failure, Unavailable):
            return failure
        if error.code() == grpc.StatusCode.DEADLINE_EXCEEDED:
            return self.timed_out(CALL_TIMEOUT_S)
        self._judge.mark_down(self)
        return SchedulerDown(f"scheduler {self.address}: {failure}")

    def _check_within(self, delay_s: float) -> None:
        """All its calls share one timer, since thousands of commands may be waiting."""
        loop = asyncio.get_running_loop()
        if self._timer and self._timer.when() <= loop.time() + delay_s:
            return
        if self._timer:
            self._timer.cancel()
        self._timer = loop.call_later(delay_s, self._check)

    def _check(self) -> None:
        self._timer, now = None, time.monotonic()
        if not self._graces:
            return
        overdue_at = max(min(self._overdue_at.values()), self.heard_at + OVERDUE_AFTER_S)
        suspect_in_s = min(overdue_at, self.heard_at + _QUIET_FOR_S) - now
        if self.down:  # as it may have been already, when there was nowhere better to go
            self.release_calls()
        elif suspect_in_s > 0:
            return self._check_within(suspect_in_s)
        else:
            self._judge.suspect(self, overdue_at <= now)
        self._check_within(_QUIET_FOR_S)

    def _release_later(self, call: grpc.aio.Call, even_if_up: bool) -> None:
        def release() -> None:
            if call in self._graces and (self.down or even_if_up) and self._judge.any_up():
                call.cancel()

        if self._graces[call] < math.inf:
            asyncio.get_running_loop().call_later(self._graces[call], release)


def _now_us() -> int:
    return time.time_ns() // 1000


def _channel(
    address: str, credentials: Credentials, more: Sequence[tuple[str, int]] = ()
) -> grpc.aio.Channel:
    options: list[tuple[str, int | str]] = [*_CHANNEL_OPTIONS, *more]
    if not credentials.ca:
        return grpc.aio.insecure_channel(address, options)
    options.append(("grpc.ssl_target_name_override", _CERTIFIED_NAME))
    return grpc.aio.secure_channel(address, grpc.ssl_channel_credentials(credentials.ca), options)


@dataclass(slots=True)
class Stream(Generic[Reply]):
    """A call with many replies. Leaving its `with` block ends it."""

    _scheduler: Scheduler
    _call: Any
    _how: Manner

    async def read(self) -> Reply | None:
        """Return the next reply, or None after the last."""
        with self._scheduler.timing(self._how) as timeout_s:
            try:
                async with asyncio.timeout(timeout_s if timeout_s < math.inf else None):
                    with self._scheduler.watching(self._call, self._how):
                        reply: Reply = await self._call.read()
            except TimeoutError:
                raise self._scheduler.timed_out(timeout_s) from None
        return None if reply is grpc.aio.EOF else reply  # type: ignore[comparison-overlap]

    def __enter__(self) -> "Stream[Reply]":
        return self

    def __exit__(self, *_: object) -> None:
        self._call.cancel()
