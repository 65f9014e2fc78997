"""The background thread on which the blocking API runs its asyncio twins.

This is `asyncio.run_coroutine_threadsafe` at a fraction of the cost: callers that come together
wake the loop once, and each sleeps on a bare lock.
"""

import asyncio
import threading
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Generic, TypeVar

T = TypeVar("T")


class _Loop:
    def __init__(self) -> None:
        self._loop: asyncio.AbstractEventLoop | None = None
        self._starting = threading.Lock()
        self._inbox: deque[Callable[[], object]] = deque()
        self._woken = False

    def post(self, work: Callable[[], object]) -> None:
        self._inbox.append(work)
        if not self._woken:
            loop = self._loop or self._start()
            self._woken = True
            try:
                loop.call_soon_threadsafe(self._empty_inbox)
            except BaseException:  # Ctrl-C
                self._woken = False
                raise

    def _start(self) -> asyncio.AbstractEventLoop:
        with self._starting:
            if not self._loop:
                self._loop = asyncio.new_event_loop()
                threading.Thread(
                    target=self._loop.run_forever, name="swarmbox", daemon=True
                ).start()
            return self._loop

    def _empty_inbox(self) -> None:
        self._woken = False
        while self._inbox:
            self._inbox.popleft()()


_LOOP = _Loop()


class _Errand(Generic[T]):
    task: asyncio.Future[T]

    def __init__(self, awaitable: Awaitable[T]) -> None:
        self._awaitable = awaitable
        self.running = threading.Lock()
        self.running.acquire()

    def start(self) -> None:
        self.task = asyncio.ensure_future(self._awaitable)
        self.task.add_done_callback(lambda _: self.running.release())


def wait(awaitable: Awaitable[T]) -> T:
    errand = _Errand(awaitable)
    _LOOP.post(errand.start)
    try:
        errand.running.acquire()
    except BaseException:  # Ctrl-C
        _LOOP.post(lambda: errand.task.cancel())
        raise
    return errand.task.result()
