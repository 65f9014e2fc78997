"""Follows a run's feed for its tracker, a little ahead."""

import asyncio
import contextlib
import time
from collections.abc import Callable

from ._errors import Expired
from ._proto import api_pb2 as pb
from ._scheduler import Manner, Scheduler
from ._tracker import Tracker
from ._transport import Transport

FEED_WAIT_S = 1.0
_PAGES_AHEAD = 2
# A reader stays with one scheduler, which is cheapest for both, and moves on after this long so
# that a few do not carry all the bytes.
_STAY_S = 5.0


def reading(wait_s: float) -> Manner:
    """A page that is on its way is worth waiting for, in case its scheduler was only busy."""
    return Manner(wait_s, grace_s=1, bulk=True)


class Reader:
    def __init__(
        self,
        transport: Transport,
        tracker: Tracker,
        run: str,
        cursor: str,
        arrived: Callable[[], None],
    ) -> None:
        self.cursor = cursor
        """After the last page that was taken."""
        self.from_start = not cursor
        self.caught_up = False
        """All that was in the feed when reading began has been taken."""
        self.dry = False
        """The last page was empty."""
        self._transport = transport
        self._tracker = tracker
        self._run = run
        self._arrived = arrived
        self._began_us = time.time() * 1e6
        self._pages: asyncio.Queue[pb.ReadFeedResponse] = asyncio.Queue(_PAGES_AHEAD)
        self._following: asyncio.Task[None] | None = None

    def take_page(self) -> bool:
        """Give the tracker the next page, if it has arrived. If not, `arrived` is called later."""
        following = self._following or self._start()
        if not self._pages.empty():
            self._take(self._pages.get_nowait())
            return True
        if following.done():
            self._following = None
            try:
                following.result()
            except Expired:
                if not self.cursor:
                    raise
                self.rewind()
            self._start()
        return False

    def rewind(self) -> None:
        """Read again all that is kept. The tracker ignores what it has had."""
        self.stop()
        self.cursor, self.from_start, self.caught_up, self.dry = "", True, False, False
        self._began_us = time.time() * 1e6

    def stop(self) -> None:
        following, self._following = self._following, None
        self._pages = asyncio.Queue(_PAGES_AHEAD)
        if following and not following.cancel():
            with contextlib.suppress(asyncio.CancelledError):
                following.exception()  # or asyncio would report that nobody had looked

    def _take(self, page: pb.ReadFeedResponse) -> None:
        self.cursor = page.cursor
        self.dry = not (page.results or page.lost or page.result_lost)
        if not self.caught_up:  # a busy feed is never dry
            recent = [result.ended_us > self._began_us for result in page.results]
            self.caught_up = self.dry or (any(recent) and all(recent))
        for result in page.results:
            self._tracker.result(result)
        for sandbox_id in page.lost:
            self._tracker.loss(sandbox_id, "lost")
        for sandbox_id in page.result_lost:
            self._tracker.loss(sandbox_id, "result_lost")

    def _start(self) -> asyncio.Task[None]:
        self._following = self._transport.spawn(self._follow())
        self._following.add_done_callback(lambda _: self._arrived())
        return self._following

    async def _follow(self) -> None:
        request = pb.ReadFeedRequest(run=self._run, cursor=self.cursor)
        scheduler: Scheduler | None = None
        leave_at = 0.0

        async def attempt() -> None:
            nonlocal scheduler, leave_at
            if not scheduler or scheduler.silent or time.monotonic() > leave_at:
                scheduler, leave_at = self._transport.pick(), time.monotonic() + _STAY_S
            chosen, scheduler = scheduler, None
            await self._read_stream(chosen, request)
            scheduler = chosen

        while True:
            await self._transport.retry(attempt)

    async def _read_stream(self, scheduler: Scheduler, request: pb.ReadFeedRequest) -> None:
        request.wait_s = max(request.wait_s, FEED_WAIT_S if self.caught_up else 0)
        encoded, how = request.SerializeToString(), reading(request.wait_s)
        with scheduler.stream("ReadFeedStream", encoded, pb.ReadFeedResponse, how) as stream:
            while page := await stream.read():
                request.cursor = page.cursor
                if not page.results:
                    request.wait_s = FEED_WAIT_S
                await self._pages.put(page)
                self._arrived()
