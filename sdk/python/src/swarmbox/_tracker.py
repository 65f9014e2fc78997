"""Turns a run's answers and feed into one outcome for each job. It makes no calls.

A job is tried under its own key, and then under new ones, since a key stays bound to a sandbox that
was lost or killed. A result is its job's if it has the ID of a try, or the job's fingerprint.
"""

import itertools
import secrets
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from typing import Literal

from ._errors import Conflict, Expired, SwarmboxError
from ._proto import api_pb2 as pb
from ._request import Request, fingerprint, key_of_try
from ._shelf import Shelf, Shelved
from ._types import LossCause, Lost, Outcome, from_result


@dataclass(slots=True, eq=False)
class _Job:
    key: str
    request: Request | None
    """Of its latest try. Dropped once the job has an outcome."""
    tries: int = 0
    """After the first."""
    losses: int = 0
    kills: int = 0
    state: Literal["open", "lost", "done"] = "open"


class Tracker:
    def __init__(self, max_reruns: int, send: Callable[[Request], None]) -> None:
        self.ready: deque[Outcome | Shelved | SwarmboxError] = deque()
        self.live: dict[str, _Job] = {}
        """Accepted sandboxes, by ID, of which the feed has said nothing yet."""
        self.expired: list[_Job] = []
        """Their sandboxes ended long ago, so only the feed can still have their results."""
        self.shelf = Shelf()
        self.submitted = 0
        self.open_jobs = 0
        self.reruns = 0
        self.skipped_results = False
        """The feed gave a result that was not kept, but that a job submitted later might want."""
        self._max_reruns = max_reruns
        self._send = send
        self._minted_prefix = secrets.token_urlsafe(12)
        self._minted_numbers = itertools.count()
        self._given_keys: set[str] = set()
        self._by_fingerprint: dict[bytes, _Job] = {}
        self._unanswered: dict[str, _Job] = {}  # by the key of the try
        self._lost: dict[str, _Job] = {}  # by ID; a late result may yet come
        # The feed can overtake a create's answer.
        self._early_results: dict[str, dict[str, pb.Result]] = {}  # by key, then ID
        self._early_losses: dict[str, LossCause] = {}  # by ID
        self._early_kills: dict[str, bytes] = {}  # tags, by ID

    def mint_key(self) -> str:
        return f"{self._minted_prefix}-{next(self._minted_numbers)}"

    def add(self, request: Request) -> None:
        self.submitted += 1
        key = request.key
        if key in self._given_keys:
            self._report(key, Conflict("a job with that key was already submitted; use a new key"))
            return
        if not key.startswith(self._minted_prefix):  # so that an endless run does not grow
            self._given_keys.add(key)
        self.open_jobs += 1
        job = _Job(key, request)
        if request.tag:
            mark = fingerprint(request.tag)
            self._by_fingerprint[mark] = job
            if shelved := self.shelf.take(mark, key):
                self._close(job, "done")
                self.ready.append(shelved)
                return
        self._try(job, request)

    def accepted(self, key: str, sandbox_id: str) -> None:
        job = self._unanswered.pop(key, None)
        early = self._early_results.pop(key, None)
        if job is None:
            return
        self.live[sandbox_id] = job
        if early and (result := early.get(sandbox_id)):
            self.result(result)
        elif sandbox_id in self._early_kills:
            self._killed(sandbox_id, self._early_kills.pop(sandbox_id))
        elif sandbox_id in self._early_losses:
            self.loss(sandbox_id, self._early_losses.pop(sandbox_id))

    def rejected(self, key: str, error: SwarmboxError) -> None:
        self._early_results.pop(key, None)
        job = self._unanswered.pop(key, None)
        if job is None or job.state != "open":
            return
        if isinstance(error, Expired):
            self.expired.append(job)
        else:
            self._close(job, "done")
            self._report(job.key, error)

    def result(self, result: pb.Result) -> None:
        sandbox_id = result.id
        if result.reason == pb.killed:
            self._killed(sandbox_id, result.tag)
            return
        job = self.live.pop(sandbox_id, None) or self._lost.pop(sandbox_id, None)
        if job is None and (job := self._by_fingerprint.get(fingerprint(result.tag))):
            self._unanswered.pop(result.key, None)
        if job is None:
            self._keep(result)
        elif job.state != "done":
            self._close(job, "done")
            self.ready.append(from_result(result, job.key))

    def loss(self, sandbox_id: str, cause: LossCause) -> None:
        job = self.live.pop(sandbox_id, None)
        if job is None:
            self._early_losses[sandbox_id] = cause
            return
        self._lost[sandbox_id] = job
        job.losses += 1
        if job.losses > self._max_reruns:
            self._give_up(job, sandbox_id, cause)
        elif job.request:
            self.reruns += 1
            self._try_again(job)

    def expire(self, sandbox_id: str) -> None:
        if job := self.live.pop(sandbox_id, None):
            self.expired.append(job)

    def retry_expired(self) -> None:
        """Call this when all of the feed has been read, so that they have no results."""
        while self.expired:
            self._try_again(self.expired.pop())

    def _killed(self, sandbox_id: str, tag: bytes) -> None:
        job = self.live.pop(sandbox_id, None)
        if job is None:
            self._early_kills[sandbox_id] = tag
            return
        # A trainer that crashes kills its run, which is no reason to give up on a job. But somebody
        # who kills what this one started should not have to go on for ever.
        if job.request and tag == job.request.tag:
            job.kills += 1
        if job.kills > self._max_reruns:
            self._give_up(job, sandbox_id, "killed")
        else:
            self._try_again(job)

    def _keep(self, result: pb.Result) -> None:
        if result.key in self._unanswered:
            self._early_results.setdefault(result.key, {})[result.id] = result
        elif result.tag and not self.shelf.full:
            self.shelf.put(fingerprint(result.tag), result)
        else:
            self.skipped_results = True

    def _try(self, job: _Job, request: Request) -> None:
        self._unanswered[request.key] = job
        self._send(request)

    def _try_again(self, job: _Job) -> None:
        if job.request:
            job.tries += 1
            job.request.key = key_of_try(job.key, job.tries)
            self._try(job, job.request)

    def _give_up(self, job: _Job, sandbox_id: str, cause: LossCause) -> None:
        if job.request:
            self.ready.append(Lost(sandbox_id, job.key, dict(job.request.labels), cause))
            self._close(job, "lost")

    def _close(self, job: _Job, state: Literal["lost", "done"]) -> None:
        if job.state == "open":
            self.open_jobs -= 1
        job.state, job.request = state, None

    def _report(self, key: str, error: SwarmboxError) -> None:
        error.key = key
        error.add_note(f"This is about the job with the key {key!r}. The rest of the run goes on.")
        self.ready.append(error)
