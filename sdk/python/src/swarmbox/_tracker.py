"""Turns a run's answers and feed into one outcome for each job. It does no I/O.

A job is tried under its own key, and after each loss under a new one, since a key stays bound to
its lost sandbox. Results are matched by ID and not by key, because a feed outlives its keys: it may
hold the result of an older job of the same name.
"""

import itertools
import secrets
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from ._errors import Conflict, SwarmboxError
from ._proto import api_pb2 as pb
from ._types import LossCause, Lost, Outcome, from_result

RERUN_MARK = "~rerun"


@dataclass(slots=True, eq=False)
class _Job:
    key: str
    request: pb.CreateRequest | None
    """Of its latest try. Dropped once the job has an outcome."""
    reruns: int = 0
    state: Literal["open", "lost", "done"] = "open"


class Tracker:
    def __init__(self, max_reruns: int, send: Callable[[pb.CreateRequest], None]) -> None:
        self.ready: deque[Outcome | SwarmboxError] = deque()
        self.live: dict[str, _Job] = {}
        """Accepted sandboxes, by ID, of which the feed has said nothing yet."""
        self.submitted = 0
        self.open_jobs = 0
        self.reruns = 0
        self.skipped_results = False
        """The feed gave a result that no job was waiting for, but one submitted later might."""
        self._max_reruns = max_reruns
        self._send = send
        self._minted_prefix = secrets.token_urlsafe(12)
        self._minted_numbers = itertools.count()
        self._given_keys: set[str] = set()
        self._unanswered: dict[str, _Job] = {}  # by the key of the try
        self._lost: dict[str, _Job] = {}  # by ID; a late result may yet come
        # The feed can overtake a create's answer.
        self._early_results: dict[str, dict[str, pb.Result]] = {}  # by key, then ID
        self._early_losses: dict[str, LossCause] = {}  # by ID

    def mint_key(self) -> str:
        return f"{self._minted_prefix}-{next(self._minted_numbers)}"

    def add(self, request: pb.CreateRequest) -> None:
        self.submitted += 1
        key = request.key
        if key in self._given_keys:
            self._report(key, Conflict("a job with that key was already submitted; use a new key"))
            return
        if not key.startswith(self._minted_prefix):  # so that an endless run does not grow
            self._given_keys.add(key)
        self.open_jobs += 1
        self._try(_Job(key, request), request)

    def accepted(self, key: str, sandbox_id: str) -> None:
        job = self._unanswered.pop(key, None)
        if job is None:
            return
        self.live[sandbox_id] = job
        cause = self._early_losses.pop(sandbox_id, None)
        if result := self._early_results.pop(key, {}).get(sandbox_id):
            self.result(result)
        elif cause:
            self.loss(sandbox_id, cause)

    def rejected(self, key: str, error: SwarmboxError) -> None:
        self._early_results.pop(key, None)
        job = self._unanswered.pop(key, None)
        if job is not None and job.state == "open":
            self._close(job, "done")
            self._report(job.key, error)

    def result(self, result: pb.Result) -> None:
        if result.reason == pb.killed and result.id in self.live:
            self.loss(result.id, "killed")
            return
        job = self.live.pop(result.id, None) or self._lost.pop(result.id, None)
        if job is None and result.key in self._unanswered:
            self._early_results.setdefault(result.key, {})[result.id] = result
        elif job is None:
            self.skipped_results = True
        elif job.state != "done" and result.reason != pb.killed:
            self._close(job, "done")
            self.ready.append(from_result(result, job.key))

    def loss(self, sandbox_id: str, cause: LossCause) -> None:
        job = self.live.pop(sandbox_id, None)
        if job is None:
            self._early_losses[sandbox_id] = cause
            return
        if job.request is None:
            return
        self._lost[sandbox_id] = job
        if job.reruns < self._max_reruns:
            job.reruns += 1
            self.reruns += 1
            job.request.key = f"{job.key}{RERUN_MARK}{job.reruns}"
            self._try(job, job.request)
        else:
            labels = dict(job.request.labels)
            self._close(job, "lost")
            self.ready.append(Lost(sandbox_id, job.key, labels, cause))

    def _try(self, job: _Job, request: pb.CreateRequest) -> None:
        self._unanswered[request.key] = job
        self._send(request)

    def _close(self, job: _Job, state: Literal["lost", "done"]) -> None:
        if job.state == "open":
            self.open_jobs -= 1
        job.state, job.request = state, None

    def _report(self, key: str, error: SwarmboxError) -> None:
        error.key = key
        error.add_note(f"This is about the job with the key {key!r}. The rest of the run goes on.")
        self.ready.append(error)
