"""A run: submit many jobs, and iterate over their outcomes as they finish."""

import asyncio
import itertools
import secrets
import time
from collections import Counter, deque
from collections.abc import AsyncIterator, Iterable, Iterator

from ._driver import Driver
from ._errors import Unavailable
from ._jobs import Ready
from ._kill import kill_run
from ._offers import MAX_BATCH_JOBS
from ._pause import set_run_paused
from ._progress import Progress
from ._proto import api_pb2 as pb
from ._request import Request, RequestMaker, Sealer
from ._shelf import Shelf
from ._state import Limits, RunState
from ._transport import SETTLE_CREATES_S, Block, Transport
from ._types import Job, LossCause, Outcome
from ._unscored import report

MAX_UNANSWERED_JOBS = 100_000  # submit waits above this
_VOID_AGAIN_S = 0.5


class AsyncRun(Block):
    """Made by `AsyncClient.run`. Leaving its `with` block cancels it."""

    def __init__(
        self, transport: Transport, name: str | None, cursor: str, limits: Limits, seals: bool
    ) -> None:
        self.name = name or f"run-{secrets.token_hex(8)}"
        self.cursor = cursor
        """Save this beside the outcomes that you have, to resume from after a crash."""
        self._named = bool(name)
        self._transport = transport
        if not name:
            transport.unnamed_runs[self.name] = False
        # The next trainer may have another token, so a named run seals with the cluster's secret.
        self._sealer = Sealer(secrets.token_bytes() if seals else b"")
        self._needs_secret = seals and self._named
        self._fetching_secret = asyncio.Lock()
        self._maker = RequestMaker(
            self.name,
            named=self._named,
            sealer=self._sealer,
            priority=limits.priority,
            pulls=transport.pulls,
        )
        self._state = RunState(cursor, limits, Shelf(), self._sealer)
        self._driver = Driver(transport, self._state, self.name)
        self._taken: deque[Ready] = deque()  # from the state, and not yet by the trainer
        self._cursor_after_taken = cursor
        self._reported = self.rerun_causes, self.lost_causes
        self._reporting: asyncio.Task[None] | None = None

    @property
    def reruns(self) -> int:
        """How many times a job was run again because its sandbox gave no verdict."""
        return self._state.jobs.reruns.total()

    @property
    def rerun_causes(self) -> Counter[LossCause]:
        """The reruns by their causes, which are those of `Lost`."""
        return self._state.jobs.reruns.copy()

    @property
    def lost_causes(self) -> Counter[LossCause]:
        """The jobs whose outcome is `Lost`, by their causes."""
        return self._state.jobs.given_up.copy()

    async def submit(self, jobs: Iterable[Job]) -> list[str]:
        """Start the jobs in the background, as fast as there is room, and return their keys."""
        keys: list[str] = []
        if self._needs_secret:
            await self._fetch_secret()
        for requests in self._requests(jobs, keys):
            await self._add(requests)
        return keys

    async def flush(self) -> None:
        """Wait until every submitted job has been accepted by a worker, or rejected."""
        await self._let_submit_begin()
        await self._until_unanswered(0)

    async def results(self, *, progress: bool | None = None) -> AsyncIterator[Outcome]:
        """Yield exactly one outcome for each submitted job, as it finishes.

        A job that can never run raises its error here. After an error or a `break`, calling this
        again carries on, and nothing is missed.

        `progress` shows a bar; by default only on a terminal.
        """
        await self._let_submit_begin()
        with Progress(self._state, self._taken, progress) as bar:
            while await self._advance():
                for outcome in bar.hand_over():
                    yield outcome

    async def cancel(self) -> None:
        """Drop the jobs that have not started, and kill every live sandbox of the run."""
        await self._transport.finish(self._kill())

    async def pause(self, *, partial: bool = False) -> list[int]:
        """Pause every sandbox of the run, and each that is created in it, until `resume`.

        A job that spans a pause of over 0.8 s is run again, which counts against `max_reruns`.
        With `partial`, this goes on without the cells that are out of reach, and returns those.
        """
        return await set_run_paused(self._transport, "PauseRun", self.name, partial)

    async def resume(self, *, partial: bool = False) -> list[int]:
        """Undo `pause`, whichever process called that, and wait until there is CPU for them all."""
        return await set_run_paused(self._transport, "ResumeRun", self.name, partial)

    async def _leave(self) -> None:
        await self._kill()

    async def _fetch_secret(self) -> None:
        async with self._fetching_secret:
            if self._needs_secret:
                request = pb.GetBatchRequest(with_tag_secret=True)
                reply = await self._transport.call("GetBatch", request, pb.Answers)
                self._sealer.set_secret(reply.tag_secret)
                self._needs_secret = False

    async def _let_submit_begin(self) -> None:
        """Wait for a `submit` that is fetching the secret, or the run would seem to be empty."""
        async with self._fetching_secret:
            pass

    def _requests(self, jobs: Iterable[Job], keys: list[str]) -> Iterator[list[Request]]:
        """Encode jobs a batch at a time, on the caller's thread, appending their keys to `keys`."""
        remaining = iter(jobs)
        while batch := list(map(self._maker.make, itertools.islice(remaining, MAX_BATCH_JOBS))):
            keys.extend(request.key for request in batch)
            yield batch

    async def _add(self, requests: list[Request]) -> None:
        await self._transport.connect()
        self._transport.check_not_closing()
        await self._until_unanswered(MAX_UNANSWERED_JOBS - len(requests))
        if self._state.cancelled:
            raise RuntimeError(f"run {self.name} was cancelled")
        self._state.submit(requests, time.monotonic())
        self._driver.step()
        await asyncio.sleep(0)  # let these leave while the next are encoded

    async def _until_unanswered(self, at_most: int) -> None:
        def done() -> bool:
            if self._state.offers.unanswered <= at_most or self._state.cancelled:
                return True
            self._raise_if_stuck(reading_results=False)
            return False

        await self._driver.wait(done)
        self._transport.check_not_closing()  # which cancels the run, and is no success

    async def _advance(self) -> bool:
        """Wait briefly for more outcomes to be ready. Return False if there will be no more."""
        state = self._state

        def done() -> bool:
            if state.jobs.ready or not state.jobs.open or state.cancelled:
                return True
            self._raise_if_stuck(reading_results=True)
            return False

        if self._taken:
            return True
        self.cursor = self._cursor_after_taken
        if not state.results_wanted:
            state.results_wanted = True
            self._driver.step()
        await self._driver.wait(done, Progress.REFRESH_S)
        if state.cancelled:
            self._transport.check_not_closing()  # or the results would seem to be complete
        ready, self._cursor_after_taken = state.take_ready()
        self._taken += ready
        if not self._reporting or self._reporting.done() or not state.jobs.open:
            self._report_unscored()
        self._driver.step()
        if not self._taken:
            self.cursor = self._cursor_after_taken
        return bool(self._taken or (state.jobs.open and not state.cancelled))

    def _report_unscored(self) -> None:
        jobs, (reruns, lost) = self._state.jobs, self._reported
        if jobs.reruns.total() > reruns.total() or jobs.given_up.total() > lost.total():
            self._reported = self.rerun_causes, self.lost_causes
            news = report(self._transport, self.name, jobs.reruns - reruns, jobs.given_up - lost)
            self._reporting = self._transport.clean_up(news)

    def _raise_if_stuck(self, *, reading_results: bool) -> None:
        driver = self._driver
        if driver.feed_error and (reading_results or self._state.creates_wait_for_feed):
            error, driver.feed_error = driver.feed_error, None
            raise error
        stall = self._state.stall(time.monotonic(), reading_results=reading_results)
        if stall:
            raise stall

    async def _kill(self) -> None:
        state = self._state
        if not state.cancelled:
            self._report_unscored()
            state.cancel(time.monotonic())
            self._driver.step()
        give_up_at = time.monotonic() + min(SETTLE_CREATES_S, self._transport.patience_s)
        try:
            await self._kill_once()
            # Only a sandbox under its key keeps a create that is held up from starting later.
            while state.unsettled:
                if time.monotonic() > give_up_at:
                    count = len(state.unsettled)
                    raise Unavailable(f"{count} creates of run {self.name} may still start")
                await asyncio.sleep(_VOID_AGAIN_S)
                state.send_unsettled()
                self._driver.step()
                await self._kill_once()
            self._transport.unnamed_runs.pop(self.name, None)
        finally:
            self._driver.stop()

    async def _kill_once(self) -> None:
        state = self._state
        try:
            await self._driver.wait(lambda: not state.offers.unanswered)
        finally:
            # Killing a run waits to hear from every worker, which would add a second to each batch.
            if self._transport.unnamed_runs.get(self.name, self._named) or state.may_have_sandboxes:
                await kill_run(self._transport, self.name, list(state.jobs.by_id))
