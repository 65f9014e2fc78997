"""One sandbox in the place of a framework's container. The adapters are thin layers over this."""

import asyncio
import contextlib
import copy
import dataclasses
import logging
import time
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import Unpack

from . import _file_by_file
from ._adapters import MEMORY_WITH_NO_LIMIT_MIB, check_scorable, failure_to_start
from ._client import AsyncClient
from ._directories import CLASHES
from ._errors import BadRequest, Conflict, Forbidden, NotFound, SandboxLost, SwarmboxError
from ._sandbox import AsyncSandbox, ExecOptions
from ._transfers import CopyFailed, download_file, upload_file
from ._types import MAX_FROZEN_S, ExecResult, Exit, Job

MAX_OUTPUT_BYTES = 16 << 20
WEB_PORTS = 80, 443
# For a task that names no limit, and so has the whole host under Docker.
_CPU_WITH_NO_LIMIT_MILLIS, _CPU_REQUEST_MILLIS = 4000, 1000
_DISK_WITH_NO_LIMIT_MIB, _DISK_REQUEST_MIB = 64 << 10, 4 << 10
_MAX_DOWNLOAD_BYTES = _DISK_WITH_NO_LIMIT_MIB << 20
# A framework's timers run on while a trial waits for the platform.
_MAX_WAIT_S, _MAX_WAITING_SHARE = 5.0, 0.1
# It prints the user and group that a missing directory is to have.
_OWNER_IF_MISSING = (
    '[ -d "$0" ] || while read -r name id _; do case $name in Uid:|Gid:) echo "$id";; esac; '
    "done </proc/self/status"
)


class Mark:
    """Says why a trial must not be scored, if it must not. Its sandboxes share one."""

    error: SwarmboxError | None = None

    def spoil(self, error: SwarmboxError) -> None:
        self.error = self.error or copy.copy(error)

    def check(self) -> None:
        if self.error:
            raise copy.copy(self.error)


class Trial:
    """Once the platform has spoiled a trial, every later call raises.

    A framework may cancel the call that was spoiled, or catch its error and go on. Its grader must
    then fail too.
    """

    def __init__(self, run: str, no_memory_limit: str) -> None:
        """`no_memory_limit` begins the error for a task that needed more than it was given."""
        self.mark = Mark()
        self.sandbox_id = self.workdir = ""
        self._run, self._no_memory_limit = run, no_memory_limit
        self._client: AsyncClient | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        self._names_memory = self._was_cancelled = False
        self._started_at = self._waited_before_s = 0.0
        self._downloaded_files: set[Path] = set()
        self._downloaded_directories: set[Path] = set()

    @property
    def client(self) -> AsyncClient:
        """A client belongs to one event loop, and some frameworks make a loop for each call."""
        if not self._client or self._loop is not asyncio.get_running_loop():
            self._waited_before_s = self._waited_s
            self._client, self._loop = AsyncClient(), asyncio.get_running_loop()
        return self._client

    @property
    def sandbox(self) -> AsyncSandbox:
        if not self.sandbox_id:
            raise RuntimeError("the environment has not been started")
        return self.client.attach(self.sandbox_id)

    async def start(self, job: Job, workdir: str | None, default_workdir: str = "") -> AsyncSandbox:
        """`default_workdir` is used if neither `workdir` nor the image names one."""
        job = dataclasses.replace(job, idle=True)
        self._names_memory = bool(job.memory_mib)
        job.memory_mib = job.memory_mib or MEMORY_WITH_NO_LIMIT_MIB
        if not job.cpu_millis:
            job.cpu_request_millis = job.cpu_request_millis or _CPU_REQUEST_MILLIS
            job.cpu_millis = max(job.cpu_request_millis, _CPU_WITH_NO_LIMIT_MILLIS)
        if job.image and not job.disk_mib:
            job.disk_request_mib = job.disk_request_mib or _DISK_REQUEST_MIB
            job.disk_mib = max(job.disk_request_mib, _DISK_WITH_NO_LIMIT_MIB)
        sandbox = await self.client.start(job, run=self._run, progress=False)
        self.sandbox_id, self._started_at = sandbox.id, time.monotonic()
        self._waited_before_s -= self._waited_s  # a wait for room takes none of the agent's time
        self.workdir = workdir or ""
        if default_workdir and not workdir:
            images = (await self.exec(["sh", "-c", 'printf %s "$PWD"'])).stdout.decode()
            self.workdir = default_workdir if images == "/" else images
        if self.workdir:
            await self._make_workdir(self.workdir, "root" if job.image else "")
        return sandbox

    async def _make_workdir(self, path: str, maker: str) -> None:
        done = await self.exec(["sh", "-c", _OWNER_IF_MISSING, path])
        if owner := ":".join(done.stdout.decode().split()):
            make = 'mkdir -p -- "$0"' + (' && chown -- "$1" "$0"' if maker else "")
            done = await self.exec(["sh", "-c", make, path, owner], user=maker)
        if not done.ok:
            raise OSError(f"cannot make {path}: {done.stderr.decode(errors='replace')}")

    async def stop(self, *_: object) -> None:
        sandbox_id, self.sandbox_id = self.sandbox_id, ""
        client, self._client = self.client, None
        async with client, client.attach(sandbox_id) if sandbox_id else contextlib.nullcontext():
            pass

    __aexit__ = stop

    @contextlib.asynccontextmanager
    async def calling(self) -> AsyncIterator[AsyncSandbox]:
        """Surround every use of the sandbox."""
        self.mark.check()
        try:
            try:
                yield self.sandbox
            except (BadRequest, Conflict, Forbidden, NotFound, OSError):
                await self.audit()  # the sandbox's own state may explain these
                raise
            await self.audit()
        except asyncio.CancelledError:
            self._was_cancelled = True
            raise
        except SwarmboxError as error:
            if not isinstance(error, BadRequest | Conflict | Forbidden | NotFound):
                self.mark.spoil(error)
            raise

    async def audit(self) -> None:
        """Raise if anything that has befallen the sandbox, in a call or between two, spoils it."""
        if not self.sandbox_id:  # a call in the background has ended with it
            return
        try:
            details = await self.sandbox._inspect()
        except SwarmboxError as error:  # no program can end an idle sandbox
            self.mark.spoil(error)
            raise
        usage, lived_s = details.usage, time.monotonic() - self._started_at
        waited_s, allowed_s = self._waited_s, _MAX_WAIT_S
        if self._was_cancelled:  # a timer has fired, and a stall does not extend a framework's
            waited_s, allowed_s = waited_s + usage.stalled_s, MAX_FROZEN_S
        if usage.frozen_s > MAX_FROZEN_S:
            self._lose(f"the platform froze the sandbox for {usage.frozen_s:.1f} s")
        elif waited_s > max(allowed_s, _MAX_WAITING_SHARE * lived_s):
            self._lose(f"the trial waited for the platform for {waited_s:.1f} s of {lived_s:.1f}")
        elif details.memory_kills and not self._names_memory:
            self._lose(f"{self._no_memory_limit}, and needed over {MEMORY_WITH_NO_LIMIT_MIB} MiB")
        self.mark.check()

    def check(self, done: Exit) -> None:
        """Raise if a command's outcome spoils the trial."""
        try:
            check_scorable(done)
        except SwarmboxError as error:
            self.mark.spoil(error)
        self.mark.check()

    async def exec(
        self,
        command: Sequence[str],
        *,
        max_output_bytes: int = MAX_OUTPUT_BYTES,
        **options: Unpack[ExecOptions],
    ) -> ExecResult:
        async with self.calling() as sandbox:
            done = failure_to_start(command) or await sandbox.exec(
                command, max_output_bytes=max_output_bytes, **options
            )
            self.check(done)
        return done

    async def upload_file(self, source: Path, target: str) -> None:
        async with self.calling() as sandbox:
            try:
                await upload_file(sandbox, source, target, "root")
            except CopyFailed:
                await _file_by_file.upload_file(sandbox, source, target, "root")

    async def upload_directory(self, source: Path, target: str) -> None:
        async with self.calling() as sandbox:
            try:
                await sandbox.upload(source, target, user="root")
            except CopyFailed:  # an agent that has broken tar must still be graded
                await _file_by_file.upload(sandbox, source, target, "root")

    async def download_file(self, source: str, target: Path) -> None:
        async with self._downloading(source, target) as sandbox:
            await download_file(sandbox, source, target, "root", _MAX_DOWNLOAD_BYTES)
            self._downloaded_files.add(target)

    async def download_directory(self, source: str, target: Path) -> None:
        async with self._downloading(source, target) as sandbox:
            limit = _MAX_DOWNLOAD_BYTES
            left_out = None
            # No disk is larger than the limit, so only the agent's sparse files can be.
            if not await _file_by_file.is_too_large(sandbox, source, "root", limit):
                with contextlib.suppress(CopyFailed):
                    left_out = await sandbox.download(source, target, user="root", max_bytes=limit)
            if left_out is None:
                left_out = await _file_by_file.download(sandbox, source, target, "root", limit)
            self._downloaded_directories.add(target)
        if left_out:
            logging.getLogger("swarmbox").warning(
                "the download of %s left out %d entries, such as %.200r, that are links "
                "to outside it, special files, unreadable or too large",
                source,
                len(left_out),
                left_out[0],
            )

    @contextlib.asynccontextmanager
    async def _downloading(self, source: str, target: Path) -> AsyncIterator[AsyncSandbox]:
        """Frameworks take a failed download for a file that the agent did not make."""
        async with self.calling() as sandbox:
            try:
                yield sandbox
            except OSError as error:
                if error.errno in CLASHES and self._has_shaped(target):
                    raise CopyFailed(f"an earlier download is in the way: {error}") from error
                if not isinstance(error, CopyFailed):
                    self._lose(f"{source} could not be copied out of the sandbox: {error}")
                raise

    def _has_shaped(self, path: Path) -> bool:
        """Whether the sandbox has chosen what kind of file is at a local path, or above it."""
        above = self._downloaded_directories
        return path in self._downloaded_files or any(map(path.is_relative_to, above))

    @property
    def _waited_s(self) -> float:
        return self._waited_before_s + (self._client._transport.waited_s if self._client else 0)

    def _lose(self, why: str) -> None:
        self.mark.spoil(SandboxLost(why))


def as_text(done: ExecResult) -> tuple[int, str, str]:
    """Return its exit code, stdout and stderr. A command whose output was cut has failed."""
    stdout, stderr = done.stdout.decode(errors="replace"), done.stderr.decode(errors="replace")
    if done.truncated:
        stderr += f"\n[swarmbox: the output was cut at {MAX_OUTPUT_BYTES} bytes]\n"
        return done.exit_code or 1, stdout, stderr
    return done.exit_code, stdout, stderr
