"""A run's state machine against a model of a cluster, through any order of events.

The rules that it must keep:

1. Each job gives exactly one outcome, and a result is that of the job's own program.
2. A job is `Lost` only if the cluster lost or killed it, more than `max_reruns` times.
3. A job runs again only if all its sandboxes so far were lost or killed, or their results are gone.
4. After a cancel, no sandbox is live.
5. Once the faults end, the run does.

For a longer search: MODEL_EXAMPLES=20000 pytest tests/test_model.py --timeout 0
"""

import os
import random
import sys
from collections import deque
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any

from hypothesis import HealthCheck, given, note, settings
from hypothesis import strategies as st
from hypothesis.stateful import RuleBasedStateMachine, initialize, rule

from swarmbox import Job, Lost, SwarmboxError, Unavailable
from swarmbox._jobs import Ready
from swarmbox._offers import Batch
from swarmbox._progress import to_outcome
from swarmbox._proto import api_pb2 as pb
from swarmbox._request import RequestMaker
from swarmbox._shelf import Shelf, Shelved
from swarmbox._state import Limits, RunState

from .model import KEY_FREE_AFTER_S, RETENTION_S, Cluster, Sandbox

MAX_JOBS = 4  # that are open at once
BOTH = False, True
ANY = range(8)  # picks one of a list
PAUSES_S = 0.1, 16, 400, RETENTION_S + 1, KEY_FREE_AFTER_S + 1
EVENTS: list[tuple[Any, dict[str, Sequence[object]]]] = []


def event(**choices: Sequence[object]) -> Callable[[Any], Any]:
    """Make a method a rule of Hypothesis, and one that `test_long_stories` chooses from."""

    def register(method: Any) -> Any:
        EVENTS.append((method, choices))
        drawn: Any = {name: st.sampled_from(values) for name, values in choices.items()}
        return rule(**drawn)(method)  # type: ignore[no-untyped-call]

    return register


class SmallShelf(Shelf):
    def __init__(self, room: int) -> None:
        self._room = room
        self._kept: list[bytes] = []

    def put(self, result: pb.Result) -> Shelved | None:
        if len(self._kept) == self._room:
            return None
        self._kept.append(result.SerializeToString())
        return Shelved(self, len(self._kept) - 1, 0)

    def read(self, offset: int, length: int) -> bytes:
        return self._kept[offset]


@dataclass(eq=False)
class Call:
    """The cluster serves it at one moment, and the trainer hears at a later one."""

    kind: str
    serve: Callable[[], Any]
    hear: Callable[[Any], None]
    reply: Any = None


class Training(RuleBasedStateMachine):
    cursor_after_taken: str

    @initialize(named=st.booleans(), max_reruns=st.integers(0, 2), shelf_room=st.integers(0, 4))
    def begin(self, named: bool, max_reruns: int, shelf_room: int) -> None:
        self.named, self.max_reruns, self.shelf_room = named, max_reruns, shelf_room
        self.cluster = Cluster()
        self.full, self.page_entries = False, 2
        self.jobs: list[Job] = []
        self.saved: set[str] = set()  # programs, beside the cursor
        self.saved_cursor = ""
        self.calls: list[Call] = []
        self.abandoned: list[Call] = []  # by the trainer, though the cluster may yet serve them
        if named:
            self._run_another_program_long_ago()
        self._open()
        self.submit(1, keyed=True)

    # The trainer.

    @event(count=range(0, MAX_JOBS + 1), keyed=BOTH)
    def submit(self, count: int, keyed: bool) -> None:
        """Submit some of the jobs that are lacking, and new ones if there are too few of those."""
        count = min(count, MAX_JOBS - self.state.jobs.open)
        while len(self._lacking()) < count:
            name = f"job{len(self.jobs)}"
            self.jobs.append(Job([name], key=name if keyed else None))
        jobs = self._lacking()[:count]
        requests = [self.maker.make(job) for job in jobs]
        self.programs |= {r.key: job.command[0] for r, job in zip(requests, jobs, strict=True)}
        self.state.submit(requests, self._now())
        self._step()

    @event(count=range(1, MAX_JOBS + 1), save=BOTH)
    def take_outcomes(self, count: int, save: bool) -> None:
        """As `AsyncRun.results` does."""
        self.state.results_wanted = True
        for _ in range(count):
            if not self.taken:
                self.cursor = self.cursor_after_taken
                ready, self.cursor_after_taken = self.state.take_ready()
                self.taken += ready
            if self.taken:
                self._check_outcome(self.taken.popleft())
        if save:
            self.saved, self.saved_cursor = self.saved | self.given, self.cursor
            self._check_cursor()
        self._step()

    @event(keep_cursor=BOTH, down_s=PAUSES_S)
    def crash_and_resume(self, keep_cursor: bool, down_s: float) -> None:
        if self.named:
            self.abandoned += self.calls
            self.calls = []
            self.saved_cursor = self.saved_cursor if keep_cursor else ""
            self._open()
            self.pause(down_s, work_goes_on=keep_cursor)

    @event()
    def leave_the_block(self) -> None:
        self.state.cancel(self._now())
        self._until(lambda: not self.state.offers.unanswered, self._answer_all)
        if self.named or self.state.may_have_sandboxes:
            for sandbox in self.cluster.sandboxes.values():
                self.cluster.kill(sandbox)
        self.full = False
        for call in self.abandoned:
            if call in self.own_calls:
                self._serve(call)
        assert not [s.id for s in self.cluster.sandboxes.values() if s.live], "rule 4"
        self.calls, self.abandoned = [], []
        if not self.named:
            self.cluster, self.jobs, self.saved, self.saved_cursor = Cluster(), [], set(), ""
        self._open()

    @event(seconds=PAUSES_S, work_goes_on=BOTH)
    def pause(self, seconds: float, work_goes_on: bool) -> None:
        """The trainer's process stands still, with its replies unread."""
        if seconds > 10:  # the cluster serves a call soon or never
            for call in self.calls:
                self._serve(call)
            self.abandoned = []
        if work_goes_on:
            self._finish_sandboxes()
        self.cluster.now += seconds
        self._step()

    # The network, and the schedulers.

    @event(which=ANY)
    def serve(self, which: int) -> None:
        calls = self.calls + self.abandoned
        if calls:
            self._serve(calls[which % len(calls)])

    @event(which=ANY)
    def answer(self, which: int) -> None:
        if self.calls:
            call = self.calls[which % len(self.calls)]
            self._hear(call, self._serve(call))

    @event(rounds=range(1, 5))
    def answer_all(self, rounds: int) -> None:
        for _ in range(rounds):
            self._answer_all()

    @event(served=BOTH, another_is_up=BOTH)
    def scheduler_dies(self, served: bool, another_is_up: bool) -> None:
        self.can_move = another_is_up
        for call in list(self.calls):
            if served:
                self._serve(call)
            self.abandoned.append(call)
            self._hear(call, Unavailable("its scheduler died"))
        self.can_move = False

    # The cluster.

    @event(which=ANY, steps=range(1, 4))
    def sandbox_goes_on(self, which: int, steps: int) -> None:
        for sandbox in self._pick(which) * steps:
            self.cluster.progress(sandbox)

    @event(which=ANY, had_finished=BOTH)
    def worker_is_lost(self, which: int, had_finished: bool) -> None:
        for sandbox in self._pick(which):
            self.cluster.lose(sandbox, had_finished=had_finished)

    @event(which=ANY)
    def somebody_kills(self, which: int) -> None:
        for sandbox in self._pick(which):
            self.cluster.kill(sandbox)

    @event(full=BOTH, page_entries=range(1, 5))
    def conditions_change(self, full: bool, page_entries: int) -> None:
        self.full, self.page_entries = full, page_entries

    @event(which=ANY, expires=BOTH)
    def feed_loses_old_entries(self, which: int, expires: bool) -> None:
        cluster = self.cluster
        until = which % (len(cluster.feed) + 1)
        if expires:
            cluster.kept_from = max(cluster.kept_from, until)
        else:
            cluster.index_lost_until = max(cluster.index_lost_until, until)

    def teardown(self) -> None:
        def go_on() -> None:
            self._answer_all()
            self._finish_sandboxes()
            self.submit(len(self._lacking()), keyed=True)
            self.take_outcomes(MAX_JOBS, save=False)
            self.cluster.now += 1 if self.calls and self.calls[0].kind != "feed" else 20

        if hasattr(self, "state") and not sys.exception():
            self.full = False
            self._until(
                lambda: len(self.given) == len(self.programs) and not self._lacking(), go_on
            )
            assert not self.state.jobs.open and not self.state.take_ready()[0], "rule 1"

    # The rules.

    def _check_outcome(self, ready: Ready) -> None:
        outcome = to_outcome(ready)
        program, sandbox = self.programs[outcome.key], self.cluster.sandboxes[outcome.id]
        assert program not in self.given and sandbox.program == program, "rule 1"
        self.given.add(program)
        if not isinstance(outcome, Lost):
            assert sandbox.reason == pb.completed and outcome.stdout == sandbox.id.encode()
            return
        tries = [s for s in self.cluster.sandboxes.values() if s.program == program]
        if outcome.cause == "killed":
            blamed = [s for s in tries if s.reason == pb.killed and s in self.own_sandboxes]
        else:
            blamed = [s for s in tries if s.was_lost]
        assert sandbox in blamed and len(blamed) > self.max_reruns, "rule 2"

    def _check_cursor(self) -> None:
        """The next trainer must find every result that this one has not saved."""
        lacking = {job.command[0] for job in self.jobs} - self.saved
        for field, sandbox in self.cluster.feed[: int(self.saved_cursor or 0)]:
            if field == "results" and sandbox.reason == pb.completed:
                wanted = sandbox.program in lacking and self.cluster.has_result(sandbox)
                assert not wanted, "rule 3"

    def _check_start(self, new: Sandbox) -> None:
        earlier = [s for s in self.cluster.sandboxes.values() if s.program == new.program]
        earlier.remove(new)
        failed = [s for s in earlier if s.was_lost or s.reason == pb.killed]
        # Known: once a failed try's key is free, a trainer that resumes uses it again, although
        # a later try may be running. Nothing in the API finds a sandbox by key without starting it.
        failed += [s for s in earlier if s.stored_at is not None and not self.cluster.has_result(s)]
        if any(s.request.key == new.request.key for s in failed):
            return
        assert set(earlier) == set(failed) or self.state.cancelled, "rule 3"

    def _until(self, done: Callable[[], bool], go_on: Callable[[], None]) -> None:
        for _ in range(300):
            self._step()
            if done():
                return
            go_on()
        raise AssertionError("rule 5")

    # What `Driver` does.

    def _step(self) -> None:
        state, cluster, now = self.state, self.cluster, self._now()
        busy = {call.kind for call in self.calls}
        if state.offers.needs_token:
            state.offers.grant_token()
        while batch := state.next_batch(now):
            self._offer(batch)
        if state.creates_wait_for_feed and not (self.resumed or "glance" in busy):
            self._call(
                "glance",
                lambda: not cluster.sandboxes,
                lambda unknown: state.on_run_unknown() if unknown is True else None,
            )
        if state.wants_page and "feed" not in busy:
            self._read_feed(now)
        ids = [] if "lookup" in busy else state.next_lookup(now)
        if ids:
            self._call(
                "lookup",
                lambda: pb.Answers(answers=map(cluster.status, ids)),
                lambda r: state.on_statuses(ids, None if _failed(r) else r, self._now()),
            )
        while sandbox_id := state.next_fetch():
            self._fetch(sandbox_id)

    def _offer(self, batch: Batch) -> None:
        own_sandboxes = self.own_sandboxes

        def serve() -> pb.SomeAnswers:
            sent = pb.CreateBatchRequest.FromString(batch.encoded)
            some = pb.SomeAnswers(indexes=range(len(sent.requests)))
            for request in sent.requests:
                answer, new = self.cluster.create(request, full=self.full, void=sent.void)
                some.answers.append(answer)
                if new:
                    own_sandboxes.add(new)
                    self._check_start(new)
            return some

        def hear(reply: Any) -> None:
            if not _failed(reply):
                self.state.on_answers(batch, reply, self._now())
            error = reply if _failed(reply) else None
            self.state.on_batch_ended(batch, error, self._now(), can_move=self.can_move)

        self._call("create", serve, hear)

    def _read_feed(self, asked_at: float) -> None:
        def hear(reply: Any) -> None:
            if _failed(reply):
                self.state.on_feed_error(reply, self._now())
            else:
                self.state.on_page(reply, asked_at, self._now())

        request = self.state.next_read()
        self._call("feed", lambda: self.cluster.read_feed(request, self.page_entries), hear)

    def _fetch(self, sandbox_id: str) -> None:
        self._call(
            "fetch",
            lambda: self.cluster.get_result(sandbox_id),
            lambda reply: self.state.on_fetched(sandbox_id, reply, self._now()),
        )

    def _call(self, kind: str, serve: Callable[[], Any], hear: Callable[[Any], None]) -> None:
        self.calls.append(Call(kind, serve, hear))
        self.own_calls.add(self.calls[-1])

    # Helpers.

    def _open(self) -> None:
        shelf = SmallShelf(self.shelf_room)
        self.state = RunState(self.saved_cursor, Limits(self.max_reruns, 120, RETENTION_S), shelf)
        self.maker = RequestMaker("run", named=self.named)
        self.resumed = bool(self.saved_cursor)
        self.cursor = self.cursor_after_taken = self.saved_cursor
        self.taken: deque[Ready] = deque()
        self.programs: dict[str, str] = {}  # that were submitted in this life, by key
        self.given: set[str] = set()
        self.own_calls: set[Call] = set()
        self.own_sandboxes: set[Sandbox] = set()
        self.can_move = False
        self.saved |= {job.command[0] for job in self.jobs if not job.key}  # none can be resumed

    def _run_another_program_long_ago(self) -> None:
        """Leave results under two of the keys that will be used, unless no key is given."""
        if self.shelf_room % 2:
            for key, tag in ("job0", b""), ("job1", b"another fingerprint"):
                self.cluster.create(pb.CreateRequest(key=key, tag=tag, command=["?"]), full=False)
            self._finish_sandboxes()
            self.cluster.now += KEY_FREE_AFTER_S

    def _lacking(self) -> list[Job]:
        had = self.saved | set(self.programs.values())
        return [job for job in self.jobs if job.command[0] not in had]

    def _now(self) -> float:
        self.cluster.now += 0.001
        return self.cluster.now

    def _pick(self, which: int) -> list[Sandbox]:
        sandboxes = list(self.cluster.sandboxes.values())[::-1]
        return sandboxes[which % len(sandboxes) :][:1] if sandboxes else []

    def _finish_sandboxes(self) -> None:
        for sandbox in list(self.cluster.sandboxes.values()) * 3:
            self.cluster.progress(sandbox)

    def _serve(self, call: Call) -> Any:
        if call.reply is None:
            try:
                call.reply = call.serve()
            except SwarmboxError as error:
                call.reply = error
        return call.reply

    def _hear(self, call: Call, reply: Any) -> None:
        self.calls.remove(call)
        call.hear(reply)
        self._step()

    def _answer_all(self) -> None:
        self.cluster.now += 0.1
        self._step()
        for call in list(self.calls):
            self._hear(call, self._serve(call))


def _failed(reply: object) -> bool:
    return isinstance(reply, SwarmboxError)


SEARCH = settings(
    max_examples=int(os.environ.get("MODEL_EXAMPLES", 2000)),
    derandomize="MODEL_EXAMPLES" not in os.environ,  # so that `make test` is the same every time
    database=None,
    deadline=None,
    suppress_health_check=list(HealthCheck),
)
TestShortStories = Training.TestCase
TestShortStories.settings = settings(SEARCH, max_examples=SEARCH.max_examples // 10)


@SEARCH
@given(seed=st.integers(0, 1 << 64))
def test_long_stories(seed: int) -> None:
    """Most bugs need a long story, and drawing a step takes far longer than running it."""
    chance = random.Random(seed)
    weights = [chance.choice([0.01, 1, 1, 5]) for _ in EVENTS]
    training = Training()
    training.begin(chance.random() < 0.7, chance.randrange(3), chance.randrange(5))
    for method, choices in chance.choices(EVENTS, weights, k=200):
        arguments = {name: chance.choice(values) for name, values in choices.items()}
        note(f"{method.__name__} {arguments}")
        method(training, **arguments)
    training.teardown()
