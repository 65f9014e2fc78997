"""Waits for a sandbox to come up or to end."""

import asyncio
import contextlib
import time
from typing import TYPE_CHECKING

from ._errors import Conflict, NotFound, ServiceFailed, Unavailable, spoiled
from ._proto import api_pb2 as pb
from ._recovery import loss_of
from ._transport import reading
from ._types import Reason, Result, from_result

if TYPE_CHECKING:
    from ._sandbox import AsyncSandbox

_RESULT_WAIT_S = 2.0
_LOSS_WAIT_S = 20.0  # a status says `lost` at most 15 s after a call has
_PAUSED_LOOK_S = 1.0


async def for_services(sandbox: "AsyncSandbox") -> None:
    """Return once they are up, or the group has ended in another way than by failing to."""
    try:
        while True:
            details = await sandbox._inspect()  # which waits
            if all(service.phase >= pb.ServiceStatus.up for service in details.services):
                return
            await asyncio.sleep(_PAUSED_LOOK_S if details.paused else 0)
    except Conflict:
        result = await sandbox.result()
    if result.reason is Reason.FAILED_TO_START:
        why = result.stderr.decode(errors="replace").strip()
        if result.unscorable:
            raise spoiled(result.unscorable, f"the platform held the group up, and then {why}")
        raise ServiceFailed(why)


async def for_result(sandbox: "AsyncSandbox") -> Result:
    request = pb.WaitRequest(id=sandbox.id, wait_s=_RESULT_WAIT_S)
    how = reading(_RESULT_WAIT_S)
    exited_at = None
    while True:
        with contextlib.suppress(NotFound):
            result = await sandbox._transport.call("GetResult", request, pb.Result, how)
            return from_result(result, result.key)
        status = await sandbox._get()
        if not status.result_stored and (status.state == pb.lost or status.result_lost):
            raise loss_of(status)
        if status.state == pb.exited:
            exited_at = exited_at or time.monotonic()
            if time.monotonic() - exited_at > sandbox._transport.patience_s:
                raise Unavailable(f"sandbox {sandbox.id} exited, but its result is not stored")


async def for_loss(sandbox: "AsyncSandbox") -> pb.Sandbox:
    """Return its status once it has ended, or once a loss would have shown."""
    status = await sandbox._get()
    give_up_at = time.monotonic() + _LOSS_WAIT_S
    while status.state not in (pb.exited, pb.lost) and time.monotonic() < give_up_at:
        request = pb.WaitRequest(id=sandbox.id, wait_s=_RESULT_WAIT_S)
        status = await sandbox._transport.call("Wait", request, pb.Sandbox, reading(_RESULT_WAIT_S))
    return status
