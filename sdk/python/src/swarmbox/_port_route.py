"""For a framework's own HTTP to a port in a sandbox, which the SDK's transport does not carry."""

import asyncio
import time

from ._proto import api_pb2 as pb
from ._sandbox import AsyncSandbox
from ._scheduler import Scheduler
from ._transport import QUICK
from ._types import MAX_FROZEN_S

_LOOK_EVERY_S = 0.5


class PortRoute:
    """The way through one scheduler."""

    def __init__(self, sandbox: AsyncSandbox, scheduler: Scheduler) -> None:
        self._sandbox, self._scheduler = sandbox, scheduler

    @classmethod
    async def find(cls, sandbox: AsyncSandbox) -> "PortRoute":
        """Wait for a scheduler that reaches the sandbox."""
        request = pb.SandboxRequest(id=sandbox.id).SerializeToString()

        async def attempt(scheduler: Scheduler) -> PortRoute:
            await scheduler.call("Inspect", request, pb.Details, QUICK)
            return cls(sandbox, scheduler)

        return await sandbox._transport.retry(attempt)

    def url(self, port: int) -> str:
        return self._scheduler.url_of(self._sandbox.id, port)

    async def is_broken(self) -> bool:
        within_s = MAX_FROZEN_S + 4 * self._sandbox._transport.pool.round_trip_s
        return await self._scheduler.reaches(self._sandbox.id, within_s) is False

    async def watch(self) -> None:
        """Until this is cancelled, count the time for which it is broken as the client's wait."""
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            began = time.monotonic()
            while await self.is_broken():
                self._sandbox._transport._count_wait(began)
                await asyncio.sleep(_LOOK_EVERY_S)
