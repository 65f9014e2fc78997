"""Sends a run's creates in batches, and sends them again with the same keys until answered."""

import asyncio
import copy
import time
from collections import deque
from collections.abc import Callable

from ._errors import Refused, SwarmboxError, Unavailable, from_answer
from ._proto import api_pb2 as pb
from ._scheduler import Manner
from ._transport import Transport, field, pause_s

MAX_BATCH_JOBS = 1000
_MAX_BATCH_BYTES = 1 << 20  # a larger job goes alone
_BULK_BYTES = 256 << 10
_MAX_BYTES_IN_FLIGHT = 32 << 20
# The window is how many creates may be unanswered at once. It follows what the cluster takes, so
# that a full or busy one is not offered the whole queue over and over.
_MIN_WINDOW, _MAX_WINDOW = 32, 8000
_BATCHES_PER_WINDOW = 4


class Submitter:
    def __init__(
        self,
        transport: Transport,
        answered: Callable[[str, str | SwarmboxError], None],
        changed: Callable[[], None],
    ) -> None:
        """`answered` is given each key once, with its sandbox's ID or a final error."""
        self.unanswered = 0
        self._transport = transport
        self._answered = answered
        self._changed = changed
        self._queue: deque[pb.CreateRequest] = deque()
        self._window = _MAX_WINDOW // 4
        self._in_flight = 0
        self._bytes_in_flight = 0
        self._pump_is_due = False
        self._calls: set[asyncio.Task[None]] = set()
        self._stopped = False
        self._failures = 0
        self._last_error: SwarmboxError | None = None
        self._last_progress = 0.0

    def send(self, request: pb.CreateRequest) -> None:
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
            count = min(len(self._queue), self._window // _BATCHES_PER_WINDOW, MAX_BATCH_JOBS)
            full = self._in_flight + count > self._window
            if full or self._bytes_in_flight > _MAX_BYTES_IN_FLIGHT:
                return
            batch, encoded = self._take(count)
            self._in_flight += len(batch)
            self._bytes_in_flight += len(encoded)
            self._calls.add(self._transport.spawn(self._offer(batch, encoded)))

    def _take(self, count: int) -> tuple[dict[int, pb.CreateRequest], bytes]:
        batch: dict[int, pb.CreateRequest] = {}
        fields: list[bytes] = []
        size_bytes = 0
        for index in range(count):
            encoded = self._queue[0].SerializeToString()
            size_bytes += len(encoded)
            if batch and size_bytes > _MAX_BATCH_BYTES:
                break
            batch[index] = self._queue.popleft()
            fields += field(1, encoded)
        return batch, b"".join(fields)

    async def _offer(self, batch: dict[int, pb.CreateRequest], encoded: bytes) -> None:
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
                    self._answered(request.key, copy.copy(error))
        self._bytes_in_flight -= len(encoded)
        self._calls.discard(asyncio.current_task())
        self._changed()
        self._pump()

    def _take_answers(self, batch: dict[int, pb.CreateRequest], some: pb.SomeAnswers) -> None:
        again: dict[tuple[int, float], tuple[pb.Error, list[pb.CreateRequest]]] = {}
        settled = 0
        for index, answer in zip(some.indexes, some.answers, strict=True):
            request = batch.pop(index)
            if sandbox_id := answer.sandbox.id:
                self._answered(request.key, sandbox_id)
            elif (error := answer.error).retryable:
                alike = again.setdefault((error.code, error.retry_after_s), (error, []))
                alike[1].append(request)
                continue
            else:
                self._answered(request.key, from_answer(error))
            settled += 1
        self._in_flight -= settled
        self.unanswered -= settled
        self._window = min(self._window + (settled + 1) // 2, _MAX_WINDOW)
        for error, requests in again.values():
            self._send_again(requests, from_answer(error), hold_window=not settled)
        if settled:
            self._made_progress()
            self._changed()
            self._pump()

    def _send_again(
        self, requests: list[pb.CreateRequest], error: SwarmboxError, *, hold_window: bool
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
