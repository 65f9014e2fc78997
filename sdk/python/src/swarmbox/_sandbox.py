"""One live sandbox, for multi-turn rollouts."""

import asyncio
import contextlib
import math
import secrets
import signal
import time
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator, Mapping, Sequence
from typing import TypedDict, Unpack

from ._command import MAX_OUTPUT_BYTES, AsyncCommand, as_output, follow
from ._directories import MAX_DOWNLOAD_BYTES, LocalPath, download, upload
from ._errors import (
    BadRequest,
    Conflict,
    Expired,
    Forbidden,
    NotFound,
    SandboxLost,
    SwarmboxError,
    Unavailable,
)
from ._execs import Execs
from ._inside import Inside
from ._pause import set_paused
from ._proto import api_pb2 as pb
from ._scheduler import Manner
from ._shell import AsyncShell
from ._transport import Block, reading
from ._types import (
    ExecResult,
    Exit,
    Output,
    Reason,
    Result,
    State,
    from_result,
    to_argv,
    to_bytes,
)

_FILE_WAIT_S = 60.0  # for up to 100 MiB
# A write may be large, so it stays with a scheduler that is only slow.
_WRITING = Manner(_FILE_WAIT_S, grace_s=math.inf, bulk=True)
_RESULT_WAIT_S = 2.0
_KILL_AT_CLOSE_S = 5.0
_ENTRYPOINT_KEY = "swarmbox.entrypoint"
_ENTRYPOINT_IS_UP = "swarmbox: the entrypoint has run"
_ENTRYPOINT_WAIT_S = 5.0
_ENTRYPOINT_TAIL_BYTES = 2000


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


class AsyncSandbox(Block):
    """Made by `AsyncClient.start` or `attach`. Leaving its `with` block kills it."""

    def __init__(
        self,
        inside: Inside,
        execs: Execs,
        sandbox_id: str,
        start_fork: Callable[[pb.CreateRequest, str | None], Awaitable["AsyncSandbox"]],
    ) -> None:
        self._start_fork = start_fork
        self.id = sandbox_id
        self._inside = inside
        self._transport = inside.transport
        self._execs = execs
        self._detached = False

    async def exec(
        self,
        command: Sequence[str],
        *,
        max_output_bytes: int = MAX_OUTPUT_BYTES,
        **options: Unpack[ExecOptions],
    ) -> ExecResult:
        """Run a command to its end. Of each stream, the first `max_output_bytes` are kept.

        It runs once, whichever scheduler dies. Cancelling this kills it. So does a failure,
        unless it has a `key` by which to find it again.
        """
        request = self._exec_request(command, options)
        with self._starting(request, cancel_kills=True):
            done = await self._execs.run(request, max_output_bytes)
        self._check_not_closed_on(done.reason)
        return done

    async def stream(
        self, command: Sequence[str], **options: Unpack[ExecOptions]
    ) -> AsyncGenerator[Output | Exit, None]:
        """Like `exec`, but yield output as it is printed, then the exit. Closing this kills it."""
        request = self._exec_request(command, options)
        with self._starting(request, cancel_kills=True):
            async with contextlib.aclosing(as_output(follow(self._inside, request))) as events:
                async for event in events:
                    if isinstance(event, Output):
                        yield event
        assert isinstance(event, Exit)
        self._check_not_closed_on(event.reason)
        yield event  # the exit, after which there is nothing to kill

    async def spawn(
        self,
        command: Sequence[str],
        *,
        open_stdin: bool = False,
        terminal: tuple[int, int] | None = None,
        **options: Unpack[ExecOptions],
    ) -> AsyncCommand:
        """Start a command, and return as soon as it has started.

        With `open_stdin`, or a `terminal` of (rows, columns), it can be written to.
        If this fails or is cancelled, the command is killed, unless it has a `key`.
        """
        request = self._exec_request(command, options)
        request.open_stdin = open_stdin
        if terminal:
            request.terminal.rows, request.terminal.columns = terminal
        with self._starting(request, cancel_kills=False):
            async with contextlib.aclosing(follow(self._inside, request)) as events:
                await anext(events)
        return AsyncCommand(self._inside, self.id, request.key, starter=secrets.token_urlsafe(12))

    def shell(self, name: str = "", *, user: str = "") -> AsyncShell:
        """Return a bash whose directory, variables and functions last from one command to the next.

        With the same `name`, any process gets the same one.
        """
        return AsyncShell(self, name or secrets.token_hex(8), user)

    async def run_entrypoint(self) -> None:
        """Start the image's entrypoint, if it has one, as Docker does for a container that idles.

        This waits until it runs the command that it was given, or for 5 s, since some never do.
        If it ends first, which would end a container, this raises `Conflict`, or `SandboxLost` if
        the platform may have caused that.
        """
        entrypoint = (await self._inspect()).entrypoint
        if not entrypoint:
            return
        # In two parts, so that an entrypoint which prints its arguments does not say it.
        first, rest = _ENTRYPOINT_IS_UP.split(maxsplit=1)
        idle = ["sh", "-c", f"echo {first} '{rest}'; exec sleep infinity"]
        request = self._exec_request([*entrypoint, *idle], {"key": _ENTRYPOINT_KEY})
        request.drop_unread = True
        tail = b""
        async with contextlib.aclosing(follow(self._inside, request)) as events:
            event = await anext(events)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_ENTRYPOINT_WAIT_S):
                    while not event.HasField("exit"):
                        tail = tail[-_ENTRYPOINT_TAIL_BYTES:] + event.stdout + event.stderr
                        if _ENTRYPOINT_IS_UP.encode() in tail:
                            return
                        event = await anext(events)
        if why := event.exit.unscorable:
            raise SandboxLost(f"the image's entrypoint ended after the platform held it up: {why}")
        if event.HasField("exit"):
            said = (tail + event.stdout + event.stderr)[-_ENTRYPOINT_TAIL_BYTES:]
            raise Conflict(
                f"the image's entrypoint {list(entrypoint)} ended with code "
                f"{event.exit.exit_code}: {said.decode(errors='replace')}"
            )

    def command(self, key: str) -> AsyncCommand:
        """Use a command that was started elsewhere."""
        return AsyncCommand(self._inside, self.id, key)

    async def url(self, port: int) -> str:
        """Return where a scheduler passes HTTP and WebSockets on to a port inside the sandbox."""
        await self._transport.connect()
        await self._inside.settle(self.id)
        return self._transport.pool.pick().url_of(self.id, port)

    async def set_timeout(self, timeout_s: float) -> None:
        """Move the sandbox's deadline to so long from now, which may be earlier or later."""
        async with self._inside.changing(self.id) as call:
            request = pb.SetTimeoutRequest(id=self.id, timeout_s=timeout_s, call=call)
            await self._transport.call("SetTimeout", request, pb.Details)

    async def set_network(self, allow_network: Sequence[str]) -> None:
        """Replace what the sandbox may reach, and reset its connections to anything else."""
        if isinstance(allow_network, str):
            raise TypeError("allow_network must be a list of destinations, and not one string")
        async with self._inside.changing(self.id) as call:
            request = pb.SetNetworkRequest(id=self.id, allow_network=allow_network, call=call)
            await self._transport.call("SetNetwork", request, pb.Network)

    async def pause(self) -> None:
        """Stop its processes and its timeouts, and give its CPU back.

        New commands and writes wait for the resume, as for room. A command that spans a pause of
        over 0.8 s goes on, but is not `scorable`.
        """
        async with self._inside.calling(self.id):
            await set_paused(self._transport, "Pause", self.id)

    async def resume(self) -> None:
        """Undo `pause`. Like a start, this waits while its worker has no CPU for it."""
        async with self._inside.calling(self.id):
            await set_paused(self._transport, "Resume", self.id)

    async def is_paused(self) -> bool:
        return (await self._get()).paused

    async def refused_destinations(self) -> list[str]:
        """Return the first destinations that its network has kept it from."""
        return list((await self._inspect()).network.refused_destinations)

    async def read_file(self, path: str, *, user: str = "") -> bytes:
        """Read a file of up to 100 MiB, by default as the sandbox's user."""
        request = pb.ReadFileRequest(id=self.id, path=path, user=user)
        async with self._inside.calling(self.id):
            file = await self._transport.call("ReadFile", request, pb.File, reading(_FILE_WAIT_S))
        return file.content

    async def write_file(
        self, path: str, content: bytes | str, *, executable: bool = False, user: str = ""
    ) -> None:
        """Write a file of up to 100 MiB, and its parent directories. `user` is as for `exec`."""
        file = pb.File(path=path, content=to_bytes(content), executable=executable)
        async with self._inside.changing(self.id) as call:
            request = pb.WriteFileRequest(id=self.id, file=file, user=user, call=call)
            await self._transport.call("WriteFile", request, pb.Empty, _WRITING)

    async def snapshot(self, *, key: str = "", keep_s: float = 0) -> str:
        """Make an image of its files, but not of its processes, and return that for `Job.image`.

        The same key gives the same snapshot. By default it is kept as long as the run's results.
        """
        return (await self._snapshot(key, keep_s)).image

    async def fork(self, n: int = 1, *, key: str = "") -> list["AsyncSandbox"]:
        """Start `n` idle sandboxes that have copies of its files, but none of its processes.

        They have its run, limits, environment, user, labels and network. While it lives, the same
        key gives the same sandboxes. Without a key, a failure or a cancellation kills them all.
        """
        if n < 0:
            raise ValueError("n must not be negative")
        snapshot = await self._snapshot(key, 0)
        if not snapshot.HasField("fork"):
            raise Conflict(f"sandbox {self.id} has ended, and its files are in {snapshot.image}")
        keys = [f"{snapshot.image}/{i}" if key else None for i in range(n)]
        starts = [asyncio.ensure_future(self._start_fork(snapshot.fork, each)) for each in keys]
        try:
            return await asyncio.gather(*starts)
        except BaseException:
            for start in starts:
                start.cancel()
            for fork in await asyncio.gather(*starts, return_exceptions=True):
                if isinstance(fork, AsyncSandbox) and not key:
                    fork._kill_soon()
            raise

    async def _snapshot(self, key: str, keep_s: float) -> pb.Snapshot:
        key = key or secrets.token_urlsafe(16)
        request = pb.CreateSnapshotRequest(id=self.id, key=key, keep_s=keep_s)
        async with self._inside.calling(self.id):
            how = reading(_FILE_WAIT_S)
            return await self._transport.call("CreateSnapshot", request, pb.Snapshot, how)

    async def upload(self, source: LocalPath, target: str, *, user: str = "") -> None:
        """Copy the contents of a local directory into one inside, which is made if need be."""
        await upload(self, source, target, user)

    async def download(
        self, source: str, target: LocalPath, *, user: str = "", max_bytes: int = MAX_DOWNLOAD_BYTES
    ) -> list[str]:
        """Copy the contents of a directory inside into a local one.

        Devices, pipes, links that lead out of it, names that this machine refuses and files whose
        place a directory with entries has are left out, and their names are returned.
        """
        return await download(self, source, target, user, max_bytes)

    async def state(self) -> State:
        return State(pb.State.Name((await self._get()).state))

    async def result(self) -> Result:
        """Wait for the sandbox's own command to end, and for its result to be stored."""
        request = pb.WaitRequest(id=self.id, wait_s=_RESULT_WAIT_S)
        how = reading(_RESULT_WAIT_S)
        exited_at = None
        while True:
            with contextlib.suppress(NotFound):
                result = await self._transport.call("GetResult", request, pb.Result, how)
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
        with contextlib.suppress(NotFound, Expired):  # the cluster has forgotten it, so it is dead
            await self._transport.call("Kill", pb.SandboxRequest(id=self.id), pb.Sandbox)

    def detach(self) -> None:
        """Let it outlive its `with` block and its client, until its timeout."""
        self._detached = True

    async def _leave(self) -> None:
        if not self._detached:
            await self.kill()

    def _kill_soon(self) -> None:
        """Kill it in the background. Closing the client waits for that, but not for long."""

        async def kill() -> None:
            with contextlib.suppress(SwarmboxError, TimeoutError):
                async with asyncio.timeout(_KILL_AT_CLOSE_S):
                    await self.kill()

        self._transport.clean_up(kill())

    async def _get(self) -> pb.Sandbox:
        try:
            return await self._transport.call("Get", pb.SandboxRequest(id=self.id), pb.Sandbox)
        except NotFound as error:
            raise SandboxLost(f"the cluster does not know sandbox {self.id}") from error

    async def _inspect(self) -> pb.Details:
        """Raise `Conflict` if it has ended. Its worker knows that before `state` does."""
        async with self._inside.calling(self.id):
            request = pb.SandboxRequest(id=self.id)
            return await self._transport.call("Inspect", request, pb.Details)

    @contextlib.contextmanager
    def _starting(self, request: pb.ExecRequest, *, cancel_kills: bool) -> Iterator[None]:
        """Keep a command that is given up on from starting late, or running on with no owner."""
        minted = self._execs.has_minted(request.key)
        if minted:
            self._transport.check_not_closing()
            self._transport.undo_at_close[request.key] = lambda: self._kill_at_close(request.key)
        try:
            if minted:
                yield
            else:
                with self._inside.numbering(self.id) as call:
                    request.call.CopyFrom(call)
                    yield
        except (BadRequest, Conflict, Forbidden, SandboxLost):
            raise  # it is not running
        except BaseException as error:
            if minted or (cancel_kills and not isinstance(error, Exception)):
                self.command(request.key).kill_soon()
            raise
        finally:
            self._transport.undo_at_close.pop(request.key, None)

    async def _kill_at_close(self, key: str) -> None:
        """Its worker may be gone, which must not hold the close up."""
        with contextlib.suppress(SwarmboxError, TimeoutError):
            async with asyncio.timeout(_KILL_AT_CLOSE_S):
                request = pb.SignalExecRequest(id=self.id, key=key, signal=signal.SIGKILL)
                await self._transport.call("SignalExec", request, pb.Empty)

    def _check_not_closed_on(self, reason: Reason) -> None:
        """A kill by the client's close is not the command's own ending."""
        if reason is Reason.KILLED:
            self._transport.check_not_closing()

    def _exec_request(self, command: Sequence[str], options: ExecOptions) -> pb.ExecRequest:
        if "stdin" in options:
            options["stdin"] = to_bytes(options["stdin"])
        options["key"] = options.get("key") or self._execs.mint_key()
        return pb.ExecRequest(id=self.id, command=to_argv(command), **options)  # type: ignore[arg-type]
