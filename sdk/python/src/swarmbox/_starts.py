"""Starts single sandboxes, and undoes the starts that were given up on."""

import asyncio
import contextlib
import functools
import math
import secrets
import time
from collections import deque
from collections.abc import Callable
from dataclasses import replace

from ._errors import (
    BadRequest,
    Conflict,
    Expired,
    Forbidden,
    SandboxLost,
    SwarmboxError,
    Unavailable,
    from_answer,
)
from ._logins import auth_for
from ._missing import home_is_missing
from ._proto import api_pb2 as pb
from ._recovery import Origin
from ._request import Request
from ._sandbox import AsyncSandbox
from ._scheduler import Scheduler
from ._transport import QUICK, SETTLE_CREATES_S, Transport
from ._types import Job

_TAG_BYTES = 8
_MAX_FOLLOWED = 10_000  # the most that one GetBatch takes
_LOOK_EVERY_S = 1.0


def _has_ended(answer: pb.Answer) -> bool:
    if answer.HasField("error"):
        return not answer.error.retryable
    return answer.sandbox.state in (pb.exited, pb.lost)


class Starts:
    def __init__(self, transport: Transport, attach: Callable[[str], AsyncSandbox]) -> None:
        self._transport = transport
        self._attach = attach
        # By run and key, until a start has given that sandbox to its caller. The tag tells a
        # sandbox that these starts made from one that they only found.
        self._tags: dict[tuple[str, str], bytes] = {}
        self._started: deque[str] = deque(maxlen=_MAX_FOLLOWED)  # and not yet seen to have ended
        self._progress_at = -math.inf  # when one was last started, or seen to have ended
        self._looked_at = -math.inf
        self._looking = asyncio.Lock()

    async def _progressed_since(self, since: float) -> bool:
        """Whether this client's sandboxes are ending or starting, so that a turn will come."""
        async with self._looking:
            if self._progress_at <= since and time.monotonic() > self._looked_at + _LOOK_EVERY_S:
                await self._forget_ended()
                self._looked_at = time.monotonic()
        return self._progress_at > since

    async def _forget_ended(self) -> None:
        ids = list(self._started)
        if not ids:
            return
        reply = await self._transport.call("GetBatch", pb.GetBatchRequest(ids=ids), pb.Answers)
        ended = {i for i, answer in zip(ids, reply.answers, strict=True) if _has_ended(answer)}
        if ended:
            self._started = deque((i for i in self._started if i not in ended), _MAX_FOLLOWED)
            self._progress_at = time.monotonic()

    async def _make_key(self, run: str) -> str:
        await self._transport.connect()
        while home_is_missing(self._transport.pool.missing, run, key := secrets.token_urlsafe(16)):
            pass
        return key

    async def start(
        self, job: Job, run: str, on_image: Callable[[str], None], inherited: bytes = b""
    ) -> AsyncSandbox:
        transport = self._transport
        request = Request(job, run, job.key or await self._make_key(run), inherited)
        if job.image or job.registry_auth:
            request.use_auth(await asyncio.to_thread(auth_for, job.image, job.registry_auth))
        request.follow_pull(self._transport.pulls.get(job.image))
        if job.group:
            request.use_group(*await asyncio.to_thread(job.group._encode, transport.pulls))
        name = run, request.key
        if run in transport.unnamed_runs:
            transport.unnamed_runs[run] = True
        unrefused, waiting_since = 0, time.monotonic()

        async def room_is_coming() -> bool:
            nonlocal waiting_since
            progressed = await self._progressed_since(waiting_since)
            waiting_since = time.monotonic()
            return progressed

        async def attempt(scheduler: Scheduler) -> pb.Sandbox:
            nonlocal unrefused
            date = pb.CreateRequest(date=scheduler.date()).SerializeToString()
            encoded, request.first_attempt = b"".join((*request.pieces(), date)), False
            unrefused += 1
            try:
                with transport.pool.creating(scheduler) as accepted:
                    sandbox = await scheduler.call("Create", encoded, pb.Sandbox, QUICK)
                    accepted()
            except SwarmboxError as error:
                unrefused -= not isinstance(error, Unavailable)
                raise
            return sandbox

        with transport.starting():
            request.tag = self._tags.setdefault(name, secrets.token_bytes(_TAG_BYTES))
            try:
                sandbox = await transport.retry(
                    attempt, on_image, creates=True, room_is_coming=room_is_coming
                )
                transport.check_not_closing()
            except BaseException as error:
                # After a failure, a caller that has a key is to send it again.
                given_up = request.minted or transport.closing or not isinstance(error, Exception)
                if unrefused and given_up and self._tags.get(name) == request.tag:
                    self._give_up(name, request)
                elif request.minted:
                    self._forget(name)
                raise
        self._forget(name)
        self._started.append(sandbox.id)
        self._progress_at = time.monotonic()
        started = self._attach(sandbox.id)
        if job.image or inherited:
            started._origin = Origin(replace(job, files={}) if job.files else job, inherited)
        return started

    async def restart(self, origin: Origin, run: str) -> AsyncSandbox:
        return await self.start(origin.job, run, lambda _: None, origin.inherited)

    async def start_fork(self, fork: pb.CreateRequest, key: str | None) -> AsyncSandbox:
        return await self.start(
            Job([], key=key), fork.run, lambda _: None, fork.SerializeToString()
        )

    def _give_up(self, name: tuple[str, str], request: Request) -> None:
        """The caller's own key may yet be started again, so that is undone only at the close."""
        self._transport.undo_at_close[name] = functools.partial(self._undo, request)
        if request.minted and not self._transport.closing:
            self._transport.clean_up(self._try_to_undo(name, request))

    async def _try_to_undo(self, name: tuple[str, str], request: Request) -> None:
        with contextlib.suppress(SwarmboxError):  # the close tries again
            await self._undo(request)
            self._forget(name)

    def _forget(self, name: tuple[str, str]) -> None:
        self._tags.pop(name, None)
        self._transport.undo_at_close.pop(name, None)

    async def _undo(self, request: Request) -> None:
        """Keep the request from starting later, and kill the sandbox if it has made one."""

        async def void(scheduler: Scheduler) -> pb.Sandbox:
            reply = await scheduler.call("CreateBatch", request.as_void_batch(), pb.Answers, QUICK)
            if reply.answers[0].HasField("error"):
                raise from_answer(reply.answers[0].error)
            return reply.answers[0].sandbox

        try:
            async with asyncio.timeout(min(SETTLE_CREATES_S, self._transport.patience_s)):
                # These say that the sandbox has ended, is another request's, or could never be.
                with contextlib.suppress(BadRequest, Conflict, Forbidden, Expired, SandboxLost):
                    sandbox = self._attach((await self._transport.retry(void)).id)
                    if request.minted or (await sandbox._inspect()).tag == request.tag:
                        await sandbox.kill()
        except TimeoutError:
            raise Unavailable(f"the start of key {request.key!r} could not be undone") from None
