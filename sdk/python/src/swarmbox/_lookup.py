"""Finds by ID the outcomes that a run's feed will not give, so that a run never hangs on them.

A resumed run may be given a job whose outcome lies behind its cursor, or a sandbox that is just
expiring. And one that was lost before its worker published it reaches the feed only once a witness
is back.
"""

import asyncio
import itertools
import time

from ._errors import Expired, SandboxLost
from ._proto import api_pb2 as pb
from ._reader import reading
from ._tracker import Tracker
from ._transport import Transport

_MAX_IDS = 1000  # in one call
_MAX_FETCHES_IN_FLIGHT = 32
# The platform's promises.
_LOST_WITHIN_S = 15.0
_STORED_WITHIN_S = 60.0
# A trainer that was suspended for long enough finds that its results have left the feed.
_LOOK_AGAIN_S = 300.0


class Lookup:
    def __init__(self, transport: Transport, tracker: Tracker) -> None:
        self._transport = transport
        self._tracker = tracker
        # When each is due, and whether it may lie behind the cursor.
        self._doubts: dict[str, tuple[float, bool]] = {}  # by ID
        self._fetches = asyncio.Semaphore(_MAX_FETCHES_IN_FLIGHT)

    def add(self, *ids: str, behind_cursor: bool) -> None:
        delay_s = 0 if behind_cursor else _LOST_WITHIN_S
        self._doubts |= dict.fromkeys(ids, (time.monotonic() + delay_s, behind_cursor))
        if len(self._doubts) > 2 * len(self._tracker.live) + _MAX_IDS:
            self._forget_finished()

    async def run(self) -> None:
        """Look up those that are due. It is for when the feed has nothing new."""
        self._forget_finished()
        now = time.monotonic()
        due = iter([i for i, (due_at, _) in self._doubts.items() if due_at <= now])
        while batch := list(itertools.islice(due, _MAX_IDS)):
            request = pb.GetBatchRequest(ids=batch)
            reply = await self._transport.call("GetBatch", request, pb.Answers)
            await asyncio.gather(*map(self._settle, batch, reply.answers))

    async def _settle(self, sandbox_id: str, answer: pb.Answer) -> None:
        due_at, behind_cursor = self._doubts.get(sandbox_id, (0, False))
        sandbox = answer.sandbox
        if answer.error.retryable or sandbox.state == pb.accepted:
            return
        if answer.error.code == pb.Error.expired:
            self._tracker.expire(sandbox_id)
        elif sandbox.result_stored:
            await self._fetch(sandbox_id)
        elif sandbox.state == pb.lost or sandbox.result_lost:
            self._tracker.loss(sandbox_id, "lost" if sandbox.state == pb.lost else "result_lost")
        elif behind_cursor and sandbox.state != pb.running:
            # A store that is down for longer than it should be is the platform's fault too.
            if time.monotonic() - due_at < _STORED_WITHIN_S:
                return
            self._tracker.loss(sandbox_id, "result_lost")
        self._doubts[sandbox_id] = time.monotonic() + _LOOK_AGAIN_S, False

    async def _fetch(self, sandbox_id: str) -> None:
        async with self._fetches:
            try:
                request = pb.WaitRequest(id=sandbox_id)
                self._tracker.result(
                    await self._transport.call("GetResult", request, pb.Result, reading(0))
                )
            except Expired:
                self._tracker.expire(sandbox_id)
            except SandboxLost:
                self._tracker.loss(sandbox_id, "result_lost")

    def _forget_finished(self) -> None:
        self._doubts = {i: doubt for i, doubt in self._doubts.items() if i in self._tracker.live}
