"""One live sandbox, for multi-turn rollouts."""

import asyncio
import contextlib
import copy
import secrets
import signal
from collections.abc import AsyncGenerator, Awaitable, Callable, Iterator, Sequence
from typing import Unpack

from . import _entrypoint, _waits
from ._command import MAX_OUTPUT_BYTES, AsyncCommand, as_output, follow
from ._directories import MAX_DOWNLOAD_BYTES, LocalPath, download, download_one, upload
from ._errors import BadRequest, Conflict, Expired, Forbidden, NotFound, SandboxLost, SwarmboxError
from ._execs import ExecOptions, Execs
from ._files import FILE_WAIT_S, RemoteFile
from ._inside import Inside
from ._logs import Stats, read_logs, read_stats
from ._pause import set_paused
from ._proto import api_pb2 as pb
from ._recovery import Origin, Restart, loss_of
from ._scheduler import Manner
from ._shell import AsyncShell
from ._transfers import kind_of
from ._transport import Block, reading
from ._types import (
    ExecResult,
    Exit,
    Job,
    Output,
    Reason,
    Result,
    State,
    from_service,
    to_argv,
    to_bytes,
)

_RAISING = Manner(wait_s=2)  # the platform waits so long for room
_KILL_AT_CLOSE_S = 5.0


class AsyncSandbox(Block):
    """Made by `AsyncClient.start` or `attach`. Leaving its `with` block kills it."""

    def __init__(
        self,
        inside: Inside,
        execs: Execs,
        sandbox_id: str,
        start_fork: Callable[[pb.CreateRequest, str | None], Awaitable["AsyncSandbox"]],
        restart: Restart,
    ) -> None:
        self._restart = restart
        self._origin: Origin | None = None  # if it has an image, and this client started it
        self._start_fork = start_fork
        self.id = sandbox_id
        self._inside = inside
        self._transport = inside.transport
        self._execs = execs
        self._detached = False
        self._service = ""

    def service(self, name: str) -> "AsyncSandbox":
        """Return a group, with its commands, files and ports those of one service.

        Its other calls, such as `kill`, are the whole group's. Its `with` block kills nothing.
        """
        view = copy.copy(self)
        view._service, view._detached = name, True
        return view

    async def stop_service(self, name: str) -> ExecResult:
        """Kill one service of a group, which goes on. Return its first 64 KiB of output."""
        request = pb.StopServiceRequest(id=self.id, service=name)
        async with self._inside.calling(self.id):
            status = await self._transport.call("StopService", request, pb.ServiceStatus)
        return from_service(status)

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

    async def run_entrypoint(self, entrypoint: Sequence[str] | None = None) -> None:
        """Start the image's entrypoint, if it has one, as Docker does for a container that idles.

        This waits until it runs the command that it was given, or for 5 s, since some never do.
        If it ends first, which would end a container, this raises `Conflict`, or `SandboxLost` if
        the platform may have caused that. One that is only a shell starts nothing, and is left out.

        `entrypoint` takes the place of the image's, as Docker's `--entrypoint` does.
        """
        await _entrypoint.run(self, entrypoint)

    def command(self, key: str) -> AsyncCommand:
        """Use a command that was started elsewhere."""
        return AsyncCommand(self._inside, self.id, key)

    def logs(self, *, follow: bool = False) -> AsyncGenerator[Output, None]:
        """Yield what its own program has printed, or with `follow` all that it prints.

        That is the output that its result has, so it stops at `max_result_bytes`.
        """
        return read_logs(self._inside, self.id, self._service, follow)

    async def stats(self, *, window_s: float = 0) -> Stats:
        """Read what it uses. Its CPU is measured for `window_s`, or is the mean since its start."""
        return await read_stats(self._inside, self.id, self._service, window_s)

    async def url(self, port: int) -> str:
        """Return where a scheduler passes HTTP and WebSockets on to a port inside the sandbox."""
        await self._transport.connect()
        await self._inside.settle(self.id)
        return self._transport.pool.pick().url_of(self.id, port, self._service)

    async def set_timeout(self, timeout_s: float) -> None:
        """Move the sandbox's deadline to so long from now, which may be earlier or later."""
        async with self._inside.changing(self.id) as call:
            request = pb.SetTimeoutRequest(id=self.id, timeout_s=timeout_s, call=call)
            await self._transport.call("SetTimeout", request, pb.Details)

    async def set_cpu_request(self, millis: int) -> None:
        """Change the CPU that is reserved for it, up to its full request, and wait for that.

        The full request waits in turn, and goes on waiting if this is cancelled.
        """
        async with self._inside.changing(self.id) as call:
            request = pb.SetCpuRequestRequest(id=self.id, cpu_request_millis=millis, call=call)
            while True:
                details = await self._transport.call("SetCpuRequest", request, pb.Details, _RAISING)
                if details.awaited_cpu_request_millis != millis:
                    break
        if details.cpu_request_millis < millis:
            raise Conflict("a later call has lowered the sandbox's CPU request")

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
        """Read a file of up to 100 MiB, by default as the sandbox's user. See also `download`."""
        request = pb.ReadFileRequest(id=self.id, service=self._service, path=path, user=user)
        async with self._inside.calling(self.id):
            file = await self._transport.call("ReadFile", request, pb.File, reading(FILE_WAIT_S))
        return file.content

    async def write_file(
        self, path: str, content: bytes | str, *, executable: bool = False, user: str = ""
    ) -> None:
        """Write a file, and its parent directories. `user` is as for `exec`."""
        data = to_bytes(content)

        async def read_at(offset: int, size: int) -> bytes:
            return data[offset : offset + size]

        await self._file(path, user).write(len(data), read_at, executable=executable)

    def _file(self, path: str, user: str) -> RemoteFile:
        return RemoteFile(self._inside, self.id, self._service, user, path)

    async def snapshot(self, *, key: str = "", keep_s: float = 0, end: bool = False) -> str:
        """Make an image of its files, but not of its processes, and return that for `Job.image`.

        The same key gives the same snapshot. By default it is kept as long as the run's results.
        With `end`, the sandbox is killed at that same instant, so its files need no copy.
        """
        return (await self._snapshot(key, keep_s, end)).image

    async def fork(self, n: int = 1, *, key: str = "", end: bool = False) -> list["AsyncSandbox"]:
        """Start `n` idle sandboxes that have copies of its files, but none of its processes.

        They have its run, limits, environment, user, labels and network. While it lives, the same
        key gives the same sandboxes. Without a key, a failure or a cancellation kills them all.
        `end` is as in `snapshot`.
        """
        if n < 0:
            raise ValueError("n must not be negative")
        snapshot = await self._snapshot(key, 0, end)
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

    async def recover(self, job: Job | None = None) -> "AsyncSandbox":
        """Go on after `SandboxLost`, if its worker had notice and saved it.

        This returns a new sandbox with its settings and files. **Its processes were not kept**:
        its own command starts again, and servers and shells are gone. A call that failed may have
        been done in part. If its network had been set since its start, the new one has none.

        Every call gives the same sandbox. It raises `SandboxLost` if there is no snapshot. `job`
        has the settings, and is needed only by a sandbox that came from `attach`.
        """
        lost = await _waits.for_loss(self)
        if lost.state != pb.lost:
            raise Conflict(f"sandbox {self.id} is {pb.State.Name(lost.state)}, and not lost")
        if not lost.notice.snapshot:
            raise loss_of(lost)
        origin = Origin(job) if job else self._origin
        if not origin:
            raise ValueError("a sandbox that came from attach needs the job that it had")
        return await self._restart(origin.after(lost.notice), lost.run)

    async def _snapshot(self, key: str, keep_s: float, end: bool) -> pb.Snapshot:
        key = key or secrets.token_urlsafe(16)
        request = pb.CreateSnapshotRequest(id=self.id, key=key, keep_s=keep_s, end=end)
        async with self._inside.calling(self.id):
            how = reading(FILE_WAIT_S)
            return await self._transport.call("CreateSnapshot", request, pb.Snapshot, how)

    async def upload(self, source: LocalPath, target: str, *, user: str = "") -> None:
        """Copy a local file, or the contents of a directory, of any size.

        Directories are made if need be. A file goes into `target` if that is one.
        """
        await upload(self, source, target, user)

    async def download(
        self, source: str, target: LocalPath, *, user: str = "", max_bytes: int = MAX_DOWNLOAD_BYTES
    ) -> list[str]:
        """Copy a file, or the contents of a directory, to this machine, as `upload` does.

        Devices, pipes, links that lead out of it, names that this machine refuses and files whose
        place a directory with entries has are left out, and their names are returned.
        """
        if not source.endswith("/") and await kind_of(self._file(source, user)) == "file":
            await download_one(self, source, target, user, max_bytes)
            return []
        return await download(self, source, target, user, max_bytes)

    async def state(self) -> State:
        return State(pb.State.Name((await self._get()).state))

    async def result(self) -> Result:
        """Wait for the sandbox's own command to end, and for its result to be stored."""
        return await _waits.for_result(self)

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
                request = pb.SignalExecRequest(
                    id=self.id, key=key, signal=signal.SIGKILL, cancel=True
                )
                await self._transport.call("SignalExec", request, pb.Empty)

    def _check_not_closed_on(self, reason: Reason) -> None:
        """A kill by the client's close is not the command's own ending."""
        if reason is Reason.KILLED:
            self._transport.check_not_closing()

    def _exec_request(self, command: Sequence[str], options: ExecOptions) -> pb.ExecRequest:
        if "stdin" in options:
            options["stdin"] = to_bytes(options["stdin"])
        options["key"] = options.get("key") or self._execs.mint_key()
        request = pb.ExecRequest(id=self.id, command=to_argv(command), **options)  # type: ignore[arg-type]
        request.service = self._service
        return request
