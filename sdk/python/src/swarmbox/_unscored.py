"""Counts the outcomes that are not scored, since a policy can learn to turn a failure into one."""

import contextlib
import logging
import threading
from collections import Counter, defaultdict
from collections.abc import Mapping
from typing import Any

from ._errors import SwarmboxError
from ._proto import api_pb2 as pb
from ._transport import Transport

_counting = threading.Lock()
_trials = Counter[str]()
_spoiled = defaultdict[str, Counter[str]](Counter)


def spoiled_trials(run: str | None = None) -> Counter[str]:
    """Count, by cause, the trials that this process's adapters have ended and found spoiled.

    By default those of all its runs are added up.
    """
    with _counting:
        return sum((n for name, n in _spoiled.items() if run in (None, name)), Counter[str]())


def count_trial(run: str) -> None:
    with _counting:
        _trials[run] += 1


def count_spoiled_trial(run: str, cause: str, why: str) -> None:
    with _counting:
        _spoiled[run][cause] += 1
        so_far = f"{_spoiled[run].total()} of {_trials[run]} trials ({describe(_spoiled[run])})"
    logging.getLogger("swarmbox").warning("run %s has not scored %s: %s", run, so_far, why)


def describe(causes: Counter[Any]) -> str:
    return ", ".join(f"{cause} {count}" for cause, count in causes.most_common())


async def report(
    transport: Transport, run: str, reruns: Mapping[Any, int], spoiled: Mapping[Any, int]
) -> None:
    """Add to the cluster's metrics. It is tried once, and briefly, so it delays nothing else."""
    counts = [
        pb.Unscored(cause=cause, reruns=reruns.get(cause, 0), spoiled=spoiled.get(cause, 0))
        for cause in {*reruns, *spoiled}
    ]
    request = pb.ReportUnscoredRequest(run=run, counts=counts)
    with contextlib.suppress(SwarmboxError):
        await transport.connect()
        await transport.pool.pick().tell("ReportUnscored", request.SerializeToString())
