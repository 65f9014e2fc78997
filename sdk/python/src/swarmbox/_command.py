"""A command in a live sandbox. Its key makes it run once, whichever scheduler dies."""

import asyncio
import contextlib
import math
import signal
from collections.abc import AsyncGenerator
from dataclasses import dataclass, field

from ._errors import SwarmboxError, Unavailable
from ._inside import Inside
from ._proto import api_pb2 as pb
from ._scheduler import Manner, Scheduler, Stream
from ._types import REASONS, ExecResult, Exit, Output, from_exit, from_usage, spoiled_by, to_bytes

MAX_OUTPUT_BYTES = 16 << 20
FOLLOWING = Manner(wait_s=math.inf, grace_s=0.1, output=True)
"""For a command's output, which may be silent for hours."""
_MAX_WRITE_BYTES = 1 << 20  # the platform's limit
_WRITING = Manner(wait_s=5, bulk=True)  # the platform waits so long for a command to read

Following = pb.ExecRequest | pb.AttachExecRequest


@dataclass(slots=True)
class Collector:
    """Gathers a command's events into its result."""

    max_output_bytes: int
    stdout: bytearray = field(default_factory=bytearray)
    stderr: bytearray = field(default_factory=bytearray)
    offset: int = 0
    """How much output there has been, kept or not."""

    def take(self, event: pb.ExecEvent) -> ExecResult | None:
        for kept, piece in (self.stdout, event.stdout), (self.stderr, event.stderr):
            if piece:
                self.offset += len(piece)
                kept += piece[: self.max_output_bytes - len(kept)]
        if not event.HasField("exit"):
            return None
        ending, stdout, stderr = event.exit, bytes(self.stdout), bytes(self.stderr)
        truncated = self.offset > len(stdout) + len(stderr)
        return ExecResult(
            ending.exit_code,
            REASONS[ending.reason],
            stdout,
            stderr,
            truncated,
            usage=from_usage(ending.usage),
            memory_kills=ending.memory_kills,
            unscorable=spoiled_by(ending),
        )

    async def take_all(self, events: AsyncGenerator[pb.ExecEvent, None]) -> ExecResult:
        async with contextlib.aclosing(events):
            async for event in events:
                result = self.take(event)
        assert result, "the last event has the exit"
        return result


async def follow(
    inside: Inside, request: Following, failure: SwarmboxError | None = None
) -> AsyncGenerator[pb.ExecEvent, None]:
    """Yield a command's events up to its exit, and carry on from where any call broke.

    `failure` is that of an earlier call, if there was one.
    """
    method = "Exec" if isinstance(request, pb.ExecRequest) else "AttachExec"

    async def attach(scheduler: Scheduler) -> tuple[Stream[pb.ExecEvent], pb.ExecEvent]:
        with contextlib.ExitStack() as undo:
            encoded = request.SerializeToString()
            stream = undo.enter_context(scheduler.stream(method, encoded, pb.ExecEvent, FOLLOWING))
            first = await _read(stream)
            undo.pop_all()
        return stream, first

    async with inside.calling(request.id):
        while True:
            stream, event = await inside.transport.retry(
                attach, after=failure, sandbox_id=request.id
            )
            try:
                with stream:
                    while not event.HasField("exit"):
                        request.offset += len(event.stdout) + len(event.stderr)
                        yield event
                        event = await _read(stream)
            except Unavailable as error:
                failure = error
            else:
                yield event
                return


async def _read(stream: Stream[pb.ExecEvent]) -> pb.ExecEvent:
    event = await stream.read()
    if event is None:
        raise Unavailable("the command's output ended before its exit")
    return event


async def as_output(
    events: AsyncGenerator[pb.ExecEvent, None],
) -> AsyncGenerator[Output | Exit, None]:
    async with contextlib.aclosing(events):
        async for event in events:
            if event.stdout or event.stderr:
                yield Output(event.stdout, event.stderr)
            if event.HasField("exit"):
                yield from_exit(event.exit)


class AsyncCommand:
    """Made by `AsyncSandbox.spawn` or `command`. It runs on when nobody is reading its output."""

    def __init__(self, inside: Inside, sandbox_id: str, key: str, starter: str = "") -> None:
        self.key = key
        """With this, `AsyncSandbox.command` finds it again, from any process."""
        self._inside = inside
        self._sandbox_id = sandbox_id
        self._starter = starter
        self._writing = asyncio.Lock()

    def output(self, offset: int = 0) -> AsyncGenerator[Output | Exit, None]:
        """Yield what it prints, then its exit. `offset` is how many bytes to skip."""
        return as_output(self._follow(offset))

    async def wait(self, *, max_output_bytes: int = MAX_OUTPUT_BYTES) -> ExecResult:
        """Wait for it to end. Of each stream, the first `max_output_bytes` are kept."""
        return await Collector(max_output_bytes).take_all(self._follow(0))

    async def write(self, data: bytes | str, *, close: bool = False) -> None:
        """Append to its stdin or its terminal, exactly once. This waits until it has room to.

        If this fails or is cancelled, a first part may have been written. If `spawn` found a
        command that has had input from an earlier `spawn`, this raises `BadRequest`, since that
        input would be repeated. `AsyncSandbox.command` gives a handle that can add to it.
        """
        data = to_bytes(data)
        async with self._writing:
            for first in range(0, max(len(data), 1), _MAX_WRITE_BYTES):
                end = first + _MAX_WRITE_BYTES
                await self._write(data[first:end], close=close and end >= len(data))

    async def signal(self, number: int) -> None:
        """Signal its process group, once, unless it has ended."""
        async with self._inside.changing(self._sandbox_id) as call:
            request = pb.SignalExecRequest(
                id=self._sandbox_id, key=self.key, signal=number, call=call
            )
            await self._inside.transport.call("SignalExec", request, pb.Empty)

    async def kill(self) -> None:
        """End it, and all that it started."""
        await self.signal(signal.SIGKILL)

    async def resize(self, rows: int, columns: int) -> None:
        size = pb.Terminal(rows=rows, columns=columns)
        async with self._inside.changing(self._sandbox_id) as call:
            request = pb.ResizeTerminalRequest(
                id=self._sandbox_id, key=self.key, terminal=size, call=call
            )
            await self._inside.transport.call("ResizeTerminal", request, pb.Empty)

    def kill_soon(self) -> None:
        """Kill its `kill_scope` in the background, before this client's next call there."""
        kill = pb.SignalExecRequest(
            id=self._sandbox_id, key=self.key, signal=signal.SIGKILL, cancel=True
        )
        self._inside.doubt(kill)

    def _follow(self, offset: int) -> AsyncGenerator[pb.ExecEvent, None]:
        request = pb.AttachExecRequest(id=self._sandbox_id, key=self.key, offset=offset)
        return follow(self._inside, request)

    async def _write(self, data: bytes, *, close: bool) -> None:
        request = pb.WriteStdinRequest(
            id=self._sandbox_id, key=self.key, data=data, close=close, starter=self._starter
        )
        async with self._inside.changing(self._sandbox_id) as call:
            request.call.CopyFrom(call)
            while True:
                reply = await self._inside.transport.call(
                    "WriteStdin", request, pb.WriteStdinResponse, _WRITING
                )
                if not reply.unwritten:
                    return
