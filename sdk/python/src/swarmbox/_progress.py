"""Hands a run's outcomes to the trainer, and counts them on a progress bar."""

from collections import deque
from collections.abc import Iterator
from typing import Never, Self

from tqdm.auto import tqdm

from ._errors import SwarmboxError
from ._jobs import Ready
from ._shelf import Shelved
from ._state import RunState
from ._types import Outcome, from_result
from ._unscored import describe


class Progress:
    REFRESH_S = 1.0

    def __init__(self, state: RunState, taken: deque[Ready], show: bool | None) -> None:
        jobs = state.jobs
        self._state = state
        self._taken = taken
        self._handed_over_before = jobs.submitted - jobs.open - len(jobs.ready) - len(taken)
        disable = None if show is None else not show  # None leaves it to tqdm
        self._bar = tqdm(total=self._total(), unit=" jobs", disable=disable, miniters=0)

    def hand_over(self) -> Iterator[Outcome]:
        """Take outcomes one at a time, so that a `break` leaves the rest for later."""
        jobs = self._state.jobs
        self._bar.total = self._total()
        waiting = self._state.offers.unanswered
        image = f" ({self._state.image_progress})" if waiting and self._state.image_progress else ""
        status = f"waiting={waiting}{image} live={len(jobs.by_id)} reruns={jobs.reruns.total()}"
        if jobs.reruns:
            status += f" ({describe(jobs.reruns)})"
        if jobs.given_up:
            status += f" lost={jobs.given_up.total()} ({describe(jobs.given_up)})"
        self._bar.set_postfix_str(status, refresh=False)
        self._bar.update(0)
        while self._taken:
            ready = self._taken.popleft()
            self._bar.update()
            yield to_outcome(ready)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._bar.close()

    def _total(self) -> int:
        return self._state.jobs.submitted - self._handed_over_before


class ImageProgress:
    """A line about an image, which appears only if there is a wait for it."""

    def __init__(self, show: bool | None) -> None:
        self._disable = None if show is None else not show
        self._bar: tqdm[Never] | None = None

    def show(self, progress: str) -> None:
        if self._bar is None:
            self._bar = tqdm(bar_format="{desc} [{elapsed}]", leave=False, disable=self._disable)
        self._bar.set_description_str(progress)

    def close(self) -> None:
        if self._bar is not None:
            self._bar.close()


def to_outcome(ready: Ready) -> Outcome:
    if isinstance(ready, tuple):
        result, key = ready
        return from_result(result.load() if isinstance(result, Shelved) else result, key)
    if isinstance(ready, SwarmboxError):
        raise ready
    return ready
