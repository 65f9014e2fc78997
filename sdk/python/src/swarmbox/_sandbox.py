"""One live sandbox, for multi-turn rollouts."""

import contextlib
import time
from collections.abc import AsyncGenerator, AsyncIterator, Mapping, Sequence
from typing import Self, TypedDict, Unpack

from ._errors import Conflict, NotFound, SandboxLost, Unavailable
from ._proto import api_pb2 as pb
from ._transport import CALL_TIMEOUT_S, Transport
from ._types import (
    REASONS,
    ExecResult,
    Exit,
    Output,
    Result,
    State,
    from_result,
    to_argv,
    to_bytes,
)

_FILE_TIMEOUT_S = 60.0  # for up to 100 MiB
_RESULT_WAIT_S = 2.0
_LOST_WITHIN_S = 16.0  # the platform's promise, and a margin


class ExecOptions(TypedDict, total=False):
    stdin: bytes | str
    cwd: str
    """Absolute, or relative to the working directory."""
    env: Mapping[str, str]
    """Laid over the sandbox's environment."""
    timeout_s: float
    """By default, until the sandbox ends."""


class AsyncSandbox:
    """Made by `AsyncClient.start` or `attach`. Leaving its `with` block kills it."""

    def __init__(self, transport: Transport, sandbox_id: str) -> None:
        self.id = sandbox_id
        self._transport = transport

    async def exec(
        self,
        command: Sequence[str],
        *,
        max_output_bytes: int = 16 << 20,
        **options: Unpack[ExecOptions],
    ) -> ExecResult:
        """Run a command to its end. Of each stream, the first `max_output_bytes` are kept.

        It is never sent twice: after `Unavailable`, it may or may not have run.
        """
        stdout, stderr, truncated = bytearray(), bytearray(), False
        async with contextlib.aclosing(self.stream(command, **options)) as events:
            async for event in events:
                if isinstance(event, Exit):
                    code, reason = event.exit_code, event.reason
                    return ExecResult(code, reason, bytes(stdout), bytes(stderr), truncated)
                for kept, piece in (stdout, event.stdout), (stderr, event.stderr):
                    truncated |= len(kept) + len(piece) > max_output_bytes
                    kept.extend(piece[: max_output_bytes - len(kept)])
        raise AssertionError("a stream ends with an exit or an error")

    async def stream(
        self, command: Sequence[str], **options: Unpack[ExecOptions]
    ) -> AsyncGenerator[Output | Exit, None]:
        """Like `exec`, but yield output as it is printed, then the exit. Closing this kills it."""
        request = pb.ExecRequest(
            id=self.id,
            command=to_argv(command),
            stdin=to_bytes(options.get("stdin", b"")),
            cwd=options.get("cwd"),
            env=options.get("env"),
            timeout_s=options.get("timeout_s"),
        )
        call = await self._transport.exec(request)
        async with self._telling_loss(), contextlib.aclosing(call):
            async for event in call:
                if event.stdout or event.stderr:
                    yield Output(event.stdout, event.stderr)
                if event.HasField("exit"):
                    yield Exit(event.exit.exit_code, REASONS[event.exit.reason])
                    return
            raise Unavailable("the command's output ended before its exit")

    async def read_file(self, path: str) -> bytes:
        """Read a file of up to 100 MiB, as the sandbox's user."""
        request = pb.ReadFileRequest(id=self.id, path=path)
        async with self._telling_loss():
            file = await self._transport.call("ReadFile", request, pb.File, _FILE_TIMEOUT_S)
        return file.content

    async def write_file(
        self, path: str, content: bytes | str, *, executable: bool = False
    ) -> None:
        """Write a file of up to 100 MiB as the sandbox's user, making its parent directories."""
        file = pb.File(path=path, content=to_bytes(content), executable=executable)
        request = pb.WriteFileRequest(id=self.id, file=file)
        async with self._telling_loss():
            await self._transport.call("WriteFile", request, pb.Empty, _FILE_TIMEOUT_S)

    async def state(self) -> State:
        return State(pb.State.Name((await self._get()).state))

    async def result(self) -> Result:
        """Wait for the sandbox's own command to end, and for its result to be stored."""
        request = pb.WaitRequest(id=self.id, wait_s=_RESULT_WAIT_S)
        timeout_s = _RESULT_WAIT_S + CALL_TIMEOUT_S
        exited_at = None
        while True:
            with contextlib.suppress(NotFound):
                result = await self._transport.call("GetResult", request, pb.Result, timeout_s)
                return from_result(result, result.key)
            sandbox = await self._get()
            if not sandbox.result_stored and (sandbox.state == pb.lost or sandbox.result_lost):
                raise SandboxLost(f"sandbox {self.id} was lost")
            if sandbox.state == pb.exited:
                exited_at = exited_at or time.monotonic()
                if time.monotonic() - exited_at > self._transport.patience_s:
                    raise Unavailable(f"sandbox {self.id} exited, but its result is not stored")

    async def kill(self) -> None:
        """End the sandbox, unless it has ended."""
        await self._transport.call("Kill", pb.SandboxRequest(id=self.id), pb.Sandbox)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.kill()

    async def _get(self) -> pb.Sandbox:
        return await self._transport.call("Get", pb.SandboxRequest(id=self.id), pb.Sandbox)

    @contextlib.asynccontextmanager
    async def _telling_loss(self) -> AsyncIterator[None]:
        """Tell a sandbox that the platform lost from one that ended by itself."""
        try:
            yield
        except (Conflict, Unavailable) as error:
            # A dead worker breaks calls at once, but its sandboxes are declared lost only later.
            request = pb.WaitRequest(id=self.id, wait_s=_LOST_WITHIN_S)
            timeout_s = _LOST_WITHIN_S + CALL_TIMEOUT_S
            with contextlib.suppress(Unavailable):
                sandbox = await self._transport.call_once("Wait", request, pb.Sandbox, timeout_s)
                if sandbox.state == pb.lost:
                    raise SandboxLost(f"sandbox {self.id} was lost") from error
            raise
