"""Which scheduler a client picks, when creates take longer through one. The clock is scripted."""

from collections import Counter
from collections.abc import AsyncIterator
from types import SimpleNamespace

import pytest

from swarmbox._budget import Budget
from swarmbox._pool import Pool
from swarmbox._scheduler import Credentials

pytestmark = pytest.mark.anyio


@pytest.fixture
def clock(monkeypatch: pytest.MonkeyPatch) -> SimpleNamespace:
    time = SimpleNamespace(now=0.0)
    time.monotonic = lambda: time.now
    monkeypatch.setattr("swarmbox._pool.time", time)
    return time


@pytest.fixture
async def pool() -> AsyncIterator[Pool]:
    pool = Pool(["a:1", "b:1", "c:1"], Credentials(None, None), Budget())  # none is dialled
    yield pool
    await pool.close()


def create(pool: Pool, clock: SimpleNamespace, count: int, **took_s: float) -> Counter[str]:
    used: Counter[str] = Counter()
    for _ in range(count):
        scheduler = pool.pick()
        used[scheduler.address[0]] += 1
        with pool.creating(scheduler) as accepted:
            clock.now += took_s.get(scheduler.address[0], 0.01)
            accepted()
    return used


async def test_a_slow_scheduler_is_passed_over_for_a_while(
    pool: Pool, clock: SimpleNamespace
) -> None:
    assert create(pool, clock, 30)["a"] == 10
    assert create(pool, clock, 300, a=0.4)["a"] == 3
    clock.now += 5
    assert create(pool, clock, 30)["a"] == 10


async def test_a_slow_scheduler_is_used_while_the_others_accept_nothing(
    pool: Pool, clock: SimpleNamespace
) -> None:
    create(pool, clock, 30)
    create(pool, clock, 30, a=0.4)
    with pool.creating(pool.pick()):
        clock.now += 0.3
        assert "a:1" in {pool.pick().address for _ in range(3)}
