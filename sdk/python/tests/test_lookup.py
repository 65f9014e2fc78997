"""What a run makes of the status of a sandbox that its feed says nothing about."""

import time
from unittest.mock import AsyncMock, patch

import pytest

from swarmbox import Job, Lost
from swarmbox._lookup import Lookup
from swarmbox._proto import api_pb2 as pb
from swarmbox._request import Request
from swarmbox._tracker import Tracker


@pytest.mark.anyio
@pytest.mark.parametrize(
    ("behind_cursor", "state", "waited_s", "causes", "reads"),
    [
        (False, pb.lost, 1, [], 0),
        (False, pb.lost, 16, ["lost"], 1),
        (False, pb.accepted, 16, [], 2),
        (False, pb.running, 16, [], 1),
        (False, pb.exited, 600, [], 1),  # the store may be down
        (True, pb.lost, 0, ["lost"], 1),
        (True, pb.exited, 1, [], 2),
        (True, pb.exited, 61, ["result_lost"], 1),
    ],
)
async def test_two_rounds(
    behind_cursor: bool,
    state: pb.State,
    waited_s: int,
    causes: list[str],
    reads: int,
) -> None:
    transport = AsyncMock()
    transport.call.return_value = pb.Answers(answers=[pb.Answer(sandbox=pb.Sandbox(state=state))])
    tracker = Tracker(0, lambda _: None)
    tracker.add(Request(Job(["true"]), "run", "k"))
    tracker.accepted("k", "a")
    lookup = Lookup(transport, tracker)
    with patch("time.monotonic", return_value=time.monotonic() - waited_s):
        lookup.add("a", behind_cursor=behind_cursor)

    await lookup.run()
    await lookup.run()
    assert [lost.cause for lost in tracker.ready if isinstance(lost, Lost)] == causes
    assert transport.call.call_count == reads


@pytest.mark.anyio
async def test_a_sandbox_that_expires_unheard_of_is_not_waited_for() -> None:
    transport = AsyncMock()
    expired = pb.Answer(error=pb.Error(code=pb.Error.expired))
    transport.call.return_value = pb.Answers(answers=[expired])
    tracker = Tracker(0, lambda _: None)
    tracker.add(Request(Job(["true"]), "run", "k"))
    tracker.accepted("k", "a")
    lookup = Lookup(transport, tracker)
    lookup.add("a", behind_cursor=True)
    await lookup.run()
    assert [job.key for job in tracker.expired] == ["k"]
