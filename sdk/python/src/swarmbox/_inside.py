"""Calls inside live sandboxes. One that changes a sandbox lands once, and never after a later one.

See `CallID` in api.proto.
"""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Iterator

from ._errors import NotFound, Refused, SandboxLost, SwarmboxError, Unavailable
from ._proto import api_pb2 as pb
from ._scheduler import Manner
from ._transport import Transport

_LOST_WITHIN_S = 16.0  # the platform's promise, and a margin
_SETTLING = Manner(wait_s=60, grace_s=1)  # it may have to wait for a file's write

Settling = pb.AbandonCallRequest | pb.SignalExecRequest


class Inside:
    """There is one for each client."""

    def __init__(self, transport: Transport) -> None:
        self.transport = transport
        self._idle: list[pb.CallID] = []
        """The last call of each session that is not in use."""
        self._doubts: dict[str, list[Settling]] = {}
        """By sandbox, what must be answered before the next call on it."""

    @contextlib.asynccontextmanager
    async def calling(self, sandbox_id: str) -> AsyncIterator[None]:
        """Surround any call inside a sandbox."""
        async with self.telling_loss(sandbox_id):
            await self.transport.connect()
            with self.transport.pool.calling(sandbox_id):
                await self.settle(sandbox_id)
                yield

    @contextlib.asynccontextmanager
    async def changing(self, sandbox_id: str) -> AsyncIterator[pb.CallID]:
        """Surround a call that changes a sandbox."""
        async with self.calling(sandbox_id):
            with self.numbering(sandbox_id) as call:
                yield call

    @contextlib.contextmanager
    def numbering(self, sandbox_id: str) -> Iterator[pb.CallID]:
        """Give a call its ID. If its outcome stays unknown, it is abandoned."""
        last = self._idle.pop() if self._idle else pb.CallID(session=secrets.token_urlsafe(12))
        call = pb.CallID(session=last.session, number=last.number + 1)
        try:
            yield call
        except (asyncio.CancelledError, Refused, Unavailable):
            self.doubt(pb.AbandonCallRequest(id=sandbox_id, call=call))
            raise
        finally:
            self._idle.append(call)

    @contextlib.asynccontextmanager
    async def telling_loss(self, sandbox_id: str) -> AsyncIterator[None]:
        """A dead worker breaks calls at once, but its sandboxes are declared lost only later."""
        try:
            yield
        except Unavailable as error:
            self.transport.check_open()
            request = pb.WaitRequest(id=sandbox_id, wait_s=_LOST_WITHIN_S).SerializeToString()
            scheduler = self.transport.pool.pick()
            try:
                sandbox = await scheduler.call("Wait", request, pb.Sandbox, Manner(_LOST_WITHIN_S))
                lost = sandbox.state == pb.lost
            except SwarmboxError as failure:
                lost = isinstance(failure, NotFound)
            if lost:
                raise SandboxLost(f"sandbox {sandbox_id} was lost") from error
            raise

    def doubt(self, request: Settling) -> None:
        """Have a request answered before the next call on its sandbox.

        It is also sent at once, for the sake of the sandbox's other clients.
        """

        async def settle() -> None:
            with contextlib.suppress(SwarmboxError):  # the next call tries again
                await self.settle(request.id)

        self._doubts.setdefault(request.id, []).append(request)
        self.transport.clean_up(settle())

    async def settle(self, sandbox_id: str) -> None:
        """Return once no call that this client has given up on can land in a sandbox."""
        for request in list(self._doubts.get(sandbox_id, ())):
            if request not in self._doubts.get(sandbox_id, ()):
                continue  # another call has settled it meanwhile
            method = "AbandonCall" if isinstance(request, pb.AbandonCallRequest) else "SignalExec"
            try:
                await self.transport.call(method, request, pb.Empty, _SETTLING)
            except SwarmboxError as error:
                if error.retryable:
                    raise
            left = [other for other in self._doubts.pop(sandbox_id, ()) if other is not request]
            if left:
                self._doubts[sandbox_id] = left
