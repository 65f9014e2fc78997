"""Tells a scheduler on a starved machine from the rest. It answers every ping, so it is never down.

The rule is the Go client's, which journal/slow-schedulers.md explains. No I/O, and no clock.
"""

import math
from dataclasses import dataclass

# A scheduler is slow once its creates take this many times as long as the quicker ones, and more.
_SLOW_FACTOR, _SLOW_MARGIN_S = 3, 0.05
_PASS_OVER_FOR_S = 5.0


@dataclass(slots=True)
class Quartile:
    """Follows the time within which a quarter of all calls have a create accepted."""

    seconds: float = 0

    def note(self, took_s: float) -> None:
        if not self.seconds:
            self.seconds = took_s
        else:
            self.seconds *= 1 + (1 if took_s > self.seconds else -3) / 64


@dataclass(slots=True)
class Pace:
    """How long one scheduler's calls have lately taken to have a create accepted."""

    mean_s: float = 0
    slow_until: float = -math.inf

    def note(self, took_s: float, quick: Quartile, now: float) -> None:
        """It takes three late calls or more, since one may only have met a slow worker."""
        limit_s = _SLOW_FACTOR * quick.seconds + _SLOW_MARGIN_S
        self.mean_s += (min(took_s, 3 * limit_s) - self.mean_s) / 8
        if self.mean_s > limit_s:
            self.mean_s, self.slow_until = quick.seconds, now + _PASS_OVER_FOR_S
