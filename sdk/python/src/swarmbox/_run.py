"""A run: submit many jobs, and iterate over their outcomes as they finish."""

import asyncio
import contextlib
import itertools
import secrets
from collections.abc import AsyncIterator, Iterable, Iterator
from typing import Self

from ._errors import SwarmboxError
from ._lookup import Lookup
from ._progress import Progress
from ._proto import api_pb2 as pb
from ._reader import FEED_WAIT_S, Reader
from ._request import Request
from ._scheduler import Manner
from ._submitter import MAX_BATCH_JOBS, Submitter
from ._tracker import Tracker
from ._transport import Transport
from ._types import Job, Outcome

MAX_UNANSWERED_JOBS = 100_000  # submit waits above this
# Every named run waits to hear whether it has results. Only one that has waits for them.
_GLANCE_TIMEOUT_S, _OLD_PAGE_TIMEOUT_S = 1.0, 15.0
_KILLING = Manner(wait_s=1)  # it waits to hear from every worker


class AsyncRun:
    """Made by `AsyncClient.run`. Leaving its `with` block cancels it."""

    def __init__(
        self, transport: Transport, name: str | None, cursor: str, max_reruns: int
    ) -> None:
        self.name = name or f"run-{secrets.token_hex(8)}"
        self._private = not name
        self.cursor = cursor
        """Save this beside the outcomes that you have, to resume from after a crash."""
        self._transport = transport
        self._changed = asyncio.Event()
        self._submitter = Submitter(transport, self._accepted, self._rejected)
        self._tracker = Tracker(max_reruns, self._submitter.send)
        self._lookup = Lookup(transport, self._tracker)
        self._resumed = bool(cursor)
        self._life = secrets.token_bytes(8)
        self._reader = Reader(transport, self._tracker, self.name, cursor, self._changed.set)
        self._reader.caught_up = self._private
        self._looked_back = False
        self._cancelled = False

    @property
    def reruns(self) -> int:
        """How many times a job was run again because its sandbox was lost."""
        return self._tracker.reruns

    async def submit(self, jobs: Iterable[Job]) -> list[str]:
        """Start the jobs in the background, as fast as there is room, and return their keys."""
        keys: list[str] = []
        for requests in self._requests(jobs, keys):
            await self._add(requests)
        return keys

    async def flush(self) -> None:
        """Wait until every submitted job has been accepted by a worker, or rejected."""
        await self._until_unanswered(0)

    async def results(self, *, progress: bool | None = None) -> AsyncIterator[Outcome]:
        """Yield one outcome for each submitted job, as it finishes.

        If a job's result turns up after its `Lost` was yielded, that is yielded too, and supersedes
        it. A job that can never run raises its error here. After an error or a `break`, calling
        this again carries on, and nothing is missed.

        `progress` shows a bar; by default only on a terminal.
        """
        with Progress(self._tracker, self._submitter, progress) as bar:
            while await self._advance():
                for outcome in bar.hand_over():
                    yield outcome

    async def cancel(self) -> None:
        """Drop the jobs that have not started, and kill every live sandbox of the run."""
        self._cancelled = True
        self._changed.set()
        self._reader.stop()
        await self._submitter.stop()
        # Killing a run waits to hear from every worker, which would add a second to each batch.
        if self._private and not self._tracker.live and not self._submitter.unanswered:
            return
        request = pb.KillRunRequest(run=self.name, key=secrets.token_hex(16))
        await self._transport.call("KillRun", request, pb.Empty, _KILLING)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.cancel()

    def _requests(self, jobs: Iterable[Job], keys: list[str]) -> Iterator[list[Request]]:
        """Encode jobs a batch at a time, on the caller's thread, appending their keys to `keys`."""
        remaining, mint_key = iter(jobs), self._tracker.mint_key
        while batch := list(itertools.islice(remaining, MAX_BATCH_JOBS)):
            requests = [Request(job, self.name, job.key or mint_key()) for job in batch]
            if not self._private:
                for job, request in zip(batch, requests, strict=True):
                    if job.key:  # so it may be submitted again after a crash
                        request.stamp(self._life)
            keys.extend(request.key for request in requests)
            yield requests

    async def _add(self, requests: list[Request]) -> None:
        if not self._looked_back and any(request.tag for request in requests):
            self._looked_back = True
            await self._look_back()
        await self._until_unanswered(MAX_UNANSWERED_JOBS - len(requests))
        if self._cancelled:
            raise RuntimeError(f"run {self.name} was cancelled")
        for request in requests:
            self._tracker.add(request)
        await asyncio.sleep(0)  # let these leave while the next are encoded

    async def _look_back(self) -> None:
        """Read what an earlier trainer left, so that no job which has a result is started again.

        Creates must not depend on the ledger or the store, so this gives up if they are slow. A job
        still gets its result, and at worst a sandbox is wasted.
        """
        with contextlib.suppress(TimeoutError, SwarmboxError):
            # A ledger drops the counts of old runs before their results, so look in any case.
            known = self._resumed or await self._has_results()
            while not (self._reader.caught_up or self._tracker.shelf.full or self._cancelled):
                async with asyncio.timeout(_OLD_PAGE_TIMEOUT_S if known else _GLANCE_TIMEOUT_S):
                    while not self._cancelled and not self._reader.take_page():
                        await self._change()
                known = True

    async def _has_results(self) -> bool:
        async with asyncio.timeout(_GLANCE_TIMEOUT_S):
            request = pb.ListRunsRequest(run=self.name)
            reply = await self._transport.call("ListRuns", request, pb.ListRunsResponse)
        return any(run.counts.stored for run in reply.runs)

    def _accepted(self, ids: dict[str, str]) -> None:
        for key, sandbox_id in ids.items():
            self._tracker.accepted(key, sandbox_id)
        self._lookup.add(
            *ids.values(), behind_cursor=self._resumed or self._tracker.skipped_results
        )
        self._changed.set()

    def _rejected(self, key: str, error: SwarmboxError) -> None:
        self._tracker.rejected(key, error)
        self._changed.set()

    async def _until_unanswered(self, at_most: int) -> None:
        while self._submitter.unanswered > at_most and not self._cancelled:
            self._submitter.raise_if_stalled()
            await self._change()

    async def _change(self) -> None:
        self._changed.clear()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(FEED_WAIT_S):
                await self._changed.wait()

    async def _advance(self) -> bool:
        """Wait briefly for more outcomes to be ready. Return False if there will be no more."""
        if self._tracker.ready:
            return True
        if not self._tracker.shelf:  # whose results the next trainer would have to find again
            self.cursor = self._reader.cursor
        if self._cancelled or not self._tracker.open_jobs:
            return False
        if not self._tracker.live:  # or else the run's own sandboxes will make room
            self._submitter.raise_if_stalled()

        if self._tracker.expired and not self._reader.from_start:
            self._reader.rewind()
        elif self._reader.caught_up:
            self._tracker.retry_expired()
        if not self._reader.take_page():
            await self._change()
        elif self._reader.dry:
            await self._lookup.run()
        return True
