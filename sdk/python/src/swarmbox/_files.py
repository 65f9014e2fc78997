"""Moves one file of any size, a few megabytes at a time. It needs no program in the sandbox."""

import asyncio
import collections
import contextlib
import math
import secrets
from collections.abc import AsyncGenerator, Awaitable, Callable, Coroutine, Iterable
from typing import NamedTuple, TypeVar

from ._errors import Conflict
from ._inside import Inside
from ._proto import api_pb2 as pb
from ._scheduler import Manner
from ._transport import reading

T = TypeVar("T")

FILE_WAIT_S = 60.0  # for each gigabyte
# Whole pages, and just under the size for which a worker must find room.
PIECE_BYTES, _PIECES_AT_ONCE = (1 << 20) - 4096, 8
_PART_BYTES, _PARTS_AT_ONCE = 4 << 20, 4

ReadAt = Callable[[int, int], Awaitable[bytes]]
"""It takes an offset, and how many bytes to return."""


class Replaced(Conflict):
    """Another file has taken the path of one that was being read."""


class RemoteFile(NamedTuple):
    """A path in a sandbox, as one of its users sees it."""

    inside: Inside
    sandbox_id: str
    service: str
    user: str
    path: str

    async def write(self, size: int, read_at: ReadAt, *, executable: bool) -> None:
        """Replace it whole or not at all."""
        request = pb.WriteFileRequest(id=self.sandbox_id, service=self.service, user=self.user)
        request.file.path, request.file.executable = self.path, executable
        if size > PIECE_BYTES:
            request.staged.name, request.staged.size = secrets.token_urlsafe(16), size
            await self._stage(request.staged, read_at)
        else:
            request.file.content = await read_at(0, size)
        async with self.inside.changing(self.sandbox_id) as call:
            request.call.CopyFrom(call)
            how = Manner(FILE_WAIT_S * (1 + (size >> 30)), grace_s=math.inf, bulk=True)
            await self.inside.transport.call("WriteFile", request, pb.Empty, how)

    async def _stage(self, file: pb.StagedFile, read_at: ReadAt) -> None:
        async def send(offset: int) -> None:
            piece = await read_at(offset, min(PIECE_BYTES, file.size - offset))
            request = pb.StageFileRequest(
                id=self.sandbox_id, file=file, offset=offset, content=piece
            )
            await self.inside.transport.call("StageFile", request, pb.Empty, reading(FILE_WAIT_S))

        sending = _in_order(map(send, range(0, file.size, PIECE_BYTES)), _PIECES_AT_ONCE)
        async with self.inside.calling(self.sandbox_id), contextlib.aclosing(sending):
            async for _ in sending:
                pass

    async def read_part(self, offset: int, max_bytes: int) -> pb.File:
        request = pb.ReadFileRequest(id=self.sandbox_id, service=self.service, user=self.user)
        request.path, request.offset, request.max_bytes = self.path, offset, max_bytes
        async with self.inside.calling(self.sandbox_id):
            how = reading(FILE_WAIT_S)
            return await self.inside.transport.call("ReadFile", request, pb.File, how)

    async def parts(self) -> AsyncGenerator[pb.File, None]:
        """Yield at least one. What is appended meanwhile is left out."""
        first = await self.read_part(0, PIECE_BYTES)
        yield first
        offset = len(first.content)
        starts = range(offset, first.size if offset >= PIECE_BYTES else 0, _PART_BYTES)
        reads = (self.read_part(at, min(_PART_BYTES, first.size - at)) for at in starts)
        async with contextlib.aclosing(_in_order(reads, _PARTS_AT_ONCE)) as rest:
            async for part in rest:
                if part.identity != first.identity:
                    raise Replaced(f"{self.path} was replaced while it was being read")
                yield part
                if part.size < min(offset := offset + _PART_BYTES, first.size):  # it has shrunk
                    return


async def _in_order(
    calls: Iterable[Coroutine[None, None, T]], at_once: int
) -> AsyncGenerator[T, None]:
    running: collections.deque[asyncio.Task[T]] = collections.deque()
    try:
        for call in calls:
            running.append(asyncio.create_task(call))
            if len(running) == at_once:
                yield await running.popleft()
        while running:
            yield await running.popleft()
    finally:
        for task in running:
            task.cancel()
        await asyncio.gather(*running, return_exceptions=True)
