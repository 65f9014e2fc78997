"""Finds by ID the outcomes that a run's feed will not give, so that a run never hangs on them.

There are two kinds. A resumed run may be given a job whose outcome lies behind its cursor. And a
sandbox that was lost before its worker published it reaches the feed only once a witness is back.
"""

import asyncio
import itertools
import time
from typing import NamedTuple

from ._proto import api_pb2 as pb
from ._tracker import Tracker
from ._transport import Transport

_MAX_IDS = 1000  # in one call
_MAX_FETCHES_IN_FLIGHT = 32
# The platform's promises.
_LOST_WITHIN_S = 15.0
_STORED_WITHIN_S = 60.0


class _Doubt(NamedTuple):
    due_at: float
    behind_cursor: bool


class Lookup:
    def __init__(self, transport: Transport, tracker: Tracker) -> None:
        self._transport = transport
        self._tracker = tracker
        self._doubts: dict[str, _Doubt] = {}  # by ID
        self._fetches = asyncio.Semaphore(_MAX_FETCHES_IN_FLIGHT)

    def add(self, sandbox_id: str, *, behind_cursor: bool) -> None:
        delay_s = 0 if behind_cursor else _LOST_WITHIN_S
        self._doubts[sandbox_id] = _Doubt(time.monotonic() + delay_s, behind_cursor)
        if len(self._doubts) > 2 * len(self._tracker.live) + _MAX_IDS:
            self._forget_finished()

    async def run(self) -> None:
        """Look up those that are due. It is for when the feed has nothing new."""
        self._forget_finished()
        now = time.monotonic()
        due = iter([(i, doubt) for i, doubt in self._doubts.items() if doubt.due_at <= now])
        while batch := dict(itertools.islice(due, _MAX_IDS)):
            request = pb.GetBatchRequest(ids=batch)
            reply = await self._transport.call("GetBatch", request, pb.Answers)
            await asyncio.gather(*map(self._settle, batch, batch.values(), reply.answers))

    async def _settle(self, sandbox_id: str, doubt: _Doubt, answer: pb.Answer) -> None:
        sandbox = answer.sandbox
        if answer.error.retryable or sandbox.state == pb.accepted:
            return
        if sandbox.result_stored:
            async with self._fetches:
                request = pb.WaitRequest(id=sandbox_id)
                self._tracker.result(await self._transport.call("GetResult", request, pb.Result))
        elif sandbox.state == pb.lost:
            self._tracker.loss(sandbox_id, "lost")
        elif doubt.behind_cursor and sandbox.state != pb.running:
            # Only the feed tells a lost result from one on its way, so all that is left is to wait.
            if time.monotonic() - doubt.due_at < _STORED_WITHIN_S:
                return
            self._tracker.loss(sandbox_id, "result_lost")
        self._doubts.pop(sandbox_id, None)

    def _forget_finished(self) -> None:
        self._doubts = {i: doubt for i, doubt in self._doubts.items() if i in self._tracker.live}
