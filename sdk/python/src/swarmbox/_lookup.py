"""Finds by ID the outcomes that lie behind a run's cursor."""

import asyncio
import itertools
import time

from ._proto import api_pb2 as pb
from ._tracker import Tracker
from ._transport import Transport

_MAX_IDS = 1000  # in one round
_MAX_FETCHES_IN_FLIGHT = 32
_STORED_WITHIN_S = 60.0  # the platform's promise


class Lookup:
    """A resumed run may be given a job that ended long ago, of which the feed will say no more."""

    def __init__(self, transport: Transport, tracker: Tracker) -> None:
        self._transport = transport
        self._tracker = tracker
        self._since: dict[str, float] = {}  # by ID
        self._fetches = asyncio.Semaphore(_MAX_FETCHES_IN_FLIGHT)

    def add(self, sandbox_id: str) -> None:
        self._since[sandbox_id] = time.monotonic()

    async def run(self) -> None:
        """Look up those that are still waited for. It is for when the feed has nothing new."""
        self._since = {i: since for i, since in self._since.items() if i in self._tracker.live}
        ids = iter(list(self._since))
        while batch := list(itertools.islice(ids, _MAX_IDS)):
            reply = await self._transport.call(
                "GetBatch", pb.GetBatchRequest(ids=batch), pb.Answers
            )
            await asyncio.gather(*map(self._settle, batch, reply.answers))

    async def _settle(self, sandbox_id: str, answer: pb.Answer) -> None:
        sandbox = answer.sandbox
        if answer.error.retryable:
            return
        if sandbox.result_stored:
            async with self._fetches:
                request = pb.WaitRequest(id=sandbox_id)
                self._tracker.result(await self._transport.call("GetResult", request, pb.Result))
        elif sandbox.state == pb.lost:
            self._tracker.loss(sandbox_id, "lost")
        elif sandbox.state not in (pb.accepted, pb.running):
            # Only the feed tells a lost result from one on its way, so all that is left is to wait.
            if time.monotonic() - self._since[sandbox_id] < _STORED_WITHIN_S:
                return
            self._tracker.loss(sandbox_id, "result_lost")
        del self._since[sandbox_id]
