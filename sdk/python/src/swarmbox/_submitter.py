"""Sends a run's creates in batches, and sends them again with the same keys until answered."""

import asyncio
import time
from collections import deque
from collections.abc import Callable

from ._errors import SwarmboxError, from_answer
from ._proto import api_pb2 as pb
from ._transport import Transport, back_off

MAX_BATCH_JOBS = 1000
_MIN_BATCH_JOBS = 8
_MAX_BATCH_BYTES = 4 << 20  # a larger job goes alone
_MAX_BATCHES_IN_FLIGHT = 4


class Submitter:
    def __init__(
        self, transport: Transport, answered: Callable[[str, str | SwarmboxError], None]
    ) -> None:
        """`answered` is given each key once, with its sandbox's ID or a final error."""
        self.unanswered = 0
        self._transport = transport
        self._answered = answered
        self._queue: deque[pb.CreateRequest] = deque()
        self._senders: set[asyncio.Task[None]] = set()
        self._stopped = False
        self._last_error: SwarmboxError | None = None
        self._last_progress = 0.0

    def send(self, request: pb.CreateRequest) -> None:
        if not self.unanswered:
            self._made_progress()
        self.unanswered += 1
        self._queue.append(request)
        if len(self._senders) < _MAX_BATCHES_IN_FLIGHT:
            self._senders.add(asyncio.create_task(self._send_all()))

    def raise_if_stalled(self) -> None:
        """Raise the latest error if nothing was accepted for too long. The retries go on."""
        for sender in self._senders:
            if sender.done():  # one that ends well removes itself
                sender.result()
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
        await asyncio.gather(*self._senders)

    async def _send_all(self) -> None:
        limit, failures = MAX_BATCH_JOBS // _MAX_BATCHES_IN_FLIGHT, 0
        while self._queue and not self._stopped:
            batch = self._take(limit)
            answered = await self._send_batch(batch)
            if answered == len(batch):
                limit, failures = min(2 * limit, MAX_BATCH_JOBS), 0
                continue
            # Offer a full fleet about what it takes, and not the whole queue over and over.
            limit, failures = max(answered, _MIN_BATCH_JOBS), 0 if answered else failures + 1
            await back_off(failures)
        # Not in a done callback, which would run late enough for send to count on this task.
        self._senders.discard(asyncio.current_task())

    def _take(self, limit: int) -> list[pb.CreateRequest]:
        batch: list[pb.CreateRequest] = []
        size_bytes = 0
        while self._queue and len(batch) < limit:
            size_bytes += self._queue[0].ByteSize()
            if batch and size_bytes > _MAX_BATCH_BYTES:
                break
            batch.append(self._queue.popleft())
        return batch

    async def _send_batch(self, batch: list[pb.CreateRequest]) -> int:
        answers: list[str | SwarmboxError]
        try:
            request = pb.CreateBatchRequest(requests=batch)
            reply = await self._transport.call_once("CreateBatch", request, pb.Answers)
            answers = [a.sandbox.id or from_answer(a.error) for a in reply.answers]
        except SwarmboxError as error:
            answers = [type(error)(*error.args) for _ in batch]

        answered = 0
        for create, answer in zip(batch, answers, strict=True):
            if isinstance(answer, SwarmboxError) and answer.retryable:
                self._last_error = answer
                self._queue.append(create)  # at the back, so that a large job holds up no others
            else:
                answered += 1
                self.unanswered -= 1
                self._answered(create.key, answer)
        if answered:
            self._made_progress()
        return answered

    def _made_progress(self) -> None:
        self._last_error, self._last_progress = None, time.monotonic()
