"""The results that a run's cursor owes because the store is failing them. No I/O, and no clock.

They are not lost, and every read of the feed tries them again. But a bad sector may never heal, so
in the end their jobs are run again. Whichever result comes first is the job's outcome.
"""

from ._errors import ObjectFailing
from ._jobs import Jobs
from ._proto import api_pb2 as pb

_RERUN_AFTER_S = 120.0
GIVE_UP_AFTER_S = 1800.0


class Unreadable:
    def __init__(self, jobs: Jobs, max_reruns: int, patience_s: float) -> None:
        self._jobs = jobs
        self._max_reruns = max_reruns
        self._rerun_after_s = max(patience_s, _RERUN_AFTER_S)
        self._since: dict[str, float] = {}

    def on_page(self, page: pb.ReadFeedResponse, now: float) -> bool:
        """Return whether any of the page's unreadable results is still worth waiting for."""
        if page.caught_up:  # it lists them all
            self._since = {i: self._since.get(i, now) for i in page.unreadable}
        awaited = False
        for sandbox_id in page.unreadable:
            waited_s = now - self._since.setdefault(sandbox_id, now)
            job = self._jobs.by_id.get(sandbox_id)
            if waited_s < self._rerun_after_s:
                awaited = True
            elif job and job.losses < self._max_reruns:
                self._jobs.no_result(sandbox_id, "result_lost")
            elif job and waited_s >= GIVE_UP_AFTER_S:
                message = f"the store keeps failing to give the result of {sandbox_id}"
                self._jobs.rejected(job, ObjectFailing(message))
        return awaited
