"""Gives each of a run's jobs exactly one outcome, from what the cluster says. No I/O, and no clock.

A job is tried under its own key, and then under new ones, since a key stays bound to a sandbox that
gave no verdict. A result belongs to a job if it has an ID that one of the job's creates
was answered with. Where no create can give the ID any more, and for what an earlier trainer ran, it
must have the job's sealed tag. Only a worker that was offered the job can know that.
"""

from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass

from ._crowd import Crowd
from ._errors import BadRequest, Conflict, SandboxLost, SwarmboxError
from ._proto import api_pb2 as pb
from ._request import (
    AS_ASKED,
    WHOLE_CPU_AND_MEMORY,
    WHOLE_DISK_TOO,
    Request,
    Sealer,
    fingerprint,
    key_of_try,
)
from ._shelf import Shelf, Shelved
from ._types import LossCause, Lost, spoiled_by

# Beyond this, a sandbox that ended before its create was answered is found by a look-up instead.
_MAX_UNCLAIMED_ENDINGS = 200_000
_MAX_CANDIDATES = 4  # for one job, and likewise

Ready = tuple[pb.Result | Shelved, str] | Lost | SwarmboxError
"""An outcome that waits for the trainer. A result comes with its job's key."""


@dataclass(slots=True, eq=False)
class OpenJob:
    key: str
    request: Request
    """Of its latest try."""
    sandbox_id: str = ""
    """Of its latest try, once that is accepted."""
    ended: bool = False
    """That sandbox is known to have ended, so it will make no more room."""
    tries: int = 0
    """After the first."""
    losses: int = 0
    kills: int = 0
    was_starved: bool = False
    outgrew_disk: bool = False
    earlier_ids: tuple[str, ...] = ()
    """Of its earlier tries."""
    key_may_be_gone: bool = False
    """Its latest try may have had a sandbox, whose ID no create will give."""
    candidates: dict[str, pb.Result] | None = None
    """Results that name it, by an ID that it has not been given yet."""


class Jobs:
    def __init__(
        self, max_reruns: int, shelf: Shelf, sealer: Sealer, offer: Callable[[Request], None]
    ) -> None:
        self.ready: list[Ready] = []
        self.by_id: dict[str, OpenJob] = {}
        """The open jobs whose latest try was accepted."""
        self.submitted = 0
        self.open = 0
        self.reruns = Counter[LossCause]()
        self.given_up = Counter[LossCause]()
        """After a loss."""
        self.tried_again = False
        """For any reason."""
        self._max_reruns = max_reruns
        self._shelf = shelf
        self._sealer = sealer
        self._offer = offer
        self._starved = Crowd(offer)
        self._by_key: dict[str, OpenJob] = {}  # of every try
        self._by_fingerprint: dict[bytes, OpenJob | None] = {}  # None once it has its outcome
        self._used_keys: set[str] = set()  # only the trainer's, so that an endless run stays small
        self._unclaimed_endings: dict[str, tuple[LossCause, bytes]] = {}  # with the tag, by ID
        # Results of jobs not submitted yet, by fingerprint. Just IDs, if the shelf is full.
        self._early: dict[bytes, Shelved | str] = {}
        self._passed: set[OpenJob] = set()  # jobs with such an ID, or with candidates
        self._live_tries: dict[bytes, int] = {}  # an earlier trainer's later tries, by fingerprint

    @property
    def holds_cursor_back(self) -> bool:
        """Whether a result that has been read could be wanted by the next trainer."""
        return bool(self._early or self._passed)

    def add(self, request: Request) -> str | None:
        """Return the ID of a sandbox to look up, if the job's result has been passed."""
        self.submitted += 1
        key = request.key
        if not request.minted:
            if key in self._used_keys:
                self._report(key, Conflict("a job with that key was already submitted"))
                return None
            self._used_keys.add(key)
        self.open += 1
        job = self._by_key[key] = OpenJob(key, request)
        early = None
        if request.fingerprint:
            self._by_fingerprint[request.fingerprint] = job
            early = self._early.pop(request.fingerprint, None)
        if isinstance(early, str):
            job.sandbox_id, self.by_id[early] = early, job
            self._passed.add(job)
            return early
        if early:
            self._close(job, (early, key))
        else:
            self._offer(request)
            self._skip_to_live_try(job)
        return None

    def found_live_tries(self, tries: dict[bytes, int]) -> None:
        """Go on from these tries. The keys of earlier ones may be free, and would start again."""
        self._live_tries = tries
        for mark in list(tries):
            if job := self._by_fingerprint.get(mark):
                self._skip_to_live_try(job)

    def _skip_to_live_try(self, job: OpenJob) -> None:
        number = self._live_tries.pop(job.request.fingerprint, 0)
        while job.tries < number and not job.sandbox_id and not job.request.withdrawn:
            self.try_again(job)

    def key_may_be_gone(self, job: OpenJob) -> None:
        job.key_may_be_gone = True
        self._take_candidate(job)

    def of_request(self, request: Request) -> OpenJob | None:
        return None if request.withdrawn else self._by_key[request.key]

    def accepted(self, request: Request, sandbox_id: str) -> None:
        if request.withdrawn:
            return
        job = self.by_id[sandbox_id] = self._by_key[request.key]
        job.sandbox_id, job.key_may_be_gone = sandbox_id, False
        if job.candidates and self._take_candidate(job):
            return
        if sandbox_id in self._unclaimed_endings:
            self.no_result(sandbox_id, *self._unclaimed_endings.pop(sandbox_id))

    def rejected(self, job: OpenJob, error: SwarmboxError) -> None:
        if isinstance(error, SandboxLost):
            self._give_up(job, "", "snapshot_lost")
            return
        # An earlier trainer may have sent this try in another size, or no worker has its limits.
        may_fit = job.tries and isinstance(error, Conflict | BadRequest)
        if may_fit and (other := job.request.in_other_size()):
            job.request.withdrawn, job.request = True, other
            self._offer(other)
            return
        self._close(job, None)
        self._report(job.key, error)

    def result(self, result: pb.Result, *, to_disk: bool = False) -> None:
        if result.reason == pb.killed:
            self.no_result(result.id, "killed", result.tag)
            return
        if cause := spoiled_by(result):
            self.no_result(result.id, cause)
            return
        job = self.by_id.get(result.id) or self._match(result)
        if not job:
            return
        if self._belongs(job, result):
            self._close(job, ((to_disk and self._shelf.put(result)) or result, job.key))
        elif len(job.candidates or ()) < _MAX_CANDIDATES:
            job.candidates = (job.candidates or {}) | {result.id: result}
            self._passed.add(job)

    def _take_candidate(self, job: OpenJob) -> bool:
        """Close a job, if one of its candidates has turned out to be its result."""
        for result in (job.candidates or {}).values():
            if self._belongs(job, result):
                self._close(job, (result, job.key))
                return True
        return False

    def no_result(self, sandbox_id: str, cause: LossCause, tag: bytes = b"") -> None:
        """Run a sandbox's job again, or give up on it. `tag` is that of a killed sandbox."""
        job = self.by_id.get(sandbox_id)
        if not job:
            if len(self._unclaimed_endings) < _MAX_UNCLAIMED_ENDINGS:
                self._unclaimed_endings[sandbox_id] = cause, tag
            return
        if cause != "killed":
            job.losses += 1
        elif tag == job.request.tag or not job.request.fingerprint:
            # A trainer that crashes kills its run, which is no reason to give up on a job. But
            # somebody who kills what this trainer started should not have to go on for ever.
            job.kills += 1
        if max(job.losses, job.kills) > self._max_reruns:
            self._give_up(job, sandbox_id, cause)
        else:
            if cause != "killed":
                self.reruns[cause] += 1
            self.try_again(job, cause)

    def _give_up(self, job: OpenJob, sandbox_id: str, cause: LossCause) -> None:
        self.given_up[cause] += 1
        self._close(job, Lost(sandbox_id, job.key, dict(job.request.labels), cause))

    def try_again(self, job: OpenJob, cause: LossCause | None = None) -> None:
        self.tried_again = True
        self._starved.leave(job)
        self.by_id.pop(job.sandbox_id, None)
        job.request.withdrawn = True
        job.earlier_ids += (job.sandbox_id,)
        job.sandbox_id, job.ended = "", False
        job.tries += 1
        job.request = job.request.as_try(job.key, job.tries)
        if cause in ("starved", "evicted"):
            # Few workers have room for a whole disk, so that is the last resort.
            needs_disk = job.outgrew_disk or job.request.size != AS_ASKED
            job.request.size = WHOLE_DISK_TOO if needs_disk else WHOLE_CPU_AND_MEMORY
        self._by_key[job.request.key] = job
        if cause == "starved":
            self._starved.join(job, job.request, again=job.was_starved)
            job.was_starved = True
        else:
            self._offer(job.request)
        self._take_candidate(job)

    def _match(self, result: pb.Result) -> OpenJob | None:
        """Find the job of a result whose ID is not known. Keep it if that job may come later."""
        mark = fingerprint(result.tag)
        if not mark:
            job = self._by_key.get(result.key)
            return job if job and not job.request.fingerprint else None
        if not self._sealer.has_sealed(result.tag):
            return self._by_fingerprint.get(mark)  # which believes it only if it gets its ID
        if mark not in self._by_fingerprint and mark not in self._early:
            self._early[mark] = self._shelf.put(result) or result.id
        return self._by_fingerprint.get(mark)

    def _close(self, job: OpenJob, outcome: Ready | None) -> None:
        self.open -= 1
        self._passed.discard(job)
        self._starved.leave(job)
        job.request.withdrawn = True
        self.by_id.pop(job.sandbox_id, None)
        del self._by_key[job.key]
        for number in range(job.tries):
            del self._by_key[key_of_try(job.key, number + 1)]
        if job.request.fingerprint:
            self._by_fingerprint[job.request.fingerprint] = None
        if outcome:
            self.ready.append(outcome)

    def _report(self, key: str, error: SwarmboxError) -> None:
        error.key = key
        error.add_note(f"This is about the job with the key {key!r}. The rest of the run goes on.")
        self.ready.append(error)

    def _belongs(self, job: OpenJob, result: pb.Result) -> bool:
        """Whether to believe a result that has a job's ID, key or fingerprint."""
        if result.id == job.sandbox_id or result.id in job.earlier_ids:
            return True
        if result.tag == job.request.tag:
            return job.key_may_be_gone
        if not (job.request.fingerprint and self._sealer.has_sealed(result.tag)):
            return False
        # It is an earlier trainer's. Sending its key to learn its ID could start the job again.
        return job.key_may_be_gone or job.tries > 0 or not job.request.sent
