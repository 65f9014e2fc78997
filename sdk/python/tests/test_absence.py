"""A run says so when all that it has left is in a cell that is out of reach."""

from swarmbox import Job, Unavailable
from swarmbox._proto import api_pb2 as pb
from swarmbox._request import RequestMaker
from swarmbox._state import Limits, RunState

from .test_model import SmallShelf


def test_a_job_in_a_missing_cell_is_awaited_only_for_the_clients_patience() -> None:
    state = RunState("", Limits(max_reruns=0, patience_s=10, key_retention_s=900), SmallShelf(0))
    maker, jobs = RequestMaker("run", named=False), [Job(["true"])]
    requests = [maker.make(job) for job in jobs]
    state.on_run_unknown()
    state.submit(requests, 0)
    batch = state.next_batch(0)
    assert batch
    accepted = pb.Answer(sandbox=pb.Sandbox(id="a", state=pb.accepted))
    state.on_answers(batch, pb.SomeAnswers(indexes=[0], answers=[accepted]), 0)
    state.on_page(pb.ReadFeedResponse(missing=pb.Missing(cells=[0], of=2)), 1, 1)
    assert not state.stall(20, reading_results=True), "it may be running in the other cell"

    state.on_statuses(["a"], pb.Answers(answers=[pb.Answer(error=pb.Error(retryable=True))]), 20)
    assert isinstance(state.stall(20, reading_results=True), Unavailable)
