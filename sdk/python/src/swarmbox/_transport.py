"""gRPC calls to any of several schedulers, with retries and failover."""

import asyncio
import math
import random
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from typing import TypeVar

from google.protobuf.message import Message

from ._errors import Refused, SwarmboxError, Unavailable
from ._proto import api_pb2 as pb
from ._scheduler import Manner, Reply, Scheduler, Shared

T = TypeVar("T")

QUICK = Manner()
ENDLESS = Manner(wait_s=math.inf, grace_s=math.inf, bulk=True)
"""For a call that may last for hours, and cannot be made again."""
# A scheduler that was heard from this lately is taken to be answering.
_FRESH_S = 0.05


def pause_s(error: SwarmboxError, failures: int) -> float:
    """As the cluster asks, or else longer after each failure, and never in step with others."""
    return (error.retry_after_s or min(0.01 * 2 ** min(failures, 10), 0.5)) * random.uniform(1, 1.5)


class Transport:
    """Takes the schedulers in turn. It connects on first use, in the event loop of that call."""

    def __init__(
        self, addresses: Sequence[str], token: str | None, ca: bytes | None, patience_s: float
    ) -> None:
        self.patience_s = patience_s
        self.closed = False
        self._addresses = random.sample(addresses, len(addresses))
        self._shared = Shared(token, ca, lambda: any(not s.silent for s in self._schedulers))
        self._schedulers: list[Scheduler] = []
        self._turn = 0
        self._tasks: set[asyncio.Task[None]] = set()

    def pick(self) -> Scheduler:
        """Return the next scheduler that is not silent, if there is one."""
        if not self._schedulers:
            self.closed = False
            self._schedulers = [Scheduler(a, self._shared) for a in self._addresses]
        for _ in self._schedulers:
            self._turn = (self._turn + 1) % len(self._schedulers)
            if not self._schedulers[self._turn].silent:
                return self._schedulers[self._turn]
        return random.choice(self._schedulers)

    async def call_once(
        self, method: str, request: Message | bytes, reply: type[Reply], how: Manner = QUICK
    ) -> Reply:
        encoded = request if isinstance(request, bytes) else request.SerializeToString()
        return await self.pick().call(method, encoded, reply, how)

    async def call(
        self, method: str, request: Message | bytes, reply: type[Reply], how: Manner = QUICK
    ) -> Reply:
        """Make a call that is safe to repeat, until it gets an answer or patience runs out."""
        return await self.retry(lambda: self.call_once(method, request, reply, how))

    async def answering(self) -> Scheduler:
        """Find a scheduler that is answering, for a call that is not safe to repeat."""

        async def attempt() -> Scheduler:
            scheduler = self.pick()
            if scheduler.silent or time.monotonic() - scheduler.heard_at > _FRESH_S:
                await scheduler.call("GetBatch", b"", pb.Answers, QUICK)
            return scheduler

        return await self.retry(attempt)

    async def retry(self, attempt: Callable[[], Awaitable[T]]) -> T:
        give_up_at = time.monotonic() + self.patience_s
        failures, unknown = 0, False
        while True:
            try:
                return await attempt()
            except (Refused, Unavailable) as error:
                unknown |= isinstance(error, Unavailable)
                if time.monotonic() < give_up_at:
                    delay_s = pause_s(error, failures)
                elif unknown and isinstance(error, Refused):  # which speaks only for its own try
                    raise Unavailable(f"a try went unanswered, and then: {error}") from None
                else:
                    raise
            await asyncio.sleep(delay_s)
            failures += 1

    def spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        """Run a task in the background, until the client is closed at the latest."""
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def close(self) -> None:
        self.closed = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        schedulers, self._schedulers = self._schedulers, []
        for scheduler in schedulers:
            await scheduler.close()
