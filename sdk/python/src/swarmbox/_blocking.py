"""The blocking API: the asyncio one, driven on a background thread.

Methods take their signatures and docstrings from their asyncio twins.
"""

import functools
from collections.abc import Awaitable, Callable, Generator, Iterable, Iterator, Sequence
from typing import Concatenate, Generic, ParamSpec, Self, TypeVar, Unpack

from ._client import AsyncClient
from ._loop import wait
from ._progress import Progress
from ._run import AsyncRun
from ._sandbox import AsyncSandbox, ExecOptions
from ._types import Exit, Job, Outcome, Output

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

    def __enter__(self) -> Self:
        return self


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


def _constructor(make: Callable[P, Twin]) -> Callable[Concatenate[_View[Twin], P], None]:
    @functools.wraps(make, updated=())
    def init(view: _View[Twin], /, *args: P.args, **kwargs: P.kwargs) -> None:
        view._twin = make(*args, **kwargs)

    return init


class Sandbox(_View[AsyncSandbox]):
    """One live sandbox. Leaving its `with` block kills it."""

    exec = _blocking(AsyncSandbox.exec)
    read_file = _blocking(AsyncSandbox.read_file)
    write_file = _blocking(AsyncSandbox.write_file)
    state = _blocking(AsyncSandbox.state)
    result = _blocking(AsyncSandbox.result)
    kill = _blocking(AsyncSandbox.kill)

    @property
    def id(self) -> str:
        return self._twin.id

    def stream(
        self, command: Sequence[str], **options: Unpack[ExecOptions]
    ) -> Generator[Output | Exit, None, None]:
        """See `AsyncSandbox.stream`."""
        events = self._twin.stream(command, **options)
        try:
            while (event := wait(anext(events, None))) is not None:
                yield event
        except GeneratorExit:
            wait(events.aclose())

    def __exit__(self, *_: object) -> None:
        self.kill()


class Run(_View[AsyncRun]):
    """Many jobs and their outcomes. Leaving its `with` block cancels it."""

    flush = _blocking(AsyncRun.flush)
    cancel = _blocking(AsyncRun.cancel)

    @property
    def name(self) -> str:
        return self._twin.name

    @property
    def cursor(self) -> str:
        return self._twin.cursor

    @property
    def reruns(self) -> int:
        return self._twin.reruns

    def submit(self, jobs: Iterable[Job]) -> list[str]:
        """See `AsyncRun.submit`. Jobs are drawn on this thread, so a slow source stalls no I/O."""
        keys: list[str] = []
        for requests in self._twin._requests(jobs, keys):
            wait(self._twin._add(requests))
        return keys

    def results(self, *, progress: bool | None = None) -> Iterator[Outcome]:
        """See `AsyncRun.results`. Threads change hands once for a page, not for each outcome."""
        run = self._twin
        with Progress(run._tracker, run._submitter, progress) as bar:
            while wait(run._advance()):
                yield from bar.hand_over()

    def __exit__(self, *_: object) -> None:
        self.cancel()


class Client(_View[AsyncClient]):
    """A connection to a cluster's schedulers. Threads may share it. See `AsyncClient`."""

    __init__ = _constructor(AsyncClient)
    run = _returning(Run._of, AsyncClient.run)
    attach = _returning(Sandbox._of, AsyncClient.attach)
    start = _returning(lambda starting: Sandbox._of(wait(starting)), AsyncClient.start)
    read_feed = _blocking(AsyncClient.read_feed)
    close = _blocking(AsyncClient.close)

    def __exit__(self, *_: object) -> None:
        self.close()
