"""Spreads out the reruns of jobs that starve each other. No I/O, and no clock.

Reserving its limits protects a starved job only where workers have the CPU that they offer. So once
a job is starved even then, each further rerun waits until few of those before it are left.
"""

from collections import OrderedDict
from collections.abc import Callable, Hashable

from ._request import Request

_LEAST_AT_ONCE = 4
_MOST_TURNS = 16  # so that a crowd takes at most about so many times as long as one job


class Crowd:
    """The open jobs whose latest try is a rerun of a starved one, oldest first."""

    def __init__(self, offer: Callable[[Request], None]) -> None:
        self._offer = offer
        self._front: set[Hashable] = set()
        self._behind = OrderedDict[Hashable, Request | None]()  # with the try, if that waits
        self._largest = 0
        self._takes_turns = False

    def join(self, job: Hashable, request: Request, *, again: bool) -> None:
        """Offer a try, now or later. `again` says that the job has been starved before."""
        self._takes_turns |= again
        self._behind[job] = request if self._takes_turns else None
        self._largest = max(self._largest, len(self._front) + len(self._behind))
        if not self._takes_turns:
            self._offer(request)
        self._move_up()

    def leave(self, job: Hashable) -> None:
        """Its try is over. It need not have joined."""
        self._front.discard(job)
        self._behind.pop(job, None)
        self._move_up()
        if not self._front:
            self._largest, self._takes_turns = 0, False

    def _move_up(self) -> None:
        at_once = max(_LEAST_AT_ONCE, self._largest // _MOST_TURNS)
        while self._behind and len(self._front) < at_once:
            job, waiting = self._behind.popitem(last=False)
            self._front.add(job)
            if waiting:
                self._offer(waiting)
