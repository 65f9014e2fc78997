"""Kills a run, and waits for a cell that is out of reach only if the trainer has jobs there."""

import logging
import time
from functools import partial

from ._errors import Conflict, Unavailable
from ._pause import call_keys, send_dated
from ._proto import api_pb2 as pb
from ._scheduler import Manner
from ._transport import Transport

_KILLING = Manner(wait_s=1)  # it waits to hear from every worker
_MAX_IDS = 10_000  # the platform's limit


async def kill_run(transport: Transport, run: str, live_ids: list[str]) -> None:
    give_up_at, tries = time.monotonic() + transport.patience_s, 0
    while True:
        with call_keys(transport, ("run", run)) as (key, abandoned):
            request = pb.KillRunRequest(run=run, key=key, abandoned_keys=abandoned, partial=True)
            request.first_attempt = True
            out_of_patience_at = time.monotonic() + transport.patience_s
            reply = await send_dated(
                request, partial(_send, transport, request, out_of_patience_at)
            )
        if not reply.missing.cells:
            return
        tries += 1
        if tries == 1:  # another scheduler may reach them
            continue
        incomplete = f"the kill of run {run} did not reach cells {reply.missing.cells}"
        live_ids = await _not_ended(transport, live_ids)
        if not live_ids:
            logging.getLogger("swarmbox").warning("%s, but this trainer's jobs ended", incomplete)
            return
        if time.monotonic() > give_up_at:
            raise Unavailable(f"{incomplete}, so {len(live_ids)} of its jobs may still be running")


async def _send(
    transport: Transport, request: pb.KillRunRequest, give_up_at: float
) -> pb.KillRunResponse:
    """A kill's date expires while it is retried, and a new date must not renew its patience."""
    try:
        return await transport.call("KillRun", request, pb.KillRunResponse, _KILLING)
    except Conflict as error:
        if time.monotonic() > give_up_at:
            raise Unavailable(f"the kill of run {request.run} did not take effect") from error
        raise


async def _not_ended(transport: Transport, ids: list[str]) -> list[str]:
    left: list[str] = []
    for first in range(0, len(ids), _MAX_IDS):
        request = pb.GetBatchRequest(ids=ids[first : first + _MAX_IDS])
        statuses = await transport.call("GetBatch", request, pb.Answers)
        for sandbox_id, status in zip(request.ids, statuses.answers, strict=True):
            if status.error.retryable or status.sandbox.state in (pb.accepted, pb.running):
                left.append(sandbox_id)
    return left
