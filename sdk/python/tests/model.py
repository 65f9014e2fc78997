"""A model of a cluster as one run sees it: keys, sandboxes and a feed, each with its retention."""

import math
from dataclasses import dataclass

from swarmbox import Expired, NotFound, SandboxLost
from swarmbox._proto import api_pb2 as pb

RETENTION_S = 900  # of a status and a key, after the sandbox's record is closed
KEY_FREE_AFTER_S = RETENTION_S + 60  # until then a create gets 410


@dataclass(eq=False)
class Sandbox:
    id: str
    request: pb.CreateRequest
    state: pb.State = pb.accepted
    reason: pb.Reason = pb.reason_unspecified
    """Set once its worker has recorded a result."""
    stored_at: int | None = None
    """Its result's place in the feed."""
    result_lost: bool = False
    was_lost: bool = False
    """The cluster has at some time said that it, or its result, was lost."""
    closed_at: float = math.inf

    @property
    def program(self) -> str:
        return self.request.command[0]

    @property
    def live(self) -> bool:
        return self.state in (pb.accepted, pb.running)

    def result(self) -> pb.Result:
        key, tag = self.request.key, self.request.tag
        return pb.Result(id=self.id, key=key, tag=tag, reason=self.reason, stdout=self.id.encode())


class Cluster:
    def __init__(self) -> None:
        self.now = 0.0
        self.sandboxes: dict[str, Sandbox] = {}
        self.keys: dict[str, Sandbox] = {}
        self.feed: list[tuple[str, Sandbox]] = []  # with the name of the page's field
        self.kept_from = 0
        """Earlier entries have passed their retention."""
        self.index_lost_until = 0

    def has_result(self, sandbox: Sandbox) -> bool:
        readable_from = max(self.kept_from, self.index_lost_until)
        return sandbox.stored_at is not None and sandbox.stored_at >= readable_from

    # What happens to sandboxes.

    def progress(self, sandbox: Sandbox) -> None:
        if sandbox.state == pb.accepted:
            sandbox.state = pb.running
        elif sandbox.state == pb.running:
            sandbox.state, sandbox.reason = pb.exited, pb.completed
        elif sandbox.reason and sandbox.stored_at is None and not self._expired(sandbox):
            sandbox.stored_at, sandbox.result_lost = len(self.feed), False  # it may be late
            self._close(sandbox, "results")

    def kill(self, sandbox: Sandbox) -> None:
        if sandbox.live:
            sandbox.state, sandbox.reason = pb.exited, pb.killed

    def lose(self, sandbox: Sandbox, *, had_finished: bool) -> None:
        if sandbox.state == pb.accepted:  # never published, and its witnesses are gone too
            sandbox.state, sandbox.was_lost, sandbox.closed_at = pb.lost, True, self.now
        elif sandbox.state == pb.running:
            sandbox.state, sandbox.was_lost = pb.lost, True
            sandbox.reason = pb.completed if had_finished else pb.reason_unspecified
            self._close(sandbox, "lost")
        elif sandbox.closed_at == math.inf:
            sandbox.result_lost = sandbox.was_lost = True
            self._close(sandbox, "result_lost")

    # The API.

    def create(
        self, request: pb.CreateRequest, *, full: bool, void: bool = False
    ) -> tuple[pb.Answer, Sandbox | None]:
        """Return the answer, and the sandbox if it is new."""
        old = self.keys.get(request.key)
        if old and self.now < old.closed_at + KEY_FREE_AFTER_S:
            if self._expired(old):
                return _error(pb.Error.expired), None
            return pb.Answer(sandbox=pb.Sandbox(id=old.id, state=old.state)), None
        if full and not void:
            return _error(pb.Error.refused, retryable=True), None
        new = Sandbox(f"s{len(self.sandboxes)}", request)
        self.sandboxes[new.id] = self.keys[request.key] = new
        if void:
            self.kill(new)
        return pb.Answer(sandbox=pb.Sandbox(id=new.id, state=pb.accepted)), new

    def status(self, sandbox_id: str) -> pb.Answer:
        sandbox = self.sandboxes[sandbox_id]
        if self._expired(sandbox):
            return _error(pb.Error.expired)
        stored, lost = sandbox.stored_at is not None, sandbox.result_lost
        return pb.Answer(
            sandbox=pb.Sandbox(state=sandbox.state, result_stored=stored, result_lost=lost)
        )

    def get_result(self, sandbox_id: str) -> pb.Result:
        sandbox = self.sandboxes[sandbox_id]
        if sandbox.stored_at is None:
            raise NotFound("it has no result")
        if self._expired(sandbox) or sandbox.stored_at < self.kept_from:
            raise Expired("it has passed its retention")
        return sandbox.result()

    def read_feed(self, request: pb.ReadFeedRequest, max_entries: int) -> pb.ReadFeedResponse:
        first = int(request.cursor or self.kept_from)
        if first < self.kept_from:
            raise Expired("the cursor has passed its retention")
        if first < self.index_lost_until:
            error = SandboxLost("the store has lost an index")
            error.cursor = str(self.index_lost_until)
            raise error
        entries = self.feed[first : first + max_entries]
        page = pb.ReadFeedResponse(cursor=str(first + len(entries)))
        page.caught_up = not entries or (request.catch_up and page.cursor == str(len(self.feed)))
        for field, sandbox in entries:
            getattr(page, field).append(sandbox.result() if field == "results" else sandbox.id)
        return page

    def _expired(self, sandbox: Sandbox) -> bool:
        return self.now >= sandbox.closed_at + RETENTION_S

    def _close(self, sandbox: Sandbox, field: str) -> None:
        sandbox.closed_at = self.now
        self.feed.append((field, sandbox))


def _error(code: pb.Error.Code, *, retryable: bool = False) -> pb.Answer:
    return pb.Answer(error=pb.Error(code=code, retryable=retryable))
