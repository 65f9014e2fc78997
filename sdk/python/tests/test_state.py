"""Short stories for a run's state machine, which a cluster cannot be made to tell on demand."""

import math
from typing import Any

import pytest

from swarmbox import BadRequest, Conflict, Job, Lost, Refused, SandboxLost
from swarmbox._offers import Batch
from swarmbox._progress import to_outcome
from swarmbox._proto import api_pb2 as pb
from swarmbox._request import RequestMaker, Sealer
from swarmbox._shelf import Shelf
from swarmbox._state import Limits, RunState

EXPIRED = pb.Answer(error=pb.Error(code=pb.Error.expired))
SEALER = Sealer(b"the token")
REFUSED = pb.Answer(error=pb.Error(code=pb.Error.refused, retryable=True))


class Story:
    """Plays the part of `Driver`, on a clock of its own."""

    def __init__(self, *keys: str, max_reruns: int = 0, cursor: str = "", named: bool = False):
        self.now = 0.0
        self.state = RunState(cursor, Limits(max_reruns, 120, 900), Shelf(), SEALER)
        self.state.results_wanted, self.state.may_have_past = True, False
        self.sent: list[pb.CreateRequest] = []
        self._unanswered: dict[str, tuple[Batch, int]] = {}
        make = RequestMaker("run", named=named, sealer=SEALER).make
        self.state.submit([make(Job(["true"], key=key)) for key in keys], self.now)
        self.wait(0)

    def wait(self, seconds: float) -> None:
        self.now += seconds + 0.001
        while batch := self.state.next_batch(self.now):
            for index, request in enumerate(
                pb.CreateBatchRequest.FromString(batch.encoded).requests
            ):
                self.sent.append(request)
                self._unanswered[request.key] = batch, index

    def answer(self, key: str, answer: pb.Answer) -> None:
        if key in self._unanswered:
            batch, index = self._unanswered.pop(key)
            some = pb.SomeAnswers(indexes=[index], answers=[answer])
            self.state.on_answers(batch, some, self.now)
        self.wait(0)

    def accept(self, key: str, sandbox_id: str, state: pb.State = pb.accepted) -> None:
        self.answer(key, pb.Answer(sandbox=pb.Sandbox(id=sandbox_id, state=state)))

    def page(self, *results: pb.Result, asked_at: float | None = None, **fields: Any) -> None:
        page = pb.ReadFeedResponse(results=results, cursor="c", **fields)
        self.state.on_page(page, self.now if asked_at is None else asked_at, self.now)
        self.wait(0)

    def look_up(self, answer: pb.Answer) -> int:
        """Answer the look-ups that are due, and return how many there were."""
        ids = self.state.next_lookup(self.now)
        self.state.on_statuses(ids, pb.Answers(answers=[answer] * len(ids)), self.now)
        self.wait(0)
        return len(ids)

    @property
    def keys_sent(self) -> str:
        return " ".join(request.key for request in self.sent)

    def outcomes(self) -> str:
        outcomes = map(to_outcome, self.state.take_ready()[0])
        return ", ".join(f"{type(o).__name__} {o.id}" for o in outcomes)


def status(state: pb.State, **fields: Any) -> pb.Answer:
    return pb.Answer(sandbox=pb.Sandbox(state=state, **fields))


def completed(sandbox_id: str, key: str = "k", tag: bytes = b"") -> pb.Result:
    return pb.Result(id=sandbox_id, key=key, tag=tag, reason=pb.completed)


# Sandbox "a" is the first try of the job "k", "b" is the second, and "old" was another program.
KEYS = {"a": "k", "b": "k~rerun1", "old": "k"}


@pytest.mark.parametrize(
    ("max_reruns", "script", "outcomes", "keys_sent"),
    [
        (0, "accept a, result a", "Result a", "k"),
        (0, "result a, accept a", "Result a", "k"),
        (0, "lose a, accept a", "Lost a", "k"),
        (0, "accept a, result a, lose a", "Result a", "k"),
        (0, "accept a, lose a, result a", "Lost a", "k"),
        (0, "accept a, kill a", "Lost a", "k"),
        (0, "accept a, lose a, kill a", "Lost a", "k"),
        (0, "result old, accept a, result a", "Result a", "k"),
        (0, "accept a, result old, result a", "Result a", "k"),
        (1, "lose a, result a, accept a", "Result a", "k"),
        (1, "result a, lose a, accept a", "Result a", "k"),
        (1, "accept a, lose a, accept b, result b, result a", "Result b", "k k~rerun1"),
        (1, "accept a, lose a, result a, accept b, result b", "Result a", "k k~rerun1"),
        (1, "accept a, lose a, accept b, result a, lose b", "Result a", "k k~rerun1"),
        (1, "accept a, lose a, lose a, accept b, lose b", "Lost b", "k k~rerun1"),
        (1, "accept a, kill a, accept b, result b", "Result b", "k k~rerun1"),
        (0, "accept a, freeze a", "Lost a", "k"),
        (1, "accept a, freeze a, accept b, result b", "Result b", "k k~rerun1"),
        (1, "freeze a, accept a, accept b, result b", "Result b", "k k~rerun1"),
        (1, "accept a, lose a, freeze a, accept b, result b", "Result b", "k k~rerun1"),
        (1, "accept a, freeze a, accept b, freeze b", "Lost b", "k k~rerun1"),
    ],
)
@pytest.mark.parametrize("named", [False, True])
def test_order(named: bool, max_reruns: int, script: str, outcomes: str, keys_sent: str) -> None:
    # An unnamed run has no past, so no other program's result is under its keys.
    story = Story("k", max_reruns=max_reruns, named=named or "old" in script)
    for action, box in (step.split() for step in script.split(", ")):
        if action == "accept":
            story.accept(KEYS[box], box)
        elif action == "lose":
            story.page(lost=[box])
        else:
            result = completed(box, KEYS[box], b"" if box == "old" else story.sent[0].tag)
            result.reason = pb.killed if action == "kill" else pb.completed
            result.usage.frozen_s = 0.9 if action == "freeze" else 0.8
            story.page(result)
    assert (story.outcomes(), story.keys_sent, story.state.jobs.open) == (outcomes, keys_sent, 0)


def test_a_rerun_that_a_late_result_overtook_is_still_killed() -> None:
    story = Story("k", max_reruns=1)
    story.accept("k", "a")
    story.page(lost=["a"])
    story.accept("k~rerun1", "b")
    story.page(completed("a"))
    assert story.outcomes() == "Result a" and story.state.may_have_sandboxes


def test_two_jobs_cannot_share_a_key() -> None:
    jobs = Story("k", "k").state.jobs
    assert ([type(error) for error in jobs.ready], jobs.open) == ([Conflict], 1)
    with pytest.raises(ValueError, match="reruns"):
        Story("k", "k~rerun1")


@pytest.mark.parametrize(
    ("accepted_as", "waited_s", "answer", "causes", "reads"),
    [
        (pb.accepted, 1, status(pb.lost), [], 0),
        (pb.accepted, 16, status(pb.lost), ["lost"], 1),
        (pb.accepted, 16, status(pb.accepted), [], 2),
        (pb.accepted, 16, status(pb.running), [], 1),
        (pb.accepted, 600, status(pb.exited), [], 1),  # the store may be down
        (pb.lost, 0, status(pb.lost), ["lost"], 1),
        (pb.exited, 1, status(pb.exited), [], 1),
        (pb.exited, 61, status(pb.exited), [], 1),  # only the cluster can say that it is lost
        (pb.exited, 1, status(pb.exited, result_lost=True), ["result_lost"], 1),
    ],
)
def test_two_rounds_of_lookups(
    accepted_as: pb.State, waited_s: int, answer: pb.Answer, causes: list[str], reads: int
) -> None:
    story = Story("k", cursor="resumed")
    story.accept("k", "a", accepted_as)
    story.wait(waited_s)
    made = story.look_up(answer)
    story.wait(2)
    assert made + story.look_up(answer) == reads
    assert [lost.cause for lost in story.state.jobs.ready if isinstance(lost, Lost)] == causes


def test_an_expired_key_is_tried_again_only_if_the_feed_has_no_result() -> None:
    story = Story("stored", "killed", named=True, cursor="resumed")
    story.answer("stored", EXPIRED)
    story.answer("killed", EXPIRED)
    story.page(caught_up=True)
    assert story.state.next_read() == pb.ReadFeedRequest(cursor="", catch_up=True)
    story.page(completed("a", "stored~rerun3", story.sent[0].tag))
    story.page(completed("b", "killed", b"another program"), caught_up=True)
    assert (story.outcomes(), story.keys_sent) == ("Result a", "stored killed killed~rerun1")


def test_a_run_goes_on_when_a_cell_begins_a_new_life() -> None:
    story = Story("done", "kept", "forgotten", cursor="resumed")
    for key in "done", "kept", "forgotten":
        story.accept(key, key)
    foreign = BadRequest("cell 1 never gave out this cursor")
    assert not story.state.on_feed_error(foreign, story.now), "it may be of another cluster"
    story.page(pb.Result(id="done", reason=pb.completed))
    assert story.state.on_feed_error(foreign, story.now)
    assert story.state.next_read().cursor == ""
    assert not story.state.on_feed_error(foreign, story.now), "so it was not the cursor"

    story.page(*(pb.Result(id=key, reason=pb.completed) for key in ("done", "kept")))
    assert story.look_up(pb.Answer(error=pb.Error(code=pb.Error.not_found))) == 1
    story.page(caught_up=True)
    story.page(caught_up=True)
    assert story.outcomes() == "Result done, Result kept"
    assert story.keys_sent == "done kept forgotten forgotten~rerun1"


def test_a_sandbox_that_expires_unheard_of_is_not_waited_for() -> None:
    story = Story("k")
    story.accept("k", "a", pb.unknown)
    story.look_up(EXPIRED)
    story.page(caught_up=True)
    story.page(caught_up=True)
    assert story.keys_sent == "k k~rerun1"


def test_a_page_from_before_a_long_pause_does_not_show_that_a_job_has_no_result() -> None:
    story = Story("k")
    story.accept("k", "a")
    asked_at = story.now
    story.wait(1000)
    story.look_up(EXPIRED)
    for _ in range(3):
        story.page(asked_at=asked_at, caught_up=True)
    story.page(completed("a"))
    assert (story.outcomes(), story.keys_sent) == ("Result a", "k")


def test_a_feed_that_is_never_empty_starves_no_lookup() -> None:
    story = Story("k", named=True, cursor="resumed")
    story.accept("k", "a", pb.exited)
    assert story.look_up(status(pb.exited, result_stored=True)) == 1
    assert story.state.next_read().catch_up
    story.page(completed("another", "job"), caught_up=True)
    assert story.state.next_fetch() == "a"
    story.state.on_fetched("a", pb.Result(id="a", reason=pb.killed), story.now)
    story.wait(0)
    assert story.keys_sent == "k k~rerun1"


def test_a_lost_index_is_skipped_and_its_results_are_found_by_id() -> None:
    story, error = Story("k"), SandboxLost("the index is gone")
    story.accept("k", "a")
    error.cursor = "past it"
    assert story.state.on_feed_error(error, story.now)
    assert story.state.next_read().cursor == "past it"
    assert story.state.next_lookup(story.now) == ["a"]


def test_a_refusal_is_raised_only_once_no_sandbox_of_the_run_can_make_room() -> None:
    story = Story("live", "waiting")
    story.accept("live", "a")

    def refuse(seconds: int, answer: pb.Answer) -> list[type]:
        stalls = []
        for _ in range(seconds):
            story.answer("waiting", REFUSED)
            stalls.append(story.state.stall(story.now, reading_results=False))
            story.look_up(answer)
            story.state.offers.grant_token()
            story.wait(1)
        return [type(stall) for stall in stalls if stall]

    assert refuse(1000, status(pb.running)) == []
    assert refuse(110, status(pb.exited)) == []
    assert refuse(130, status(pb.exited)) == [Refused]


@pytest.mark.parametrize("named", [False, True])
@pytest.mark.parametrize("accepted_first", [False, True])
def test_a_result_with_a_jobs_key_and_another_id_is_not_believed(
    named: bool, accepted_first: bool
) -> None:
    story = Story("k", named=named)
    tag = story.sent[0].tag
    if accepted_first:
        story.accept("k", "a")
    story.page(completed("forged", "k", tag), completed("forged too", "k", tag[:16]))
    story.accept("k", "a")
    assert story.outcomes() == ""
    story.page(completed("a", "k", tag))
    assert story.outcomes() == "Result a"


def test_a_cancel_is_not_over_while_a_create_in_doubt_is_only_refused() -> None:
    story = Story("k")
    story.answer("k", pb.Answer(error=pb.Error(code=pb.Error.unavailable, retryable=True)))
    story.state.cancel(story.now)
    story.wait(0)
    story.answer("k", REFUSED)
    assert story.state.unsettled
    story.state.send_unsettled()
    story.wait(0)
    story.accept("k", "a")
    assert not story.state.unsettled and not story.state.offers.unanswered


def test_a_page_that_comes_after_a_cancel_runs_no_job_again() -> None:
    story = Story("k", max_reruns=1)
    story.accept("k", "a")
    story.state.cancel(story.now)
    story.page(pb.Result(id="a", key="k", reason=pb.killed))
    assert story.keys_sent == "k"


@pytest.mark.parametrize("when", ["before it is submitted", "in its second try", "its key is gone"])
@pytest.mark.parametrize("sealed", [False, True])
def test_an_earlier_trainers_result_is_believed_only_if_it_is_sealed(
    when: str, sealed: bool
) -> None:
    job = Job(["true"], key="k")
    earlier = RequestMaker("run", named=True, sealer=SEALER if sealed else Sealer(b"a guess"))
    result = completed("earlier", "k", earlier.make(job).tag)
    story = Story(named=True, max_reruns=1)
    if when == "before it is submitted":
        story.page(result)
    story.state.submit([RequestMaker("run", named=True, sealer=SEALER).make(job)], story.now)
    story.wait(0)
    if when == "in its second try":
        story.accept("k", "a")
        story.page(lost=["a"])
    story.answer("k", EXPIRED)
    story.page(result)
    assert story.outcomes() == ("Result earlier" if sealed else "")


def test_a_result_with_only_a_jobs_key_is_not_believed_once_that_has_expired() -> None:
    story = Story("k", "other")
    story.answer("k", EXPIRED)
    story.page(completed("forged"), completed("forged too", "k", story.sent[1].tag))
    story.page(completed("a", "k", story.sent[0].tag))
    assert story.outcomes() == "Result a"


@pytest.mark.parametrize(
    ("fetched", "outcome"), [(completed("a"), "Result a"), (SandboxLost("spoiled"), "Lost a")]
)
def test_a_result_that_the_feed_calls_lost_is_asked_for(
    fetched: pb.Result | SandboxLost, outcome: str
) -> None:
    story = Story("k")
    story.accept("k", "a")
    story.page(result_lost=["a"])
    assert story.look_up(status(pb.exited, result_stored=True, result_lost=True)) == 1
    story.page(caught_up=True)
    assert story.state.next_fetch() == "a"
    story.state.on_fetched("a", fetched, story.now)
    assert story.outcomes() == outcome


def test_a_list_that_may_lack_tries_is_made_again_before_keys_can_expire() -> None:
    story = Story(named=True)
    story.state.may_have_past = True
    story.state.on_live_tries({}, story.now + 100, story.now)
    story.wait(101)
    story.page(caught_up=True)
    request = RequestMaker("run", named=True).make(Job(["true"], key="k"))
    story.state.submit([request], story.now)
    story.wait(0)
    assert story.state.wants_live_tries and not story.sent
    story.state.on_live_tries({request.fingerprint: 2}, math.inf, story.now)
    story.wait(0)
    story.page(caught_up=True)
    assert story.keys_sent == "k~rerun2"


def test_a_try_that_waits_for_room_is_announced_again_before_its_announcement_expires() -> None:
    story = Story("k", max_reruns=1, named=True)
    story.state.on_run_counted(900, story.now)
    story.accept("k", "a")
    story.page(lost=["a"])
    assert story.keys_sent == "k k~rerun1", "in a young run, the first key leads to it"
    for number in range(2):
        story.sent.clear()
        story.answer("k~rerun1", REFUSED)
        story.wait(301)
        story.state.offers.grant_token()
        story.wait(0)
        [announcement] = story.sent
        assert announcement.idle and "swarmbox.try" in announcement.labels
        story.accept(announcement.key, f"void{number}")
        story.page(pb.Result(id=f"void{number}", key=announcement.key, reason=pb.killed))
        assert story.keys_sent == f"{announcement.key} k~rerun1"
    story.accept("k~rerun1", "b")
    story.page(completed("b", "k~rerun1"))
    assert story.outcomes() == "Result b"


@pytest.mark.parametrize("rejection", [pb.Error.conflict, pb.Error.bad_request])
def test_a_starved_failure_is_run_again_with_its_limits_reserved(rejection: pb.Error.Code) -> None:
    story = Story(max_reruns=1)
    make = RequestMaker("run", named=False).make
    story.state.submit([make(Job(["true"], key=key, cpu_request_millis=70)) for key in "kp"], 0)
    story.wait(0)
    for key, code in ("p", 0), ("k", 1):
        story.accept(key, key)
        usage = pb.Usage(starved=True)
        story.page(pb.Result(id=key, reason=pb.completed, exit_code=code, usage=usage))
    assert story.outcomes() == "Result p"
    for _ in range(2):  # the other size is tried once
        story.answer("k~rerun1", pb.Answer(error=pb.Error(code=rejection)))
    assert [request.cpu_request_millis for request in story.sent] == [70, 70, 0, 70]
    assert story.state.jobs.reruns == {"starved": 1}
    assert story.state.jobs.open == story.state.offers.unanswered == 0


def test_jobs_that_starve_each_other_twice_are_run_a_few_at_a_time() -> None:
    keys = [f"k{number}" for number in range(128)]
    story = Story(*keys, max_reruns=2)
    crowds: list[int] = []
    while story.state.jobs.open:
        live = [request.key for request in story.sent[sum(crowds) :]]
        assert live, "the jobs that wait are never sent"
        crowds.append(len(live))
        for key in live:
            story.accept(key, key)
        usage = pb.Usage(starved=len(live) > 8)
        for key in live:
            story.page(pb.Result(id=key, reason=pb.completed, exit_code=1, usage=usage))
    assert crowds == [128, 128, *[8] * 16]
    assert story.outcomes() == ", ".join(f"Result {key}~rerun2" for key in keys)


@pytest.mark.parametrize(("reason", "request_mib"), [(pb.evicted, 0), (pb.reason_unspecified, 64)])
def test_only_an_eviction_raises_a_lost_jobs_requests(reason: pb.Reason, request_mib: int) -> None:
    story = Story(max_reruns=1)
    job = Job(["true"], key="k", memory_request_mib=64)
    story.state.submit([RequestMaker("run", named=False).make(job)], 0)
    story.wait(0)
    story.accept("k", "a")
    story.page(lost=["a"])
    story.look_up(status(pb.lost, reason=reason))
    assert [request.memory_request_mib for request in story.sent] == [64, request_mib]


@pytest.mark.parametrize(("short_of", "mib"), [(pb.memory, [64, 64, 0]), (pb.disk, [64, 0, 0])])
def test_a_whole_disk_is_reserved_only_as_a_last_resort(
    short_of: pb.Supply, mib: list[int]
) -> None:
    story = Story(max_reruns=2)
    job = Job(["true"], key="k", image="i", memory_request_mib=64, disk_request_mib=64)
    story.state.submit([RequestMaker("run", named=False).make(job)], 0)
    for sandbox_id in "ab":
        story.wait(0)
        story.accept(story.sent[-1].key, sandbox_id)
        story.page(lost=[sandbox_id])
        story.look_up(status(pb.lost, reason=pb.evicted, eviction=pb.Eviction(short_of=short_of)))
    assert [request.disk_request_mib for request in story.sent] == mib
