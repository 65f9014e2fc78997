"""Hands a run's outcomes to the trainer, and counts them on a progress bar."""

from collections.abc import Iterator
from typing import Self

from tqdm.auto import tqdm

from ._errors import SwarmboxError
from ._shelf import Shelved
from ._submitter import Submitter
from ._tracker import Tracker
from ._types import Outcome


class Progress:
    def __init__(self, tracker: Tracker, submitter: Submitter, show: bool | None) -> None:
        self._tracker = tracker
        self._submitter = submitter
        self._submitted_before = tracker.submitted - tracker.open_jobs - len(tracker.ready)
        disable = None if show is None else not show  # None leaves it to tqdm
        self._bar = tqdm(total=self._total(), unit=" jobs", disable=disable, miniters=0)

    def hand_over(self) -> Iterator[Outcome]:
        """Take ready outcomes one at a time, so that a `break` leaves the rest for later."""
        tracker = self._tracker
        self._bar.total = self._total()
        self._bar.set_postfix_str(
            f"waiting={self._submitter.unanswered} live={len(tracker.live)} "
            f"reruns={tracker.reruns}",
            refresh=False,
        )
        self._bar.update(0)
        while tracker.ready:
            outcome = tracker.ready.popleft()
            self._bar.update()
            if isinstance(outcome, SwarmboxError):
                raise outcome
            yield outcome.load() if isinstance(outcome, Shelved) else outcome

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._bar.close()

    def _total(self) -> int:
        return self._tracker.submitted - self._submitted_before
