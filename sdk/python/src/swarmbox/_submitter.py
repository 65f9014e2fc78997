"""Sends a run's creates in batches, and sends them again with the same keys until answered."""

import asyncio
import copy
import time
from collections import deque
from collections.abc import Callable

from ._errors import Refused, SwarmboxError, Unavailable, from_answer
from ._proto import api_pb2 as pb
from ._request import Request, field_head
from ._scheduler import Manner
from ._transport import Transport, pause_s

MAX_BATCH_JOBS = 1000
_MAX_BATCH_BYTES = 4 << 20  # a larger job goes alone
_BULK_BYTES = 256 << 10
_MAX_BYTES_IN_FLIGHT = 32 << 20
# The window is how many creates may be unanswered at once. It follows what the cluster takes, so
# that a full or busy one is not offered the whole queue over and over.
_MIN_WINDOW, _MAX_WINDOW = 256, 8000
_BATCHES_PER_WINDOW = 4
_GROWTH = 1 / 16  # for each answer. A refusal takes one away, so about this share is refused.


class Submitter:
    def __init__(
        self,
        transport: Transport,
        accepted: Callable[[dict[str, str]], None],
        rejected: Callable[[str, SwarmboxError], None],
    ) -> None:
        """Each key goes once to `accepted`, with its sandbox's ID, or to `rejected`."""
        self.unanswered = 0
        self._transport = transport
        self._accepted = accepted
        self._rejected = rejected
        self._queue: deque[Request] = deque()
        self._window = _MAX_WINDOW / 4
        self._in_flight = 0
        self._bytes_in_flight = 0
        self._pump_is_due = False
        self._calls: set[asyncio.Task[None]] = set()
        self._stopped = False
        self._failures = 0
        self._last_error: SwarmboxError | None = None
        self._last_progress = 0.0

    def send(self, request: Request) -> None:
        if not self.unanswered:
            self._made_progress()
        self.unanswered += 1
        self._queue.append(request)
        if not self._pump_is_due:
            self._pump_is_due = True
            asyncio.get_running_loop().call_soon(self._pump)

    def raise_if_stalled(self) -> None:
        """Raise the latest error if nothing was accepted for too long. The retries go on."""
        for call in self._calls:
            if call.done():  # one that ends well removes itself
                call.result()
        stalled_s = time.monotonic() - self._last_progress
        if (
            self.unanswered
            and (error := self._last_error)
            and stalled_s > self._transport.patience_s
        ):
            self._made_progress()
            raise error

    async def stop(self) -> None:
        """Wait for the calls in flight, so that no sandbox appears after the run is killed."""
        self._stopped = True
        await asyncio.gather(*self._calls)

    def _pump(self) -> None:
        self._pump_is_due = False
        while self._queue and not (self._stopped or self._transport.closed):
            count = min(len(self._queue), int(self._window / _BATCHES_PER_WINDOW), MAX_BATCH_JOBS)
            full = self._in_flight + count > self._window
            if full or self._bytes_in_flight > _MAX_BYTES_IN_FLIGHT:
                return
            batch, encoded = self._take(count)
            self._in_flight += len(batch)
            self._bytes_in_flight += len(encoded)
            self._calls.add(self._transport.spawn(self._offer(batch, encoded)))

    def _take(self, count: int) -> tuple[dict[int, Request], bytes]:
        batch: dict[int, Request] = {}
        fields: list[bytes] = []
        size_bytes = 0
        for index in range(count):
            pieces = self._queue[0].pieces()
            length = sum(map(len, pieces))
            size_bytes += length
            if batch and size_bytes > _MAX_BATCH_BYTES:
                break
            batch[index] = self._queue.popleft()
            fields.append(field_head(pb.CreateBatchRequest.REQUESTS_FIELD_NUMBER, length))
            fields += pieces
        return batch, b"".join(fields)

    async def _offer(self, batch: dict[int, Request], encoded: bytes) -> None:
        """Make one call. Each answer is acted on as it comes, so none waits for a slower one."""
        how = Manner(bulk=len(encoded) >= _BULK_BYTES)
        try:
            scheduler = self._transport.pick()
            with scheduler.stream("CreateStream", encoded, pb.SomeAnswers, how) as stream:
                while batch and (some := await stream.read()):
                    self._take_answers(batch, some)
            if batch:
                raise Unavailable("a scheduler left some creates unanswered")
        except SwarmboxError as error:
            if error.retryable:
                self._send_again(list(batch.values()), error, hold_window=True)
            else:
                self._in_flight -= len(batch)
                self.unanswered -= len(batch)
                for request in batch.values():
                    self._rejected(request.key, copy.copy(error))
        self._bytes_in_flight -= len(encoded)
        self._calls.discard(asyncio.current_task())
        self._pump()

    def _take_answers(self, batch: dict[int, Request], some: pb.SomeAnswers) -> None:
        again: dict[tuple[int, float], tuple[pb.Error, list[Request]]] = {}
        ids: dict[str, str] = {}
        rejected: dict[str, SwarmboxError] = {}
        for index, answer in zip(some.indexes, some.answers, strict=True):
            request = batch.pop(index)
            if sandbox_id := answer.sandbox.id:
                ids[request.key] = sandbox_id
            elif (error := answer.error).retryable:
                alike = again.setdefault((error.code, error.retry_after_s), (error, []))
                alike[1].append(request)
            else:
                rejected[request.key] = from_answer(error)
        settled = len(ids) + len(rejected)
        self._in_flight -= settled
        self.unanswered -= settled
        self._window = min(self._window + settled * _GROWTH, _MAX_WINDOW)
        for error, requests in again.values():
            self._send_again(requests, from_answer(error), hold_window=not settled)
        if settled:
            self._made_progress()
            self._accepted(ids)
            for key, failure in rejected.items():
                self._rejected(key, failure)
            self._pump()

    def _send_again(
        self, requests: list[Request], error: SwarmboxError, *, hold_window: bool
    ) -> None:
        """If nothing is being accepted, no other job takes their place in the window meanwhile."""

        def resume() -> None:
            self._in_flight -= held
            self._queue.extend(requests)  # at the back, so that a large job holds up no others
            self._pump()

        held = len(requests) if hold_window else 0
        self._in_flight -= len(requests) - held
        if isinstance(error, Refused) or error.retry_after_s:
            self._window = max(self._window - len(requests), _MIN_WINDOW)
        asyncio.get_running_loop().call_later(pause_s(error, self._failures), resume)
        self._last_error = error
        self._failures += hold_window

    def _made_progress(self) -> None:
        self._last_error, self._last_progress, self._failures = None, time.monotonic(), 0
