from swarmbox._proto import api_pb2 as pb
from swarmbox._stragglers import MAX_STRAGGLERS, SHORT_JOB_S, Stragglers

REFUSAL = pb.SomeAnswers(answers=[pb.Answer(error=pb.Error(code=pb.Error.refused))])
IDS = [f"sb-{n}" for n in range(2 * MAX_STRAGGLERS)]
ACCEPTED = pb.SomeAnswers(answers=[pb.Answer(sandbox=pb.Sandbox(id=i)) for i in IDS])


def test_the_last_jobs_of_a_backlog_are_waited_for_once() -> None:
    stragglers = Stragglers()
    stragglers.on_answers(REFUSAL, 0)
    stragglers.on_answers(ACCEPTED, 0)
    assert stragglers.take() == IDS[-MAX_STRAGGLERS:]
    stragglers.on_answers(ACCEPTED, 0)
    assert not stragglers.take()


def test_results_stay_batched_without_a_recent_refusal() -> None:
    stragglers = Stragglers()
    stragglers.on_answers(ACCEPTED, 0)
    stragglers.on_answers(REFUSAL, 0)
    stragglers.on_answers(ACCEPTED, SHORT_JOB_S)
    assert not stragglers.take()
