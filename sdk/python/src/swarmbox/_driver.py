"""Makes the calls that a `RunState` asks for, in the background, and tells it the answers."""

import asyncio
import contextlib
import functools
import math
import time
from collections.abc import Callable, Coroutine

from ._errors import Expired, ObjectFailing, SwarmboxError, Unavailable
from ._missing import home_is_missing
from ._offers import Batch
from ._proto import api_pb2 as pb
from ._request import labelled_try
from ._scheduler import CREATE_GOOD_FOR_S, Manner, Scheduler
from ._state import RunState, trusted_until
from ._stragglers import SHORT_JOB_S, Stragglers
from ._transport import Transport, reading
from ._types import TRY_LABEL
from ._unreadable import GIVE_UP_AFTER_S

_BULK_BYTES = 256 << 10
_MAX_FETCHES_IN_FLIGHT = 32
_FEED_WAIT_S = 1.0
# A reader stays with one scheduler, which is cheapest for both, and moves on after this long so
# that a few do not carry all the bytes.
_STAY_S = 5.0
# Before a named run's first create, its feed has this long to be read. After that the ledgers are
# asked whether they keep all its keys, which needs no store.
_GLANCE_S = 1.0
# If the run has a past, its feed has this much longer, since it spares finished jobs their calls.
_FEED_PATIENCE_S = 8.0
_ERROR_STANDS_S = 1.0
_FAILING_OBJECT_PAUSE_S = 0.25
_MISSING_PAUSE_S = 0.25
_LIST_LAG_S = 5.0  # the most, unless a list is stale
# A list that may lack some is of no use unless it is good for this long.
_LEAST_GOOD_S = 5.0
_RELIST_S = 0.25
_LIST_LIMIT = 10_000  # the platform's
_PUBLISHED_WITHIN_S, _PUBLISH_PAUSE_S = 2 * _LIST_LAG_S, 0.1
_UNLISTED = pb.Error(
    code=pb.Error.unavailable, retryable=True, message="a try's announcement was not published"
)


class Driver:
    def __init__(self, transport: Transport, state: RunState, run: str) -> None:
        self.feed_error: SwarmboxError | None = None
        """Reading the feed has just failed for good, or for as long as the client's patience."""
        self._transport = transport
        self._state = state
        self._run = run
        self._may_glance = True
        self._opened_at = time.monotonic()
        state.tries_listed_at, state.young_until = math.inf, -math.inf
        self._tasks: dict[object, asyncio.Task[None]] = {}  # by what each does
        self._fetching = 0
        self._stragglers = Stragglers()
        self._changed = asyncio.Event()
        self._timer: asyncio.TimerHandle | None = None
        self._timer_due = math.inf
        self._bug: BaseException | None = None
        self._reading_from: Scheduler | None = None
        self._reading_until = 0.0
        self._object_failing_since = math.inf

    def step(self) -> None:
        """Start whatever the state now asks for, and wake those who wait for it to change."""
        self._changed.set()
        if self._transport.closed or self._bug:
            return
        state, now, tasks = self._state, time.monotonic(), self._tasks
        if state.offers.unanswered:
            missing = self._transport.pool.missing
            avoids = functools.partial(home_is_missing, missing, self._run)
            state.avoids_key = avoids if missing.cells else None
        while batch := state.next_batch(now):
            self._start(object(), self._offer(batch))
        if state.offers.needs_token and "token" not in tasks:
            self._start("token", self._get_token())
        if state.creates_wait_for_feed and self._may_glance:
            self._may_glance = False
            self._start("glance", self._glance())
        if state.wants_page and "feed" not in tasks:
            self._start("feed", self._read_feed())
        ids = [] if "lookup" in tasks else state.next_lookup(now)
        if ids:
            self._start("lookup", self._look_up(ids))
        while self._fetching < _MAX_FETCHES_IN_FLIGHT and (sandbox_id := state.next_fetch()):
            self._fetching += 1
            self._start(object(), self._fetch(sandbox_id))
        backlog_is_over = state.wants_page and not state.offers.unanswered
        if backlog_is_over and "hurry" not in tasks and (ids := self._stragglers.take()):
            self._start("hurry", self._hurry(ids))
        self._wake_at(state.next_due(now), now)

    async def wait(self, done: Callable[[], bool], timeout_s: float | None = None) -> bool:
        """Wait until `done` is true, which may raise. Return False if the time is up first."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(timeout_s):
                while not done():
                    if self._bug:
                        raise self._bug
                    self._transport.check_open()
                    self._changed.clear()
                    await self._changed.wait()
                return True
        return False

    def stop(self) -> None:
        for task in self._tasks.values():
            task.cancel()
        if self._timer:
            self._timer.cancel()

    def _start(self, name: object, work: Coroutine[None, None, None]) -> None:
        def ended(task: asyncio.Task[None]) -> None:
            del self._tasks[name]
            if task.cancelled():  # by `stop`, or since the client or the event loop is closing
                self._bug = self._bug or Unavailable("the client was closed")
            else:
                self._bug = self._bug or task.exception()
            self.step()

        self._tasks[name] = self._transport.spawn(work)
        self._tasks[name].add_done_callback(ended)

    def _wake_at(self, due: float, now: float) -> None:
        def wake() -> None:
            self._timer_due = math.inf
            self.step()

        if due < self._timer_due:
            if self._timer:
                self._timer.cancel()
            self._timer_due = due
            self._timer = asyncio.get_running_loop().call_later(due - now, wake)

    async def _offer(self, batch: Batch) -> None:
        """Make one call. Each answer is acted on as it comes, so none waits for a slower one."""
        transport, state = self._transport, self._state
        how = Manner(bulk=len(batch.encoded) >= _BULK_BYTES)
        scheduler = transport.pool.pick()
        date = scheduler.date(min(max(state.key_trusted_s, _LEAST_GOOD_S), CREATE_GOOD_FOR_S))
        encoded = batch.encoded + pb.CreateBatchRequest(date=date).SerializeToString()
        try:
            with (
                transport.pool.creating(scheduler) as accepted,
                scheduler.stream("CreateStream", encoded, pb.SomeAnswers, how) as stream,
            ):
                while batch.unanswered and (some := await stream.read()):
                    if any(answer.HasField("sandbox") for answer in some.answers):
                        accepted()
                    if batch.announces:
                        await self._await_listed(some)
                    state.on_answers(batch, some, time.monotonic())
                    self._stragglers.on_answers(some, time.monotonic())
                    self.step()
        except SwarmboxError as error:
            state.on_batch_ended(batch, error, time.monotonic(), can_move=transport.can_move(error))
        else:
            state.on_batch_ended(batch, None, time.monotonic())
        if not batch.any_failed:
            transport.budget.succeeded()

    async def _await_listed(self, announcements: pb.SomeAnswers) -> None:
        """Fail each that its worker does not publish, since it would be in no list."""
        unlisted = {a.sandbox.id: a for a in announcements.answers if a.HasField("sandbox")}
        give_up_at = time.monotonic() + _PUBLISHED_WITHIN_S
        while unlisted and time.monotonic() < give_up_at:
            await asyncio.sleep(_PUBLISH_PAUSE_S)
            request = pb.GetBatchRequest(ids=unlisted)
            statuses = await self._transport.call("GetBatch", request, pb.Answers)
            for sandbox_id, status in zip(request.ids, statuses.answers, strict=True):
                if status.sandbox.state == pb.exited:
                    del unlisted[sandbox_id]
        for answer in unlisted.values():
            answer.CopyFrom(pb.Answer(error=_UNLISTED))

    async def _get_token(self) -> None:
        await asyncio.sleep(max(self._state.offers.paused_until - time.monotonic(), 0))
        await self._transport.budget.take_for_creates()
        self._state.offers.grant_token()

    async def _glance(self) -> None:
        state = self._state
        await self.wait(lambda: not state.creates_wait_for_feed, _GLANCE_S)
        with contextlib.suppress(SwarmboxError):
            asked_at, reply = time.monotonic(), await self._count_run()
            if reply.keys_kept_s and not reply.runs and not reply.missing.cells:
                state.on_run_unknown()
            await self.wait(lambda: not state.creates_wait_for_feed, _FEED_PATIENCE_S)
            state.on_keys_kept(reply.keys_kept_s, asked_at)

    async def _count_run(self) -> pb.ListRunsResponse:
        asked_at, request = time.monotonic(), pb.ListRunsRequest(run=self._run, with_keys_kept=True)
        request.partial = True
        reply = await self._transport.call("ListRuns", request, pb.ListRunsResponse)
        self._state.on_run_counted(reply.keys_kept_s, asked_at)
        return reply

    async def _find_live_tries(self) -> None:
        """Wait for a whole list, unless the cluster keeps all the run's keys, or lacks a cell."""
        give_up_at = time.monotonic() + _LIST_LAG_S + self._transport.patience_s
        while (asked_at := time.monotonic()) < give_up_at:
            tries, lag_s, partial = await self._list_tries()
            counted = await self._count_run()
            now, trusted_s = time.monotonic(), self._state.key_trusted_s
            partial = partial or bool(counted.missing.cells)
            has_past = counted.runs or not counted.keys_kept_s or partial
            whole_for_s = asked_at - lag_s - self._opened_at
            if not has_past or whole_for_s >= trusted_s:
                good_until = math.inf
            elif whole_for_s >= 0:  # a try that is held up may yet arrive
                good_until = now + max(trusted_s, _LEAST_GOOD_S)
            else:
                good_until = trusted_until(counted.keys_kept_s, asked_at)
            if good_until >= now + _LEAST_GOOD_S:
                self._state.on_live_tries(tries, good_until, now)
                return
            await asyncio.sleep(_RELIST_S)
            if partial:  # the creates go on waiting, but other jobs' results must be read
                return
        raise Unavailable(f"the list of run {self._run} is stale, so a job could run twice")

    async def _list_tries(self) -> tuple[dict[bytes, int], float, bool]:
        """Return each retried job's last try, the list's lag, and whether it lacks a cell."""
        request = pb.ListRequest(run=self._run, label=TRY_LABEL, limit=_LIST_LIMIT, with_lag=True)
        tries: dict[bytes, int] = {}
        lag_s, partial, request.partial = 0.0, False, True
        while True:
            page = await self._transport.call("List", request, pb.ListResponse, reading(0))
            partial = partial or bool(page.missing.cells)
            lag_s = max(lag_s, math.inf if page.stale or partial else page.lag_s)
            for mark, number in filter(None, (labelled_try(b.labels) for b in page.sandboxes)):
                tries[mark] = max(number, tries.get(mark, 0))
            if not page.cursor:
                return tries, lag_s, partial
            request.cursor = page.cursor

    async def _read_feed(self) -> None:
        state = self._state
        try:
            if state.wants_live_tries:
                await self._find_live_tries()
            if state.offers.held:
                asked_at = time.monotonic()
                state.on_keys_kept((await self._count_run()).keys_kept_s, asked_at)
                self.step()
            await self._transport.retry(self._read_stream)
        except SwarmboxError as error:
            self.feed_error = error
            self._changed.set()
            await asyncio.sleep(_ERROR_STANDS_S)
            self.feed_error = None

    async def _read_stream(self, scheduler: Scheduler) -> None:
        """Make one call. It counts as a success if it gives any page."""
        state, asked_at = self._state, time.monotonic()
        if self._reading_from and not self._reading_from.down and asked_at < self._reading_until:
            scheduler = self._reading_from
        else:
            self._reading_until = asked_at + _STAY_S
        self._reading_from = None
        request = state.next_read()
        request.run, request.wait_s = self._run, 0 if request.catch_up else _FEED_WAIT_S
        request.with_unreadable = request.partial = True
        encoded, how = request.SerializeToString(), reading(request.wait_s)
        try:
            with scheduler.stream("ReadFeedStream", encoded, pb.ReadFeedResponse, how) as stream:
                while page := await stream.read():
                    self._reading_from, self._object_failing_since = scheduler, math.inf
                    state.on_page(page, asked_at, time.monotonic())
                    self._transport.pool.note_missing(page.missing)
                    self.step()
                    if page.missing.cells:
                        self._reading_until = 0  # another scheduler may reach them
                        if page.caught_up and request.catch_up:
                            await asyncio.sleep(_MISSING_PAUSE_S)
                    if page.unreadable and not page.results:
                        await asyncio.sleep(_FAILING_OBJECT_PAUSE_S)
                    if page.caught_up or not await self.wait(lambda: state.wants_page, _STAY_S):
                        return
        except SwarmboxError as error:
            gave_page, self._reading_from = self._reading_from, None
            if isinstance(error, Expired) and not request.cursor:
                raise Unavailable(str(error)) from None  # the oldest expired as they were read
            if isinstance(error, ObjectFailing):  # the feed cannot even name what it owes
                self._object_failing_since = min(self._object_failing_since, asked_at)
                if asked_at - self._object_failing_since < GIVE_UP_AFTER_S:
                    await asyncio.sleep(_FAILING_OBJECT_PAUSE_S)
                    return
            if not (state.on_feed_error(error, time.monotonic()) or gave_page):
                raise

    async def _look_up(self, ids: list[str]) -> None:
        answers = None
        with contextlib.suppress(SwarmboxError):
            request = pb.GetBatchRequest(ids=ids)
            answers = await self._transport.call("GetBatch", request, pb.Answers)
        self._state.on_statuses(ids, answers, time.monotonic())

    async def _hurry(self, ids: list[str]) -> None:
        """Have some results stored as soon as there are any. They still come by the feed."""

        async def wait_for(sandbox_id: str) -> None:
            request = pb.WaitRequest(id=sandbox_id, wait_s=SHORT_JOB_S)
            with contextlib.suppress(SwarmboxError):
                await self._transport.call("Wait", request, pb.Sandbox, reading(SHORT_JOB_S))

        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(SHORT_JOB_S):
                await asyncio.gather(*map(wait_for, ids))

    async def _fetch(self, sandbox_id: str) -> None:
        answer: pb.Result | SwarmboxError
        try:
            request = pb.WaitRequest(id=sandbox_id)
            answer = await self._transport.call("GetResult", request, pb.Result, reading(0))
        except SwarmboxError as error:
            answer = error
        self._fetching -= 1
        self._state.on_fetched(sandbox_id, answer, time.monotonic())
