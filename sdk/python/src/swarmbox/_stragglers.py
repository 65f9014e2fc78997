"""The last jobs of a backlog. No I/O, and no clock.

The cluster stores results in batches unless somebody waits for one by its ID. That costs a backlog
nothing until its end, when no more are coming to fill a batch. So the last jobs are waited for.
"""

import math
from collections import deque

from ._proto import api_pb2 as pb

MAX_STRAGGLERS = 16
# Jobs that follow a refusal so soon are taken to be short. Longer ones gain too little.
SHORT_JOB_S = 0.5


class Stragglers:
    def __init__(self) -> None:
        self._ids: deque[str] = deque(maxlen=MAX_STRAGGLERS)
        self._refused_at = -math.inf

    def on_answers(self, some: pb.SomeAnswers, now: float) -> None:
        if any(answer.error.code == pb.Error.refused for answer in some.answers):
            self._refused_at = now
        if now - self._refused_at < SHORT_JOB_S:
            self._ids += filter(None, (answer.sandbox.id for answer in some.answers))

    def take(self) -> list[str]:
        """Return the IDs to wait for, once every create has its answer."""
        ids, self._refused_at = list(self._ids), -math.inf
        self._ids.clear()
        return ids
