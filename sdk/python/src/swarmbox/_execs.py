"""Sends the execs that are asked for together in one call, since a call costs more than an exec."""

import asyncio
import contextlib
import copy
import secrets
from dataclasses import dataclass, field

from ._errors import NotFound, SwarmboxError, Unavailable, from_answer
from ._proto import api_pb2 as pb
from ._request import field_head
from ._scheduler import Scheduler
from ._transport import ENDLESS, QUICK, Transport
from ._types import REASONS, ExecResult

_MAX_BATCH_EXECS = 100  # the platform's limit
_MAX_BATCH_BYTES = 48 << 10  # a larger exec goes alone
_CANCEL_AGAIN_AFTER_S = 0.05


@dataclass(slots=True)
class _Exec:
    encoded: bytes
    max_output_bytes: int
    done: asyncio.Future[ExecResult]
    stdout: bytearray = field(default_factory=bytearray)
    stderr: bytearray = field(default_factory=bytearray)
    truncated: bool = False
    batch: "_Batch | None" = None

    def take(self, event: pb.ExecEvent) -> ExecResult | None:
        for kept, piece in (self.stdout, event.stdout), (self.stderr, event.stderr):
            if piece:
                room = self.max_output_bytes - len(kept)
                self.truncated |= len(piece) > room
                kept += piece[:room]
        if not event.HasField("exit"):
            return None
        code, reason = event.exit.exit_code, REASONS[event.exit.reason]
        return ExecResult(code, reason, bytes(self.stdout), bytes(self.stderr), self.truncated)


class Execs:
    def __init__(self, transport: Transport) -> None:
        self._transport = transport
        self._waiting: list[_Exec] = []

    async def run(self, request: pb.ExecRequest, max_output_bytes: int) -> ExecResult:
        """Run a command to its end. Cancelling this kills it."""
        if not self._waiting:
            self._transport.spawn(self._send_waiting())
        done = asyncio.get_running_loop().create_future()
        one = _Exec(request.SerializeToString(), max_output_bytes, done)
        self._waiting.append(one)
        try:
            return await one.done
        except asyncio.CancelledError:
            if one.batch:
                self._transport.spawn(one.batch.cancel(one))
            raise

    async def _send_waiting(self) -> None:
        try:
            scheduler = await self._transport.answering()
        except BaseException as error:
            waiting, self._waiting = self._waiting, []
            _fail(waiting, error)
            return
        waiting, self._waiting = self._waiting, []
        batch, size_bytes = _Batch(scheduler), 0
        for one in waiting:
            if one.done.cancelled():
                continue
            size_bytes += len(one.encoded)
            if len(batch.open) == _MAX_BATCH_EXECS or (
                batch.open and size_bytes > _MAX_BATCH_BYTES
            ):
                self._transport.spawn(batch.run())
                batch, size_bytes = _Batch(scheduler), len(one.encoded)
            batch.open[len(batch.open)], one.batch = one, batch
        if batch.open:
            await batch.run()


class _Batch:
    def __init__(self, scheduler: Scheduler) -> None:
        self.open: dict[int, _Exec] = {}  # by index
        self._scheduler = scheduler
        self._name = secrets.token_bytes(16)

    async def run(self) -> None:
        encoded = pb.ExecBatchRequest(name=self._name).SerializeToString() + b"".join(
            field_head(pb.ExecBatchRequest.REQUESTS_FIELD_NUMBER, len(one.encoded)) + one.encoded
            for one in self.open.values()
        )
        try:
            with self._scheduler.stream(
                "ExecBatch", encoded, pb.ExecBatchEvents, ENDLESS
            ) as stream:
                while self.open and (some := await stream.read()):
                    for item in some.events:
                        self._take(item)
            if self.open:
                raise Unavailable("the command's output ended before its exit")
        except BaseException as error:
            unfinished, self.open = list(self.open.values()), {}
            _fail(unfinished, error)

    async def cancel(self, one: _Exec) -> None:
        """Kill one command. That can overtake the batch, so it is repeated until it lands."""
        for index in [index for index, other in self.open.items() if other is one]:
            request = pb.CancelExecRequest(batch=self._name, index=index).SerializeToString()
            while index in self.open:
                with contextlib.suppress(NotFound, Unavailable):
                    await self._scheduler.call("CancelExec", request, pb.Empty, QUICK)
                    return
                await asyncio.sleep(_CANCEL_AGAIN_AFTER_S)

    def _take(self, item: pb.ExecBatchEvents.Item) -> None:
        one = self.open[item.index]
        if item.HasField("error"):
            _fail([self.open.pop(item.index)], from_answer(item.error))
        elif result := one.take(item.event):
            del self.open[item.index]
            if not one.done.cancelled():
                one.done.set_result(result)


def _fail(execs: list[_Exec], error: BaseException) -> None:
    if isinstance(error, asyncio.CancelledError):
        error = Unavailable("the client was closed")
    for one in execs:
        if not one.done.done():
            one.done.set_exception(copy.copy(error) if isinstance(error, SwarmboxError) else error)
