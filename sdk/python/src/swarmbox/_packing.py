"""A packed trial has its CPU reserved only while it runs commands. See docs/packing.md."""

import asyncio
import contextlib
import dataclasses
import os
from collections.abc import AsyncIterator, Awaitable, Callable

from ._errors import SwarmboxError
from ._types import Job

_IDLE_CPU_MILLIS, _MIN_MEMORY_MIB = 20, 4
# A timer is postponed from so long before it fires, and as often as this.
_LEAD_S, _POLL_S = 2.0, 0.25


@dataclasses.dataclass(frozen=True)
class Packing:
    """A trial reserves its memory and its disk divided by these."""

    cpu: bool = False
    memory: int = 1
    disk: int = 1

    @classmethod
    def from_environment(cls) -> "Packing":
        text = os.environ.get("SWARMBOX_PACK", "").strip() or "0"
        if not (text.isascii() and text.isdigit()):
            raise ValueError(f"SWARMBOX_PACK must be a whole number, such as 4, and not {text!r}")
        return cls(True, int(text), int(text)) if int(text) else cls()

    def apply(self, job: Job) -> Job:
        """It takes a job that names its limits."""
        job = dataclasses.replace(job)
        if self.cpu and not job.full_cpu_request_millis:
            job.full_cpu_request_millis = job.cpu_request_millis or job.cpu_millis
            job.cpu_request_millis = min(job.full_cpu_request_millis, _IDLE_CPU_MILLIS)
        if self.memory > 1:
            memory_mib = job.memory_request_mib or job.memory_mib
            job.memory_request_mib = max(memory_mib // self.memory, _MIN_MEMORY_MIB)
        if self.disk > 1 and job.disk_mib:
            job.disk_request_mib = max((job.disk_request_mib or job.disk_mib) // self.disk, 1)
        return job


class Timers:
    """Keeps a trial's waits for its turn from counting against its framework's timeouts."""

    def __init__(self) -> None:
        self.made_up_s = 0.0
        """How much of its sandbox's `queued_s` they have been postponed by."""
        self._seen_s = 0.0

    def postpone(self, queued_s: float, timers: list[asyncio.Timeout] | None = None) -> None:
        """`queued_s` is the sandbox's total. By default it postpones those of the current task."""
        more_s, self._seen_s = queued_s - self._seen_s, max(queued_s, self._seen_s)
        if more_s <= 0:
            return
        running = _running(_timers_of_task() if timers is None else timers)
        for timer, when in running.items():
            timer.reschedule(when + more_s)
        self.made_up_s += more_s if running else 0

    @contextlib.asynccontextmanager
    async def watching(self, queued_s: Callable[[], Awaitable[float]]) -> AsyncIterator[None]:
        """Surround a call, during which a timer may be due."""

        async def watch(timers: list[asyncio.Timeout]) -> None:
            while running := _running(timers):
                left_s = min(running.values()) - asyncio.get_running_loop().time()
                await asyncio.sleep(max(left_s - _LEAD_S, _POLL_S))
                with contextlib.suppress(SwarmboxError):  # the call then fails too
                    self.postpone(await queued_s(), timers)

        watcher = asyncio.create_task(watch(_timers_of_task()))
        try:
            yield
        finally:
            watcher.cancel()


def _running(timers: list[asyncio.Timeout]) -> dict[asyncio.Timeout, float]:
    return {timer: when for timer in timers if (when := timer.when()) and not timer.expired()}


def _timers_of_task() -> list[asyncio.Timeout]:
    """`asyncio.wait_for` does not show its timer, so only the loop's own list has it."""
    handles = getattr(asyncio.get_running_loop(), "_scheduled", ())
    owners = (getattr(handle._callback, "__self__", None) for handle in handles)
    task = asyncio.current_task()
    return [t for t in owners if isinstance(t, asyncio.Timeout) and vars(t).get("_task") is task]
