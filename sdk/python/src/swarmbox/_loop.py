"""The background thread on which the blocking API runs its asyncio twins.

This is `asyncio.run_coroutine_threadsafe` at a fraction of the cost: callers that come together
wake the loop once, and each sleeps on a bare lock.
"""

import asyncio
import gc
import os
import sys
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
        self.thread: int | None = None
        self.collecting_thread: int | None = None
        self.forked = False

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
                thread = threading.Thread(
                    target=self._loop.run_forever, name="swarmbox", daemon=True
                )
                thread.start()
                self.thread = thread.ident
                gc.callbacks.append(self._note_collection)
                os.register_at_fork(after_in_child=lambda: setattr(self, "forked", True))
            return self._loop

    def _note_collection(self, phase: str, _: object) -> None:
        self.collecting_thread = threading.get_ident() if phase == "start" else None

    def _empty_inbox(self) -> None:
        self._woken = False
        while self._inbox:
            self._inbox.popleft()()


_LOOP = _Loop()


class _Call(Generic[T]):
    task: asyncio.Future[T]

    def __init__(self, awaitable: Awaitable[T]) -> None:
        self._awaitable = awaitable
        self.running = threading.Lock()
        self.running.acquire()

    def start(self) -> None:
        self.task = asyncio.ensure_future(self._awaitable)
        self.task.add_done_callback(lambda _: self.running.release())

    def give_up(self, undo: Callable[[T], None] | None) -> None:
        def undo_if_made(task: asyncio.Future[T]) -> None:
            if undo and not task.cancelled() and not task.exception():
                undo(task.result())

        if hasattr(self, "task"):  # Ctrl-C can come before it is started
            self.task.cancel()
            self.task.add_done_callback(undo_if_made)


def can_wait() -> bool:
    """Whether the loop is sure to go on while this thread waits for it.

    The garbage collector can run on any thread, including the loop's own and gRPC's.
    """
    in_the_way = threading.get_ident() in (_LOOP.thread, _LOOP.collecting_thread)
    return not (in_the_way or _LOOP.forked or sys.is_finalizing())


def start(awaitable: Awaitable[object]) -> None:
    """Run something on the loop, if that is still running, and do not wait for it."""
    if not (_LOOP.forked or sys.is_finalizing()):
        _LOOP.post(_Call(awaitable).start)


def wait(awaitable: Awaitable[T], undo: Callable[[T], None] | None = None) -> T:
    """Ctrl-C cancels the work. If it is too late for that, `undo` gets its result, on the loop."""
    if not can_wait():
        raise RuntimeError(
            "a blocking Swarmbox call cannot be made from a finalizer, or after a fork "
            "(start child processes with `spawn`)"
        )
    call = _Call(awaitable)
    try:
        _LOOP.post(call.start)
        call.running.acquire()
        return call.task.result()
    except BaseException:  # Ctrl-C, or the work's own error
        _LOOP.post(lambda: call.give_up(undo))
        raise
