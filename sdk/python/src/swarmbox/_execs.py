"""Sends the execs that are asked for together in one call, since a call costs more than an exec."""

import asyncio
import copy
import itertools
import secrets
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Literal, TypedDict

from ._command import FOLLOWING, Collector, follow
from ._errors import SwarmboxError, Unavailable, from_answer
from ._inside import Inside
from ._proto import api_pb2 as pb
from ._request import field_head
from ._types import ExecResult

_MAX_BATCH_EXECS = 100  # the platform's limit
_MAX_BATCH_BYTES = 48 << 10  # a larger exec goes alone


class ExecOptions(TypedDict, total=False):
    key: str
    """Names the command in its sandbox: one key gives one execution. Minted if not set."""
    stdin: bytes | str
    cwd: str
    """Absolute, or relative to the working directory."""
    env: Mapping[str, str]
    """Laid over the sandbox's environment."""
    timeout_s: float
    """By default, until the sandbox ends."""
    cpu_time_s: float
    """The CPU time that it and its descendants may use. By default there is no limit."""
    user: str
    """In a sandbox that has an image, whom to run as. By default, the sandbox's user."""
    output_is_verdict: bool
    """As in `Job`."""
    shown_as: Sequence[str]
    """What the sandbox's history shows in place of the command, if that is only a wrapper."""
    background: bool
    """It neither waits for its sandbox's full CPU request nor holds that."""
    kill_scope: Literal["session", "process", "descendants"]
    """What a timeout or a cancellation kills. By default its descendants, but for daemons that have
    left its session. "process" spares all that it has started, as Docker and E2B do."""


@dataclass(slots=True)
class _Exec:
    encoded: bytes
    collector: Collector
    done: asyncio.Future[ExecResult | Exception]

    def end(self, outcome: ExecResult | Exception) -> None:
        if not self.done.done():  # its caller may have gone
            self.done.set_result(outcome)


class Execs:
    def __init__(self, inside: Inside) -> None:
        self._inside = inside
        self._transport = inside.transport
        self._waiting: list[_Exec] = []
        self._key_prefix = secrets.token_urlsafe(12)
        self._key_numbers = itertools.count()

    def mint_key(self) -> str:
        return f"{self._key_prefix}-{next(self._key_numbers)}"

    def has_minted(self, key: str) -> bool:
        return key.startswith(self._key_prefix)

    async def run(self, request: pb.ExecRequest, max_output_bytes: int) -> ExecResult:
        """Run a command that has a key to its end. If its batch breaks, it carries on alone."""
        loop = asyncio.get_running_loop()
        await self._transport.connect()
        await self._inside.settle(request.id)
        if self._transport.pool.is_out_of_some_reach(request.id):  # a batch may go any way
            return await Collector(max_output_bytes).take_all(follow(self._inside, request))
        if not self._waiting:
            loop.call_soon(self._send_waiting)
        one = _Exec(request.SerializeToString(), Collector(max_output_bytes), loop.create_future())
        self._waiting.append(one)
        with self._transport.pool.calling(request.id):
            outcome = await one.done
        if isinstance(outcome, ExecResult):
            return outcome
        if isinstance(outcome, SwarmboxError) and outcome.retryable:
            request.offset = one.collector.offset
            return await one.collector.take_all(follow(self._inside, request, outcome))
        raise outcome

    def _send_waiting(self) -> None:
        waiting, self._waiting = self._waiting, []
        batch: list[_Exec] = []
        size_bytes = 0
        for one in waiting:
            size_bytes += len(one.encoded)
            if len(batch) == _MAX_BATCH_EXECS or (batch and size_bytes > _MAX_BATCH_BYTES):
                self._send(batch)
                batch, size_bytes = [], len(one.encoded)
            batch.append(one)
        self._send(batch)

    def _send(self, batch: list[_Exec]) -> None:
        def ended(call: asyncio.Task[Exception]) -> None:
            failure = Unavailable("the client was closed") if call.cancelled() else call.result()
            for one in unfinished.values():
                one.end(copy.copy(failure))

        unfinished = dict(enumerate(batch))
        self._transport.spawn(self._call(unfinished)).add_done_callback(ended)

    async def _call(self, unfinished: dict[int, _Exec]) -> Exception:
        """Make one call, and return the error for any exec that it leaves unfinished."""
        number = pb.ExecBatchRequest.REQUESTS_FIELD_NUMBER
        encoded = b"".join(
            field_head(number, len(e.encoded)) + e.encoded for e in unfinished.values()
        )
        try:
            self._transport.check_open()
            scheduler = self._transport.pool.pick()
            with scheduler.stream("ExecBatch", encoded, pb.ExecBatchEvents, FOLLOWING) as stream:
                while unfinished and (some := await stream.read()):
                    for item in some.events:
                        _take(unfinished, item)
        except Exception as error:  # of any kind, or its execs would wait for ever
            return error
        if not unfinished:
            self._transport.budget.succeeded()
        return Unavailable("the command's output ended before its exit")


def _take(unfinished: dict[int, _Exec], item: pb.ExecBatchEvents.Item) -> None:
    if item.index not in unfinished:
        return  # it has failed here, and its command prints on
    collector = unfinished[item.index].collector
    outcome: ExecResult | Exception | None
    try:
        outcome = from_answer(item.error) if item.HasField("error") else collector.take(item.event)
    except Exception as error:  # such as a bad `max_output_bytes`, which must spoil no other exec
        outcome = error
    if outcome:
        unfinished.pop(item.index).end(outcome)
