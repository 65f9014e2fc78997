"""Pauses and resumes. Each names those that were given up on, so that none lands after it."""

import asyncio
import contextlib
import secrets
import time
from collections.abc import Awaitable, Callable, Iterator
from typing import Literal, TypeVar

from ._errors import Conflict, Refused, Unavailable
from ._proto import api_pb2 as pb
from ._scheduler import Manner
from ._transport import Transport

_OF_A_SANDBOX = Manner(wait_s=8)  # for which its worker tries to freeze it
_OF_A_RUN = Manner(wait_s=20)  # it waits for a silent worker to be lost
_MAX_ABANDONED = 8  # the platform's limit

_Reply = TypeVar("_Reply")


@contextlib.contextmanager
def call_keys(transport: Transport, subject: tuple[str, str]) -> Iterator[tuple[str, list[str]]]:
    key, abandoned = secrets.token_hex(16), transport.abandoned_pauses.get(subject, [])
    try:
        yield key, abandoned
    except (asyncio.CancelledError, Refused, Unavailable):
        transport.abandoned_pauses[subject] = [*abandoned, key][-_MAX_ABANDONED:]
        raise
    if transport.abandoned_pauses.get(subject) is abandoned:
        del transport.abandoned_pauses[subject]


async def send_dated(
    request: pb.PauseRequest | pb.PauseRunRequest | pb.KillRunRequest | pb.RemoveImageRequest,
    send: Callable[[], Awaitable[_Reply]],
) -> _Reply:
    """Date a call, so that it undoes no later one if this process dies. See `began_us`."""
    request.began_us = time.time_ns() // 1000
    while True:
        try:
            return await send()
        except Conflict as error:
            if not error._scheduler_time_us:
                raise
            request.began_us = error._scheduler_time_us  # another call has come first


async def set_paused(
    transport: Transport, method: Literal["Pause", "Resume"], sandbox_id: str
) -> None:
    with call_keys(transport, ("sandbox", sandbox_id)) as (key, abandoned):
        request = pb.PauseRequest(id=sandbox_id, key=key, abandoned_keys=abandoned)
        await send_dated(
            request, lambda: transport.call(method, request, pb.Sandbox, _OF_A_SANDBOX)
        )


async def set_run_paused(
    transport: Transport, method: Literal["PauseRun", "ResumeRun"], run: str, partial: bool
) -> list[int]:
    with call_keys(transport, ("run", run)) as (key, abandoned):
        request = pb.PauseRunRequest(run=run, key=key, abandoned_keys=abandoned, partial=partial)
        reply = await send_dated(
            request, lambda: transport.call(method, request, pb.PauseRunResponse, _OF_A_RUN)
        )
    return list(reply.missing.cells)
