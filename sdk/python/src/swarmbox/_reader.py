"""Follows a run's feed for its tracker, one page ahead."""

import asyncio
import time
from collections.abc import Callable

from ._errors import Expired
from ._proto import api_pb2 as pb
from ._tracker import Tracker
from ._transport import CALL_TIMEOUT_S, Transport

FEED_WAIT_S = 1.0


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
        self._next_page: asyncio.Task[pb.ReadFeedResponse] | None = None

    def take_page(self) -> bool:
        """Give the tracker the next page, if it has arrived. If not, `arrived` is called later."""
        next_page = self._next_page or self._read_ahead()
        if not next_page.done():
            return False
        self._next_page = None
        try:
            page = next_page.result()
        except Expired:
            if not self.cursor:
                raise
            self.rewind()
            return True

        self.cursor = page.cursor
        self.dry = not (page.results or page.lost or page.result_lost)
        if not self.caught_up:  # a busy feed is never dry
            recent = [result.ended_us > self._began_us for result in page.results]
            self.caught_up = self.dry or (any(recent) and all(recent))
        self._read_ahead()
        for result in page.results:
            self._tracker.result(result)
        for sandbox_id in page.lost:
            self._tracker.loss(sandbox_id, "lost")
        for sandbox_id in page.result_lost:
            self._tracker.loss(sandbox_id, "result_lost")
        return True

    def rewind(self) -> None:
        """Read again all that is kept. The tracker ignores what it has had."""
        self.stop()
        self.cursor, self.from_start, self.caught_up, self.dry = "", True, False, False
        self._began_us = time.time() * 1e6

    def stop(self) -> None:
        next_page, self._next_page = self._next_page, None
        if next_page and not next_page.cancel():
            next_page.exception()  # or asyncio would report that nobody had looked

    def _read_ahead(self) -> asyncio.Task[pb.ReadFeedResponse]:
        wait_s = FEED_WAIT_S if self.caught_up else 0
        request = pb.ReadFeedRequest(run=self._run, cursor=self.cursor, wait_s=wait_s)
        timeout_s = wait_s + CALL_TIMEOUT_S
        call = self._transport.call("ReadFeed", request, pb.ReadFeedResponse, timeout_s)
        self._next_page = asyncio.create_task(call)
        self._next_page.add_done_callback(lambda _: self._arrived())
        return self._next_page
