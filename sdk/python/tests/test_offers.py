"""How a backlog is paced on a full fleet."""

from unittest.mock import Mock

from swarmbox._offers import Offers

SLOTS, ROUND_TRIP_S, RETRY_AFTER_S = 14, 0.002, 1.0


def one_second(job_s: float) -> tuple[int, int]:
    """Return how many jobs start, and in how many calls, before the fleet's own retry time."""
    offers, now, calls = Offers(), 0.0, 0
    ends: list[float] = []
    for _ in range(2000):
        offers.add(Mock(withdrawn=False, batch_limit=1000, pieces=list))
    while now < RETRY_AFTER_S:
        if not (count := len(offers.upcoming(now))):
            now = offers.next_due
            continue
        requests = list(offers.take(count, now, void=False, announce=False).unanswered.values())
        now, calls = now + ROUND_TRIP_S, calls + 1
        taken = min(count, SLOTS - sum(end > now for end in ends))
        ends += [now + job_s] * taken
        if requests[taken:]:
            offers.failed(requests[taken:], now + RETRY_AFTER_S, refused=True)
        offers.answered(taken)
        offers.pace(taken, now)
    return len(ends), calls


def test_short_jobs_keep_a_full_fleet_busy() -> None:
    started, calls = one_second(job_s=0.007)
    assert started > 1000
    assert calls < started / 3


def test_early_tries_soon_stop_if_no_room_comes_free() -> None:
    started, calls = one_second(job_s=60)
    assert started == SLOTS
    assert calls <= 12
