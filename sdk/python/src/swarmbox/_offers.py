"""A run's creates that have no answer yet, and how fast to send them. No I/O, and no clock.

The window is how many may be in flight. Each answer widens it a little, and each failure narrows it
by one, so only a small share of the creates that are sent can fail. A window that has closed is
opened again by a token from the client's `Budget`.

Short jobs free their room far sooner than a full fleet asks to be tried again. So while creates are
being accepted quickly, the refused ones are tried early, at the pace of those acceptances.
"""

import heapq
import itertools
import math
from collections import deque
from dataclasses import dataclass

from ._proto import api_pb2 as pb
from ._request import VOID, Request, field_head

MAX_BATCH_JOBS = 1000
_MIN_BATCH_JOBS = 16  # and the window that one token buys
_MAX_BATCH_BYTES = 4 << 20  # a larger job goes alone
_MAX_BYTES_IN_FLIGHT = 32 << 20
_FIRST_WINDOW, _MAX_WINDOW = 2000, 8000
_BATCHES_PER_WINDOW = 4
_GROWTH_PER_ANSWER = 1 / 16
# An early try waits for half of the time since the oldest of so many acceptances. So each that
# fails puts the next further off, until it would no longer be early.
_PACE_ACCEPTANCES, _MAX_EARLY_PAUSE_S = 4, 0.05


@dataclass(slots=True)
class Batch:
    unanswered: dict[int, Request]
    """By index in `encoded`, which is a CreateBatchRequest."""
    encoded: bytes
    sent_at: float
    announces: bool = False
    """It has the announcements of these requests, which are yet to be sent themselves."""
    any_failed: bool = False


class Offers:
    def __init__(self) -> None:
        self.unanswered = 0
        self.paused_until = -math.inf
        """The cluster asked to be left alone until then."""
        self.held: list[Request] = []
        """They wait for a cell that is out of reach, and hold up no others."""
        self._queue: deque[Request] = deque()
        self._delayed: list[tuple[float, int, list[Request]]] = []  # a heap, by when they are due
        self._refused: list[tuple[float, int, list[Request]]] = []  # the same, for want of room
        self._accepted_at = deque([-math.inf], maxlen=_PACE_ACCEPTANCES)
        self._early_try_at = math.inf
        self._tie_breaks = itertools.count()
        self._window: float = _FIRST_WINDOW
        self._in_flight = 0
        self._bytes_in_flight = 0

    @property
    def next_due(self) -> float:
        return min([self._early_try_at, *(h[0][0] for h in (self._delayed, self._refused) if h)])

    @property
    def needs_token(self) -> bool:
        return bool(self._queue) and self._window < _MIN_BATCH_JOBS

    def grant_token(self) -> None:
        self._window = max(self._window, _MIN_BATCH_JOBS)

    def add(self, request: Request) -> None:
        if not self.unanswered:
            self._window = max(self._window, _FIRST_WINDOW)
        self.unanswered += 1
        self._queue.append(request)

    def upcoming(self, now: float) -> list[Request]:
        """Return the requests that the window has room for in the next batch."""
        early = self._early_try_at <= now
        if early:
            self._early_try_at = math.inf
            self.grant_token()
        for heap, until in (self._delayed, now), (self._refused, math.inf if early else now):
            while heap and heap[0][0] <= until:
                # At the back, so that a job too large for the free room holds up no others.
                self._queue += heapq.heappop(heap)[2]
        share = max(int(self._window / _BATCHES_PER_WINDOW), _MIN_BATCH_JOBS)
        count = min(len(self._queue), share, MAX_BATCH_JOBS)
        if self._in_flight + count > self._window or self._bytes_in_flight > _MAX_BYTES_IN_FLIGHT:
            return []
        return list(itertools.islice(self._queue, count))

    def take(self, count: int, now: float, *, void: bool, announce: bool) -> Batch:
        """Take up to so many of the upcoming requests. The batch may be empty.

        With `announce`, it has only the announcements of those that need one.
        """
        requests: list[Request] = []
        passed: list[Request] = []
        fields: list[bytes] = []
        size_bytes, limit = 0, math.inf
        for _ in range(count):
            if self._queue[0].withdrawn:
                self._queue.popleft()
                self.unanswered -= 1
                continue
            if announce and now < self._queue[0].announced_until:
                passed.append(self._queue.popleft())
                continue
            pieces = self._queue[0].announcement() if announce else self._queue[0].pieces()
            length = sum(map(len, pieces))
            size_bytes += length
            limit = min(limit, self._queue[0].batch_limit)
            if requests and (size_bytes > _MAX_BATCH_BYTES or len(requests) >= limit):
                break
            request = self._queue.popleft()
            if not announce:
                request.first_attempt, request.sent = False, True
            requests.append(request)
            fields.append(field_head(pb.CreateBatchRequest.REQUESTS_FIELD_NUMBER, length))
            fields += pieces
        self._queue.extendleft(reversed(passed))
        if void or announce:
            fields.append(VOID)
        batch = Batch(dict(enumerate(requests)), b"".join(fields), now, announce)
        self._in_flight += len(requests)
        self._bytes_in_flight += len(batch.encoded)
        return batch

    def hold(self, which: list[bool]) -> None:
        """Set some of the upcoming requests aside, until `release`."""
        upcoming = [(self._queue.popleft(), held) for held in which]
        self.held += (request for request, held in upcoming if held)
        self._queue.extendleft(request for request, held in reversed(upcoming) if not held)

    def release(self) -> None:
        self._queue.extendleft(reversed(self.held))
        self.held = []

    def answered(self, count: int) -> None:
        """Note that so many requests need not be sent again."""
        self._in_flight -= count
        self.unanswered -= count
        self._window = min(self._window + count * _GROWTH_PER_ANSWER, _MAX_WINDOW)

    def pace(self, accepted: int, now: float) -> None:
        """Plan an early try, after some answers of which so many were new sandboxes."""
        self._accepted_at += [now] * min(accepted, _PACE_ACCEPTANCES)
        pause_s = (now - self._accepted_at[0]) / 2
        if self._refused and pause_s < _MAX_EARLY_PAUSE_S:
            self._early_try_at = min(self._early_try_at, now + pause_s)

    def failed(self, requests: list[Request], retry_at: float, *, refused: bool) -> None:
        # Room in the window that was not in use is not saved up.
        self._window = max(min(self._window, self._in_flight) - len(requests), 0)
        self._in_flight -= len(requests)
        self.paused_until = retry_at
        heap = self._refused if refused else self._delayed
        heapq.heappush(heap, (retry_at, next(self._tie_breaks), requests))

    def postponed(self, requests: list[Request], retry_at: float) -> None:
        """Send requests again later. They wait for their images, which holds up no others."""
        self._in_flight -= len(requests)
        heapq.heappush(self._delayed, (retry_at, next(self._tie_breaks), requests))

    def moved(self, requests: list[Request]) -> None:
        """Send requests again at once, since the cluster has not refused them."""
        self._in_flight -= len(requests)
        self._queue.extendleft(requests)

    def ended(self, batch: Batch) -> None:
        self._bytes_in_flight -= len(batch.encoded)

    def keep_only_doubtful(self) -> None:
        """Drop the waiting requests that cannot have started, and let the rest go at once."""
        self.release()
        later = self._delayed + self._refused
        waiting = [*self._queue, *(r for _, _, requests in later for r in requests)]
        self._queue = deque(r for r in waiting if r.doubtful_since < math.inf)
        self._delayed, self._refused = [], []
        self.unanswered = self._in_flight + len(self._queue)
        self._window = _MAX_WINDOW
