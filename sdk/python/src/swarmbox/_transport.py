"""gRPC calls to any of several schedulers, with retries and failover."""

import asyncio
import contextlib
import copy
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from functools import cached_property
from itertools import repeat
from typing import Self, TypeVar

from google.protobuf.message import Message

from ._budget import Budget, Patience, pause_s
from ._errors import ImageOnItsWay, Refused, SchedulerDown, SwarmboxError, Unavailable
from ._pool import CONNECT_TIMEOUT_S, Pool
from ._proto import api_pb2 as pb
from ._scheduler import Credentials, Manner, Reply, Scheduler

T = TypeVar("T")

QUICK = Manner()
SETTLE_CREATES_S = 20.0
"""How long a create that was given up on is voided, before that is given up on too."""


def reading(wait_s: float) -> Manner:
    """A reply that is on its way is worth waiting for, in case its scheduler was only busy."""
    return Manner(wait_s, grace_s=1, bulk=True, grows=True)


class Transport:
    """It connects on first use, in the event loop of that call."""

    def __init__(
        self, addresses: Sequence[str], credentials: Credentials, patience_s: float
    ) -> None:
        self.patience_s = patience_s
        self.waited_s = 0.0
        """For how long in all some call has been failing, or refused."""
        self._waited_until = 0.0
        self.closing = False
        self.closed = False
        self.blocks: set[Block] = set()
        """Those that are open."""
        self.unnamed_runs: dict[str, bool] = {}
        """Those that are open, and whether a start or a fork has used each one's name."""
        self.undo_at_close: dict[object, Callable[[], Coroutine[None, None, None]]] = {}
        self._starts: set[asyncio.Future[None]] = set()
        self.pulls: dict[str, bytes] = {}
        """By tag, an encoded request that has only `after_pull`."""
        self.budget = Budget()
        self.abandoned_pauses: dict[tuple[str, str], list[str]] = {}
        """See `_pause.py`."""
        self._addresses = addresses
        self._credentials = credentials
        self._connected = False
        self._connecting: asyncio.Task[Unavailable | None] | None = None
        self._connect_again_at = 0.0
        self._tasks: set[asyncio.Task[object]] = set()
        self._finishing: set[asyncio.Task[None]] = set()

    @cached_property
    def pool(self) -> Pool:
        return Pool(self._addresses, self._credentials, self.budget)

    async def connect(self) -> None:
        """Raise within seconds if no scheduler has ever answered, since the URL may be wrong."""
        self.check_open()
        if self._connected:
            return
        # A failure stands for a moment, so that leaving a `with` block does not wait for another.
        if not self._connecting or time.monotonic() > self._connect_again_at:
            self._connect_again_at = time.monotonic() + CONNECT_TIMEOUT_S + 1
            self._connecting = self.spawn(self.pool.connect())
        connecting = self._connecting
        await asyncio.wait([connecting])
        self.check_open()
        error = connecting.result()
        if error:
            raise copy.copy(error)
        self._connected = True

    def check_open(self) -> None:
        if self.closed:
            raise Unavailable("the client was closed")

    def check_not_closing(self) -> None:
        if self.closing:
            raise Unavailable("the client was closed")

    @contextlib.contextmanager
    def starting(self) -> Iterator[None]:
        """Surround the start of a sandbox. Closing the client waits for it to end or give up."""
        self.check_not_closing()
        over: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._starts.add(over)
        try:
            yield
        finally:
            self._starts.remove(over)
            over.set_result(None)

    async def call(
        self, method: str, request: Message | bytes, reply: type[Reply], how: Manner = QUICK
    ) -> Reply:
        """Make a call that is safe to repeat, until it gets an answer or patience runs out."""
        encodings = _encodings(request)
        return await self.retry(
            lambda scheduler: scheduler.call(method, next(encodings), reply, how),
            sandbox_id=getattr(request, "id", ""),
        )

    async def retry(
        self,
        attempt: Callable[[Scheduler], Awaitable[T]],
        on_image: Callable[[str], None] = lambda _: None,
        *,
        after: SwarmboxError | None = None,
        creates: bool = False,
        sandbox_id: str = "",
        room_is_coming: Callable[[], Awaitable[bool]] | None = None,
    ) -> T:
        """Repeat an attempt until it has an answer. `after` is the failure of an earlier one.

        Refusals use up no patience while `room_is_coming` says so.
        """
        await self.connect()
        patience, error = Patience(self.patience_s), after
        unknown = paid = False
        began = time.monotonic()
        while True:
            if error and not self.can_move(error):
                patience.failed(time.monotonic())
                in_line = room_is_coming if isinstance(error, Refused) else None
                if patience.exhausted and in_line and await in_line():
                    patience.reset()
                if patience.exhausted and unknown and isinstance(error, Refused):
                    # A refusal speaks only for its own try.
                    raise Unavailable(f"a try went unanswered, and then: {error}")
                if patience.exhausted:
                    raise error
                await asyncio.sleep(pause_s(error))
                while not await self._take_token(creates and isinstance(error, Refused)):
                    if not (in_line and await in_line()):
                        raise Unavailable(
                            "too many of this client's calls are failing to retry them"
                        )
                paid = True
            self.check_open()
            if creates:
                self.check_not_closing()
            if error:
                self._count_wait(began)
            try:
                answer = await attempt(self.pool.pick(sandbox_id))
            except ImageOnItsWay as waiting:
                error = None
                on_image(waiting.progress)
                await asyncio.sleep(pause_s(waiting))
            except (Refused, Unavailable) as failure:
                error, unknown = failure, unknown or isinstance(failure, Unavailable)
                self._count_wait(began)
            else:
                self.budget.succeeded(paid=paid)
                return answer

    def _count_wait(self, since: float) -> None:
        now = time.monotonic()
        self.waited_s += now - max(since, self._waited_until)
        self._waited_until = now

    def can_move(self, error: SwarmboxError) -> bool:
        """Whether a call that failed may go to another scheduler at once, and for no token.

        That happens once for each scheduler that goes down, and it takes a token to bring one up.
        """
        return isinstance(error, SchedulerDown) and self.pool.any_up()

    def spawn(self, work: Coroutine[None, None, T]) -> asyncio.Task[T]:
        """Run a task in the background, until the client is closed at the latest."""
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    def clean_up(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        """Run a task in the background. Closing the client waits for it."""
        task = asyncio.create_task(work)
        self._finishing.add(task)
        task.add_done_callback(self._finishing.discard)
        return task

    async def finish(self, work: Coroutine[None, None, None]) -> None:
        """Clean up, and wait for that even if the caller is cancelled."""
        task, cancelled = self.clean_up(work), None
        while not task.done():
            try:
                await asyncio.wait([task])
            except asyncio.CancelledError as error:
                cancelled = error
        task.result()
        if cancelled:
            raise cancelled

    async def close(self) -> None:
        """Leave the open blocks first, since after this they could kill nothing."""
        self.closing = True
        leaving = [self.clean_up(block._leave()) for block in list(self.blocks)]
        while self._starts:
            await asyncio.wait(self._starts)
        leaving += (self.clean_up(undo()) for undo in self.undo_at_close.values())
        self.undo_at_close.clear()
        while self._finishing:
            await asyncio.wait(self._finishing)
        self.closed = True
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        if "pool" in vars(self):
            await self.pool.close()
        await asyncio.gather(*leaving)  # to raise, if one failed

    async def _take_token(self, refused_create: bool) -> bool:
        """Wait for a token. A call that is still in line when its patience is over gives up."""
        try:
            async with asyncio.timeout(self.patience_s + CONNECT_TIMEOUT_S):
                await (self.budget.take_for_creates() if refused_create else self.budget.take())
        except TimeoutError:
            return False
        return True


class Block:
    """Something that is killed when its `with` block is left, or its client is closed first."""

    _transport: Transport

    async def __aenter__(self) -> Self:
        self._enter()
        return self

    async def __aexit__(self, *_: object) -> None:
        left_by_close = self._transport.closing and self in self._transport.blocks
        self._transport.blocks.discard(self)
        if not left_by_close:
            await self._transport.finish(self._leave())

    def _enter(self) -> None:
        if not self._transport.closing:
            self._transport.blocks.add(self)

    async def _leave(self) -> None:
        raise NotImplementedError


def _encodings(request: Message | bytes) -> Iterator[bytes]:
    """Encode each attempt of a call. Only a kill's first may say that it is the first."""
    if isinstance(request, pb.KillRunRequest) and request.first_attempt:
        first, request.first_attempt = request.SerializeToString(), False
        yield first
    yield from repeat(request if isinstance(request, bytes) else request.SerializeToString())
