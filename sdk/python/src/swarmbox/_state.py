"""A run's logic, as a state machine. It does no I/O and reads no clock.

`Driver` asks it what to do (the `next_*` methods), makes those calls, and tells it the answers.
tests/test_model.py does the same with a model of a cluster.

Outcomes normally come from the run's feed. A sandbox that the feed says nothing about is looked up
by ID. One rule keeps a finished job from running twice: the feed keeps results for longer than the
cluster keeps IDs and keys, so before acting on an old ID or key, read the feed to its end.

A job's later try can be held up, and arrive after this trainer has died and the next has listed the
run. While the run is young, the job's earlier keys lead that trainer to the same try. In an older
run they may have expired, so a later try is first announced, by a void that has its label.
Every create is dated, so it cannot start once its announcement may have expired too.

While a cell is out of reach, the feed cannot be read to its end. Only the creates that this rule
would stop are then held back. That cell may have a result for any key, whatever the key's home.
"""

import copy
import heapq
import math
from collections import deque
from collections.abc import Callable
from typing import NamedTuple

from ._budget import Patience, pause_s
from ._errors import (
    BadRequest,
    Expired,
    ImageOnItsWay,
    Refused,
    SandboxLost,
    SwarmboxError,
    Unavailable,
    from_answer,
)
from ._jobs import Jobs, OpenJob, Ready
from ._missing import Absence
from ._offers import Batch, Offers
from ._proto import api_pb2 as pb
from ._request import NO_SECRET, Request, Sealer
from ._shelf import Shelf
from ._unreadable import Unreadable

_KEY_MARGIN = 3  # a key is trusted for this many times less than the cluster keeps it
_MAX_PAGES_AHEAD = 2
_MAX_FETCHED_IN_MEMORY = 100
_MAX_IDS_PER_LOOKUP = 1000
# A sandbox that is lost before its worker publishes it may never reach the feed. It reads lost by
# this time. Once it is published, a look-up is needed only if the feed loses entries.
_LOOK_UP_AFTER_S, _LOOK_UP_AGAIN_S = 15.0, 300.0
_LOOK_UP_SOON_S = 1.0


class _Overdue(NamedTuple):
    """A try that the cluster says is over, but of which the feed has said nothing."""

    since: float
    job: OpenJob
    request: Request
    expired: bool
    """Its ID or key has expired, so only the feed can have its result."""
    feed_rewound: bool = False


class Limits(NamedTuple):
    """See `AsyncClient` and its `run`."""

    max_reruns: int
    patience_s: float
    key_retention_s: float
    priority: int = 0


def trusted_until(keys_kept_s: float, asked_at: float) -> float:
    return asked_at + keys_kept_s / _KEY_MARGIN


class RunState:
    def __init__(
        self, cursor: str, limits: Limits, shelf: Shelf, sealer: Sealer = NO_SECRET
    ) -> None:
        self.offers = Offers()
        self.jobs = Jobs(limits.max_reruns, shelf, sealer, self._offer)
        self.cancelled = False
        self.results_wanted = False
        """The trainer has asked for outcomes. Until then the feed is read only if creates wait."""
        self.creates_wait_for_feed = False
        self.may_have_past = True
        """An earlier trainer may have run some of the jobs."""
        self.tries_listed_at = -math.inf
        """When an earlier trainer's tries were listed. While infinite, creates wait for that."""
        self.young_until = math.inf
        """Until then, all the run's keys will be kept for long after a try that is sent."""
        self.key_trusted_s = limits.key_retention_s / _KEY_MARGIN
        self.unsettled: list[Request] = []
        """After a cancel, the creates that could still start, since their keys were not voided."""
        self.image_progress = ""
        """The latest news of an image that some job has waited for."""
        self.absence = Absence(self.jobs, limits.patience_s)
        self.avoids_key: Callable[[str], bool] | None = None
        """Set while some keys' home is out of reach."""
        self._cursor = cursor
        self._safe_cursor = cursor  # behind every result that no job has asked for
        self._cursor_is_trainers = True  # and not one that this cluster has just given out
        self._pages_ready = 0
        self._feed_had_results = False
        self._caught_up_at = -math.inf  # all that was in the feed at this time has been read
        self._keys_kept_until = -math.inf  # until then, no earlier trainer's key is forgotten
        self._tries_good_until = math.inf  # after that, they must be listed again
        self._lookups: list[tuple[float, list[str]]] = []  # a heap of IDs, by when they are due
        self._overdue: deque[_Overdue] = deque()
        self._fetches: deque[str] = deque()
        self._unreadable = Unreadable(self.jobs, limits.max_reruns, limits.patience_s)
        self._cancelled_at = math.inf
        self._any_doubt = False
        self._patience = Patience(limits.patience_s)
        self._create_error: SwarmboxError | None = None

    # The trainer's side.

    def submit(self, requests: list[Request], now: float) -> None:
        passed = [sandbox_id for sandbox_id in map(self.jobs.add, requests) if sandbox_id]
        self._look_up(passed, now)

    def take_ready(self) -> tuple[list[Ready], str]:
        """Return the outcomes that are ready, and the cursor to save once they have been used."""
        ready, self.jobs.ready, self._pages_ready = self.jobs.ready, [], 0
        return ready, self._safe_cursor

    def stall(self, now: float, *, reading_results: bool) -> SwarmboxError | None:
        """Return an error to raise, if nothing has been accepted for too long. Retries go on."""
        if (reading_results or self.offers.held) and (
            error := self.absence.stall(now, reading_results=reading_results)
        ):
            return error
        if not (self._patience.exhausted and self.offers.unanswered):
            return None
        if reading_results and self.jobs.by_id:
            return None  # there are outcomes to come
        self._patience.reset()
        live = [i for i, job in self.jobs.by_id.items() if not job.ended]
        if live and isinstance(self._create_error, Refused):
            self._look_up_all(now)  # they will make room, unless they have ended already
            return None
        return self._create_error

    def cancel(self, now: float) -> None:
        """Start nothing more. Kill the run once `offers.unanswered` is 0.

        A create whose outcome is unknown could start after the kill, so its key is voided. If that
        fails too, it is `unsettled`.
        """
        if not self.cancelled:
            self.cancelled, self._cancelled_at = True, now
            self.offers.keep_only_doubtful()

    def _offer(self, request: Request) -> None:
        # A read that was open at the cancel can report the kill that follows it.
        if not self.cancelled:
            self.offers.add(request)

    def send_unsettled(self) -> None:
        unsettled, self.unsettled = self.unsettled, []
        for request in unsettled:
            self.offers.add(request)

    @property
    def may_have_sandboxes(self) -> bool:
        """Whether any sandbox that this trainer started can still be live."""
        return bool(self.jobs.open) or self.jobs.tried_again or self._any_doubt

    def next_due(self, now: float) -> float:
        """When the `next_*` methods may have something new, if nothing else happens first."""
        times = self.offers.next_due, self._lookups[0][0] if self._lookups else math.inf
        return min((time for time in times if time > now), default=math.inf)

    # Creates.

    def next_batch(self, now: float) -> Batch | None:
        if now >= self._tries_good_until:
            self.tries_listed_at = self._tries_good_until = math.inf
        while upcoming := self.offers.upcoming(now):
            must_wait = self._any_key_may_be_forgotten(upcoming, now)
            self.creates_wait_for_feed = must_wait or bool(self.offers.held)
            if must_wait and self.absence.cells:
                self.offers.hold([self._any_key_may_be_forgotten([r], now) for r in upcoming])
                continue
            if must_wait:
                return None
            if self.avoids_key:
                self._change_keys(upcoming, self.avoids_key)
            if self._any_doubt:
                self._trust_feed_for_old_doubts(upcoming, now)
            is_old = now >= self.young_until and not self.cancelled
            announce = is_old and any(now >= r.announced_until for r in upcoming)
            batch = self.offers.take(len(upcoming), now, void=self.cancelled, announce=announce)
            if batch.unanswered:
                return batch
        return None

    def on_answers(self, batch: Batch, some: pb.SomeAnswers, now: float) -> None:
        new_ids: list[str] = []
        old_ids: list[str] = []
        again: dict[tuple[int, float, bool], tuple[pb.Error, list[Request]]] = {}
        final = 0
        for index, answer in zip(some.indexes, some.answers, strict=True):
            request = batch.unanswered.pop(index)
            sandbox = answer.sandbox
            sandbox_id = sandbox.id
            if sandbox_id and batch.announces:
                request.announced_until = now + self.key_trusted_s
                self.offers.moved([request])
                continue
            if sandbox_id:
                self.jobs.accepted(request, sandbox_id)
                # If it has ended, then the feed may have said so before the cursor.
                is_live = sandbox.state in (pb.accepted, pb.running)
                (new_ids if is_live else old_ids).append(sandbox_id)
            elif answer.error.retryable:
                error = answer.error
                kind = error.code, error.retry_after_s, error.HasField("image")
                again.setdefault(kind, (error, []))[1].append(request)
                continue
            else:
                self._rejected(request, from_answer(answer.error), now)
            final += 1
        self._look_up(old_ids, now)
        self._look_up(new_ids, now + _LOOK_UP_AFTER_S)
        for error, requests in again.values():
            self._send_again(batch, requests, from_answer(error), now)
        if final:
            self.offers.answered(final)
            self._patience.reset()
        self.offers.pace(len(new_ids), now)

    def on_batch_ended(
        self, batch: Batch, error: SwarmboxError | None, now: float, *, can_move: bool = False
    ) -> None:
        """`can_move` says that only the scheduler failed, and that another is up."""
        self.offers.ended(batch)
        requests = list(batch.unanswered.values())
        if not requests:
            return
        error = error or Unavailable("a scheduler left some creates unanswered")
        if error.retryable:
            self._send_again(batch, requests, error, now, can_move=can_move)
            return
        if isinstance(error, BadRequest) and len(requests) > 1:
            # Only a request that is rejected alone is at fault.
            for request in requests:
                request.batch_limit = len(requests) // 2
            self.offers.moved(requests)
            return
        self.offers.answered(len(requests))
        for request in requests:
            self._rejected(request, copy.copy(error), now)

    def _rejected(self, request: Request, error: SwarmboxError, now: float) -> None:
        job = self.jobs.of_request(request)
        if job and isinstance(error, Expired):
            self._overdue.append(_Overdue(now, job, request, expired=True))
            self.jobs.key_may_be_gone(job)
        elif job:
            self.jobs.rejected(job, error)

    def _send_again(
        self,
        batch: Batch,
        requests: list[Request],
        error: SwarmboxError,
        now: float,
        *,
        can_move: bool = False,
    ) -> None:
        batch.any_failed = True
        if not isinstance(error, Refused):
            self._any_doubt = True
            for request in requests:
                request.doubtful_since = min(request.doubtful_since, batch.sent_at)
        if can_move:
            self.offers.moved(requests)
        elif batch.sent_at >= self._cancelled_at:
            self.offers.answered(len(requests))
            self.unsettled += (r for r in requests if r.doubtful_since < math.inf)
        elif isinstance(error, ImageOnItsWay):
            self.offers.postponed(requests, now + pause_s(error))
            self.image_progress = error.progress
        else:
            self.offers.failed(requests, now + pause_s(error), refused=isinstance(error, Refused))
            self._create_error = error
            self._patience.failed(now)
        if self.cancelled:
            self.offers.keep_only_doubtful()

    def _any_key_may_be_forgotten(self, requests: list[Request], now: float) -> bool:
        """Whether one may have had a sandbox that ended so long ago that it would get another."""
        horizon = now - self.key_trusted_s
        feed_is_old = self._caught_up_at <= horizon
        past_is_unread = feed_is_old or self._caught_up_at <= self.tries_listed_at
        if not past_is_unread or self.cancelled:  # then nothing is started
            return False
        past_matters = self.may_have_past and now >= self._keys_kept_until
        return any(
            not r.withdrawn
            and ((feed_is_old and r.doubtful_since <= horizon) or (r.fingerprint and past_matters))
            for r in requests
        )

    def _change_keys(self, requests: list[Request], avoids: Callable[[str], bool]) -> None:
        """Skip to the next try, if this one cannot have started and no other trainer needs it."""
        for request in requests:
            free = not request.fingerprint and request.doubtful_since == math.inf
            if free and avoids(request.key) and (job := self.jobs.of_request(request)):
                self.jobs.try_again(job)

    def _trust_feed_for_old_doubts(self, requests: list[Request], now: float) -> None:
        for request in requests:
            job = self.jobs.of_request(request)
            if job and request.doubtful_since <= now - self.key_trusted_s:
                self.jobs.key_may_be_gone(job)

    # The feed.

    @property
    def wants_page(self) -> bool:
        if self.cancelled or not self.jobs.open:
            return False
        has_room = self.results_wanted and self._pages_ready < _MAX_PAGES_AHEAD
        return has_room or self.creates_wait_for_feed

    @property
    def wants_live_tries(self) -> bool:
        return (
            self.creates_wait_for_feed and self.may_have_past and self.tries_listed_at == math.inf
        )

    def next_read(self) -> pb.ReadFeedRequest:
        catch_up = self.creates_wait_for_feed or bool(self._overdue)
        return pb.ReadFeedRequest(cursor=self._cursor, catch_up=catch_up)

    def on_page(self, page: pb.ReadFeedResponse, asked_at: float, now: float) -> None:
        """Take a page of the read that began at `asked_at`. That read ends once it is caught up."""
        jobs = self.jobs
        ready_before, live_before = len(jobs.ready), len(jobs.by_id)
        to_disk = self._pages_ready >= _MAX_PAGES_AHEAD
        for result in page.results:
            jobs.result(result, to_disk=to_disk)
        for sandbox_id in page.lost:
            job = jobs.by_id.get(sandbox_id)
            if job and job.request.requests_less:
                self._look_up([sandbox_id], now)  # only its status says whether it was evicted
            else:
                jobs.no_result(sandbox_id, "lost")
        # Its result may have come since. A job that has no ID yet is looked up later.
        self._look_up([i for i in page.result_lost if i in jobs.by_id], now)
        awaits_store = self._unreadable.on_page(page, now)
        self._feed_had_results |= bool(page.results or page.unreadable)
        self._pages_ready += len(jobs.ready) > ready_before
        if len(jobs.by_id) < live_before:
            self._patience.reset()  # they have made room
        self._cursor, self._cursor_is_trainers = page.cursor, False
        if not jobs.holds_cursor_back:
            self._safe_cursor = page.cursor
        if self.absence.on_page(page, now):
            self._look_up_all(now)  # their workers can say which are lost
        if page.caught_up:
            self.offers.release()
        if page.caught_up and self.absence.cells:
            self._fetch_overdue()
        elif page.caught_up and not awaits_store:
            self._caught_up_at = asked_at
            self.creates_wait_for_feed = False
            self._settle_overdue(now)

    def on_feed_error(self, error: SwarmboxError, now: float) -> bool:
        """Move past entries that the feed no longer has. Return False if that is no cure."""
        if isinstance(error, Expired):
            self._cursor = error.cursor
        elif isinstance(error, BadRequest) and self._cursor and not self._cursor_is_trainers:
            self._cursor, self._safe_cursor = error.cursor, ""  # a cell has begun a new life
        elif isinstance(error, SandboxLost) and error.cursor:
            self._cursor = error.cursor
        else:
            return False
        self._look_up_all(now)
        return True

    def on_run_unknown(self) -> None:
        """The cluster counts no sandboxes of this run, so creates need not wait for the feed."""
        if not self._feed_had_results:
            self.may_have_past = self.creates_wait_for_feed = False

    def on_keys_kept(self, kept_s: float, asked_at: float) -> None:
        """While the cluster keeps all the run's keys, creates need not wait for the feed."""
        self._keys_kept_until = trusted_until(kept_s, asked_at)
        if kept_s:
            self.offers.release()

    def on_run_counted(self, kept_s: float, asked_at: float) -> None:
        # A try may be held up for one period of trust, and a list that missed it used for another.
        self.young_until = asked_at + kept_s - 2 * self.key_trusted_s

    def on_live_tries(self, tries: dict[bytes, int], good_until: float, now: float) -> None:
        """The feed is then read once more, for those that expired while they were being listed.

        A list that may lack some is good only for as long as each job's first key leads to them.
        """
        self._tries_good_until = good_until
        self.jobs.found_live_tries(tries)
        self.tries_listed_at = now

    def _fetch_overdue(self) -> None:
        """Get stored results by ID, since the feed's end is out of reach."""
        overdue = [o for o in self._overdue if not o.request.withdrawn]
        self._fetches += (o.job.sandbox_id for o in overdue if not o.expired)
        self._overdue = deque(o for o in overdue if o.expired)

    def _settle_overdue(self, now: float) -> None:
        expired: list[_Overdue] = []
        while self._overdue and self._overdue[0].since < self._caught_up_at:
            overdue = self._overdue.popleft()
            if overdue.request.withdrawn:
                continue
            if not overdue.expired:
                self._fetches.append(overdue.job.sandbox_id)
            elif overdue.feed_rewound:
                self.jobs.try_again(overdue.job)  # the cluster has no result for it anywhere
            else:
                expired.append(overdue._replace(since=now, feed_rewound=True))
        if expired:  # their results may lie behind the cursor
            self._cursor = ""
            self._overdue += expired

    # Look-ups by ID.

    def next_lookup(self, now: float) -> list[str]:
        ids: list[str] = []
        while self._lookups and self._lookups[0][0] <= now and len(ids) < _MAX_IDS_PER_LOOKUP:
            ids += filter(self.jobs.by_id.__contains__, heapq.heappop(self._lookups)[1])
        return [] if self.cancelled else ids

    def on_statuses(self, ids: list[str], answers: pb.Answers | None, now: float) -> None:
        """`answers` is None if the call failed."""
        if answers is None:
            self._look_up(ids, now + _LOOK_UP_AFTER_S)
            return
        unsure: list[str] = []
        published: list[str] = []
        for sandbox_id, answer in zip(ids, answers.answers, strict=True):
            job, sandbox = self.jobs.by_id.get(sandbox_id), answer.sandbox
            if not job:
                continue
            self.absence.on_status(sandbox_id, answer)
            if answer.error.retryable or sandbox.state == pb.accepted:
                unsure.append(sandbox_id)
                continue
            if sandbox.state != pb.running and not job.ended:
                job.ended = True
                self._patience.reset()  # it has made room
            if answer.HasField("error") or sandbox.result_stored:
                self._overdue.append(_Overdue(now, job, job.request, answer.HasField("error")))
            elif sandbox.reason == pb.evicted:
                job.outgrew_disk |= sandbox.eviction.short_of == pb.disk
                self.jobs.no_result(sandbox_id, "evicted")
            elif sandbox.state == pb.lost or sandbox.result_lost:
                self.jobs.no_result(sandbox_id, "result_lost" if sandbox.result_lost else "lost")
            else:
                published.append(sandbox_id)
        self._look_up(unsure, now + _LOOK_UP_SOON_S)
        self._look_up(published, now + _LOOK_UP_AGAIN_S)

    def next_fetch(self) -> str | None:
        """Return the ID of a stored result that lies behind the cursor."""
        while self._fetches and not self.cancelled:
            sandbox_id = self._fetches.popleft()
            if sandbox_id in self.jobs.by_id:
                return sandbox_id
        return None

    def on_fetched(self, sandbox_id: str, answer: pb.Result | SwarmboxError, now: float) -> None:
        job = self.jobs.by_id.get(sandbox_id)
        if not job:
            return
        if isinstance(answer, pb.Result):
            self.jobs.result(answer, to_disk=len(self.jobs.ready) > _MAX_FETCHED_IN_MEMORY)
        elif isinstance(answer, SandboxLost):
            self.jobs.no_result(sandbox_id, "result_lost")
        elif isinstance(answer, Expired):
            self._overdue.append(_Overdue(now, job, job.request, expired=True))
        else:
            self._look_up([sandbox_id], now + _LOOK_UP_AFTER_S)

    def _look_up(self, ids: list[str], due: float) -> None:
        for first in range(0, len(ids), _MAX_IDS_PER_LOOKUP):
            heapq.heappush(self._lookups, (due, ids[first : first + _MAX_IDS_PER_LOOKUP]))

    def _look_up_all(self, now: float) -> None:
        self._lookups = []
        self._look_up(list(self.jobs.by_id), now)
