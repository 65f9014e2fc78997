"""Results that the store fails to give."""

from swarmbox import Expired, Unavailable
from swarmbox._proto import api_pb2 as pb

from .test_state import Story


def test_an_unreadable_result_is_waited_for_and_then_its_job_is_run_again() -> None:
    story = Story("a", "b", max_reruns=1)
    story.accept("a", "id-a")
    story.accept("b", "id-b")
    story.page(unreadable=["id-a", "id-b"], caught_up=True)
    story.wait(119)
    story.page(pb.Result(id="id-a", reason=pb.completed), unreadable=["id-b"], caught_up=True)
    assert (story.keys_sent, story.outcomes()) == ("a b", "Result id-a")

    story.wait(1)
    story.page(unreadable=["id-b"], caught_up=True)
    assert len(story.sent) == 3
    story.page(pb.Result(id="id-b", key="b", reason=pb.completed), caught_up=True)
    assert story.outcomes() == "Result id-b", "the first result counts, whichever try's it is"


def test_a_job_with_no_rerun_left_is_never_called_lost() -> None:
    story = Story("a")
    story.accept("a", "id-a")
    for _ in range(30):
        story.page(unreadable=["id-a"], caught_up=True)
        assert not story.state.jobs.ready
        story.wait(60)
    story.page(unreadable=["id-a"], caught_up=True)
    (error,) = story.state.jobs.ready
    assert isinstance(error, Unavailable)
    assert error.key == "a"


def test_a_resumed_run_waits_for_results_that_may_be_its_jobs() -> None:
    story = Story("a")
    story.state.creates_wait_for_feed = True
    page = pb.ReadFeedResponse(unreadable=["an earlier trainer's"], caught_up=True)
    for now, waits in (0, True), (119, True), (121, False):
        story.state.on_page(page, now, now)
        assert story.state.creates_wait_for_feed == waits


def test_a_reader_keeps_its_place_when_an_unreadable_result_expires() -> None:
    story, error = Story("a", cursor="with a gap"), Expired("a part")
    error.cursor = "without it"
    assert story.state.on_feed_error(error, 0)
    assert story.state.next_read().cursor == "without it"
