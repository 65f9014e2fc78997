"""What a client knows of the cells that are out of reach. No I/O, and no clock."""

import hashlib
import math

from ._errors import Unavailable
from ._jobs import Jobs
from ._proto import api_pb2 as pb


def home_is_missing(missing: pb.Missing, run: str, key: str) -> bool:
    """Whether another key would be better, since the cell that decides this one may be down."""
    if not 0 < len(missing.cells) < missing.of:
        return False
    digest = hashlib.sha256(f"{run or 'default'}/{key}".encode()).digest()
    if homes := missing.homes:  # keys have moved
        return 0 in homes and homes[int.from_bytes(digest[:8]) % len(homes)] == 1
    return int.from_bytes(digest[:8]) % missing.of in missing.cells


class Absence:
    """The cells that a run's feed is going on without."""

    def __init__(self, jobs: Jobs, patience_s: float) -> None:
        self.cells: list[int] = []
        self._jobs = jobs
        self._patience_s = patience_s
        self._quiet_since = math.inf
        self._unknown_ids: set[str] = set()

    def on_page(self, page: pb.ReadFeedResponse, now: float) -> bool:
        """Return whether a cell has just gone missing."""
        before, self.cells = self.cells, list(page.missing.cells)
        if not self.cells:
            self._quiet_since = math.inf
            self._unknown_ids.clear()
        elif page.results or not before:
            self._quiet_since = now
        return not set(self.cells) <= set(before)

    def on_status(self, sandbox_id: str, answer: pb.Answer) -> None:
        if self.cells and answer.error.retryable:
            self._unknown_ids.add(sandbox_id)
        else:
            self._unknown_ids.discard(sandbox_id)

    def stall(self, now: float, *, reading_results: bool) -> Unavailable | None:
        """Return an error to raise, if all that is left has waited for those cells for too long."""
        if now - self._quiet_since <= self._patience_s:
            return None
        jobs = self._jobs.by_id.items()
        if reading_results and any(not j.ended and i not in self._unknown_ids for i, j in jobs):
            return None  # there are outcomes to come
        self._quiet_since = now
        return Unavailable(f"the jobs that are left need cells {self.cells}, which do not answer")
