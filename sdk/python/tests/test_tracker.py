"""Orders of answers, results and losses that a cluster cannot be made to give on demand."""

import pytest

from swarmbox import Conflict, Expired, Job, Lost, Result
from swarmbox._proto import api_pb2 as pb
from swarmbox._request import Request
from swarmbox._tracker import Tracker

# Sandbox "a" is the first try of the job "k", and "b" the second.
KEYS = {"a": "k", "b": "k~rerun1", "old": "k"}


@pytest.mark.parametrize(
    ("max_reruns", "script", "outcomes", "keys_sent"),
    [
        (0, "accept a, result a", "Result a", "k"),
        (0, "result a, accept a", "Result a", "k"),
        (0, "lose a, accept a", "Lost a", "k"),
        (0, "accept a, result a, lose a", "Result a", "k"),
        (0, "accept a, lose a, result a", "Lost a, Result a", "k"),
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
    ],
)
def test_order(max_reruns: int, script: str, outcomes: str, keys_sent: str) -> None:
    sent: list[str] = []
    tracker = Tracker(max_reruns, lambda request: sent.append(request.key))
    tracker.add(Request(Job(["true"]), "run", "k"))
    for action, box in (step.split() for step in script.split(", ")):
        if action == "accept":
            tracker.accepted(KEYS[box], box)
        elif action == "lose":
            tracker.loss(box, "lost")
        else:
            reason = pb.killed if action == "kill" else pb.completed
            tracker.result(pb.Result(id=box, key=KEYS[box], reason=reason))

    ready = [o for o in tracker.ready if isinstance(o, Result | Lost) and o.key == "k"]
    assert ", ".join(f"{type(o).__name__} {o.id}" for o in ready) == outcomes
    assert " ".join(sent) == keys_sent
    assert tracker.open_jobs == 0


def test_two_jobs_cannot_share_a_key() -> None:
    tracker = Tracker(0, lambda _: None)
    tracker.add(Request(Job(["true"]), "run", "k"))
    tracker.add(Request(Job(["true"]), "run", "k"))
    assert [type(error) for error in tracker.ready] == [Conflict]
    assert tracker.open_jobs == 1


def test_an_expired_key_is_tried_again_only_if_the_feed_has_no_result() -> None:
    sent: list[str] = []
    tracker = Tracker(0, lambda request: sent.append(request.key))
    for key in "stored", "killed":
        request = Request(Job(["true"]), "run", key)
        request.tag = key.encode()
        tracker.add(request)
        tracker.rejected(key, Expired("long ago"))
    tracker.result(pb.Result(id="a", key="stored~rerun3", tag=b"stored", reason=pb.completed))
    tracker.result(pb.Result(id="b", key="killed", tag=b"another program", reason=pb.completed))
    tracker.retry_expired()
    assert [(o.id, o.key) for o in tracker.ready if isinstance(o, Result)] == [("a", "stored")]
    assert sent == ["stored", "killed", "killed~rerun1"]
