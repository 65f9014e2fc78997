"""For a framework's own HTTP to a port in a sandbox, which the SDK's transport does not carry."""

import asyncio
import time

from ._proto import api_pb2 as pb
from ._sandbox import AsyncSandbox
from ._scheduler import Scheduler
from ._transport import QUICK
from ._types import MAX_FROZEN_S

_LOOK_EVERY_S, _TICK_S, _NO_DEADLINE_S = 0.5, 0.05, 24 * 3600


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
        """Silence is counted in ticks, since a deadline also passes while the loop is blocked."""
        within_s = MAX_FROZEN_S + 4 * self._sandbox._transport.pool.round_trip_s
        probe = asyncio.create_task(self._scheduler.reaches(self._sandbox.id, _NO_DEADLINE_S))
        try:
            for _ in range(round(within_s / _TICK_S)):
                await asyncio.wait([probe], timeout=_TICK_S)
                if probe.done():
                    return probe.result() is False
            return True
        finally:
            probe.cancel()

    async def watch(self) -> None:
        """Until this is cancelled, count the time for which it is broken as the client's wait."""
        while True:
            await asyncio.sleep(_LOOK_EVERY_S)
            began = time.monotonic()
            while await self.is_broken():
                self._sandbox._transport._count_wait(began)
                await asyncio.sleep(_LOOK_EVERY_S)
