"""The blocking API: the asyncio one, driven on a background thread.

Methods take their signatures and docstrings from their asyncio twins.
"""

import atexit
import contextlib
import functools
import os
from collections import Counter
from collections.abc import (
    AsyncGenerator,
    Awaitable,
    Callable,
    Generator,
    Iterable,
    Iterator,
)
from typing import Any, Concatenate, Generic, ParamSpec, Self, TypeVar

from ._client import IDLE, AsyncClient
from ._command import AsyncCommand
from ._loop import can_wait, start, wait
from ._progress import Progress
from ._run import AsyncRun
from ._sandbox import AsyncSandbox
from ._shell import AsyncShell
from ._transport import Block
from ._types import Job, LossCause, Outcome

P = ParamSpec("P")
T = TypeVar("T")
Twin = TypeVar("Twin")
Made = TypeVar("Made")


class _View(Generic[Twin]):
    _twin: Twin

    @classmethod
    def _of(cls, twin: Twin) -> Self:
        view = cls.__new__(cls)
        view._twin = twin
        return view


class _Block(_View[Twin]):
    """A view that a `with` block cleans up after."""

    _left = False

    def __enter__(self) -> Self:
        self._left, _ENTERED[self] = False, None
        if isinstance(self._twin, Block):
            self._twin._enter()
        return self

    def __exit__(self, *_: object) -> None:
        if self._left:
            return
        if can_wait():
            wait(self._leave())
        else:  # the garbage collector is closing a generator that was inside the block
            start(self._leave())

    async def _leave(self) -> None:
        twin: Any = self._twin
        try:
            await twin.__aexit__()
        finally:
            self._left = True
            _ENTERED.pop(self, None)


_ENTERED: dict[_Block[Any], None] = {}  # in order


@atexit.register
def _leave_all() -> None:
    """Leave the blocks that a suspended generator or a daemon thread is still inside."""
    with contextlib.ExitStack() as stack:
        for view in list(_ENTERED):
            stack.push(view)


os.register_at_fork(after_in_child=_ENTERED.clear)


def _blocking(
    method: Callable[Concatenate[Twin, P], Awaitable[T]],
) -> Callable[Concatenate[_View[Twin], P], T]:
    @functools.wraps(method)
    def call(view: _View[Twin], /, *args: P.args, **kwargs: P.kwargs) -> T:
        return wait(method(view._twin, *args, **kwargs))

    return call


def _returning(
    wrap: Callable[[Made], T], method: Callable[Concatenate[Twin, P], Made]
) -> Callable[Concatenate[_View[Twin], P], T]:
    @functools.wraps(method)
    def call(view: _View[Twin], /, *args: P.args, **kwargs: P.kwargs) -> T:
        return wrap(method(view._twin, *args, **kwargs))

    return call


def _starting(
    wrap: Callable[[Made], T],
    method: Callable[Concatenate[Twin, P], Awaitable[Made]],
    undo: Callable[..., None],
) -> Callable[Concatenate[_View[Twin], P], T]:
    """`undo` gets a view that Ctrl-C kept from the caller, and the call's arguments."""

    @functools.wraps(method)
    def call(view: _View[Twin], /, *args: P.args, **kwargs: P.kwargs) -> T:
        async def make() -> T:  # on the loop, where Ctrl-C cannot come between the two
            return wrap(await method(view._twin, *args, **kwargs))

        return wait(make(), lambda made: undo(made, *args, **kwargs))

    return call


def _undo_spawn(spawned: "Command", *_: object, key: str = "", **__: object) -> None:
    if not key:
        spawned._twin.kill_soon()


def _undo_start(started: "Sandbox", job: Job = IDLE, **_: object) -> None:
    if not job.key:
        started._twin._kill_soon()


def _view_of_service(service: AsyncSandbox) -> "Sandbox":
    return Sandbox._of(service)


def _views_of_forks(forks: list[AsyncSandbox]) -> list["Sandbox"]:
    return [Sandbox._of(fork) for fork in forks]


def _view_of_sandbox(sandbox: AsyncSandbox) -> "Sandbox":
    return Sandbox._of(sandbox)


def _undo_fork(forks: list["Sandbox"], *_: object, key: str = "", **__: object) -> None:
    for fork in () if key else forks:
        fork._twin._kill_soon()


def _constructor(make: Callable[P, Twin]) -> Callable[Concatenate[_View[Twin], P], None]:
    @functools.wraps(make, updated=())
    def init(view: _View[Twin], /, *args: P.args, **kwargs: P.kwargs) -> None:
        view._twin = make(*args, **kwargs)

    return init


def _iterate(events: AsyncGenerator[T, None]) -> Generator[T, None, None]:
    try:
        while (event := wait(anext(events, None))) is not None:
            yield event
    except GeneratorExit:
        start(events.aclose())  # without waiting, since this may be the garbage collector


class Command(_View[AsyncCommand]):
    """Made by `Sandbox.spawn` or `command`. It runs on when nobody is reading its output."""

    output = _returning(_iterate, AsyncCommand.output)
    wait = _blocking(AsyncCommand.wait)
    write = _blocking(AsyncCommand.write)
    signal = _blocking(AsyncCommand.signal)
    kill = _blocking(AsyncCommand.kill)
    resize = _blocking(AsyncCommand.resize)

    @property
    def key(self) -> str:
        return self._twin.key


class Shell(_View[AsyncShell]):
    """Made by `Sandbox.shell`."""

    run = _blocking(AsyncShell.run)


class Sandbox(_Block[AsyncSandbox]):
    """One live sandbox. Leaving its `with` block kills it."""

    exec = _blocking(AsyncSandbox.exec)
    service = _returning(_view_of_service, AsyncSandbox.service)
    stream = _returning(_iterate, AsyncSandbox.stream)
    spawn = _starting(Command._of, AsyncSandbox.spawn, _undo_spawn)
    shell = _returning(Shell._of, AsyncSandbox.shell)
    stop_service = _blocking(AsyncSandbox.stop_service)
    run_entrypoint = _blocking(AsyncSandbox.run_entrypoint)
    command = _returning(Command._of, AsyncSandbox.command)
    logs = _returning(_iterate, AsyncSandbox.logs)
    stats = _blocking(AsyncSandbox.stats)
    url = _blocking(AsyncSandbox.url)
    set_timeout = _blocking(AsyncSandbox.set_timeout)
    set_cpu_request = _blocking(AsyncSandbox.set_cpu_request)
    set_network = _blocking(AsyncSandbox.set_network)
    pause = _blocking(AsyncSandbox.pause)
    resume = _blocking(AsyncSandbox.resume)
    is_paused = _blocking(AsyncSandbox.is_paused)
    refused_destinations = _blocking(AsyncSandbox.refused_destinations)
    read_file = _blocking(AsyncSandbox.read_file)
    write_file = _blocking(AsyncSandbox.write_file)
    upload = _blocking(AsyncSandbox.upload)
    download = _blocking(AsyncSandbox.download)
    detach = _returning(lambda nothing: nothing, AsyncSandbox.detach)
    state = _blocking(AsyncSandbox.state)
    result = _blocking(AsyncSandbox.result)
    kill = _blocking(AsyncSandbox.kill)
    snapshot = _blocking(AsyncSandbox.snapshot)
    fork = _starting(_views_of_forks, AsyncSandbox.fork, _undo_fork)
    recover = _starting(_view_of_sandbox, AsyncSandbox.recover, lambda *_, **__: None)

    @property
    def id(self) -> str:
        return self._twin.id


class Run(_Block[AsyncRun]):
    """Many jobs and their outcomes. Leaving its `with` block cancels it."""

    flush = _blocking(AsyncRun.flush)
    cancel = _blocking(AsyncRun.cancel)
    pause = _blocking(AsyncRun.pause)
    resume = _blocking(AsyncRun.resume)

    @property
    def name(self) -> str:
        return self._twin.name

    @property
    def cursor(self) -> str:
        return self._twin.cursor

    @property
    def reruns(self) -> int:
        return self._twin.reruns

    @property
    def rerun_causes(self) -> Counter[LossCause]:
        return self._twin.rerun_causes

    @property
    def lost_causes(self) -> Counter[LossCause]:
        return self._twin.lost_causes

    def submit(self, jobs: Iterable[Job]) -> list[str]:
        """See `AsyncRun.submit`. Jobs are drawn on this thread, so a slow source stalls no I/O."""
        keys: list[str] = []
        if self._twin._needs_secret:
            wait(self._twin._fetch_secret())
        for requests in self._twin._requests(jobs, keys):
            wait(self._twin._add(requests))
        return keys

    def results(self, *, progress: bool | None = None) -> Iterator[Outcome]:
        """See `AsyncRun.results`. Threads change hands once for a page, not for each outcome."""
        run = self._twin
        with Progress(run._state, run._taken, progress) as bar:
            while wait(run._advance()):
                yield from bar.hand_over()


class Client(_Block[AsyncClient]):
    """A connection to a cluster's schedulers. Threads may share it. See `AsyncClient`."""

    __init__ = _constructor(AsyncClient)
    run = _returning(Run._of, AsyncClient.run)
    attach = _returning(Sandbox._of, AsyncClient.attach)
    start = _starting(Sandbox._of, AsyncClient.start, _undo_start)
    pull = _blocking(AsyncClient.pull)
    compose = _blocking(AsyncClient.compose)
    build = _blocking(AsyncClient.build)
    images = _blocking(AsyncClient.images)
    remove_image = _blocking(AsyncClient.remove_image)
    snapshots = _blocking(AsyncClient.snapshots)
    snapshot_state = _blocking(AsyncClient.snapshot_state)
    list = _blocking(AsyncClient.list)
    read_feed = _blocking(AsyncClient.read_feed)
    close = _blocking(AsyncClient.close)
