"""One sandbox in the place of a framework's container. The providers are thin layers over this."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Sequence
from pathlib import Path
from typing import Unpack

from ._adapters import MEMORY_WITH_NO_LIMIT_MIB, check_scorable, failure_to_start
from ._client import AsyncClient
from ._errors import SandboxLost
from ._sandbox import AsyncSandbox, ExecOptions
from ._types import ExecResult, Exit, Job

MAX_OUTPUT_BYTES = 16 << 20
WEB_PORTS = 80, 443
# For a task that names no limit, and so has the whole host under Docker.
_CPU_WITH_NO_LIMIT_MILLIS, _CPU_REQUEST_MILLIS = 4000, 1000
_DISK_WITH_NO_LIMIT_MIB, _DISK_REQUEST_MIB = 64 << 10, 4 << 10


class Trial:
    """Once the platform has spoiled a command, every later one raises.

    An agent may catch the first error and go on, and its grader must then fail too.
    """

    def __init__(self, run: str, no_memory_limit: str) -> None:
        """`no_memory_limit` begins the error for a task that needed more than it was given."""
        self._run, self._no_memory_limit = run, no_memory_limit
        self._undo = contextlib.AsyncExitStack()
        self._client: AsyncClient | None = None
        self._started: AsyncSandbox | None = None
        self._spoiled: SandboxLost | None = None
        self._names_memory = False

    @property
    def client(self) -> AsyncClient:
        if not self._client:
            self._client = self._undo.push_async_exit(AsyncClient())
        return self._client

    @property
    def is_started(self) -> bool:
        return self._started is not None

    @property
    def sandbox(self) -> AsyncSandbox:
        if not self._started:
            raise RuntimeError("the environment has not been started")
        return self._started

    async def start(self, job: Job, workdir: str | None) -> None:
        job = dataclasses.replace(job, idle=True)
        self._names_memory = bool(job.memory_mib)
        job.memory_mib = job.memory_mib or MEMORY_WITH_NO_LIMIT_MIB
        if not job.cpu_millis:
            job.cpu_millis, job.cpu_request_millis = _CPU_WITH_NO_LIMIT_MILLIS, _CPU_REQUEST_MILLIS
        if not job.disk_mib:
            job.disk_mib, job.disk_request_mib = _DISK_WITH_NO_LIMIT_MIB, _DISK_REQUEST_MIB
        sandbox = await self.client.start(job, run=self._run, progress=False)
        self._started = await self._undo.enter_async_context(sandbox)
        if workdir and not (done := await self.exec(["mkdir", "-p", workdir], user="root")).ok:
            raise OSError(f"cannot make {workdir}: {done.stderr.decode(errors='replace')}")

    async def stop(self) -> None:
        self._started = self._client = None
        await self._undo.aclose()

    async def exec(self, command: Sequence[str], **options: Unpack[ExecOptions]) -> ExecResult:
        done = failure_to_start(command) or await self.sandbox.exec(
            command, max_output_bytes=MAX_OUTPUT_BYTES, **options
        )
        self.check(done)
        return done

    async def upload_file(self, source: Path, target: str) -> None:
        def read() -> tuple[bytes, bool]:
            return source.read_bytes(), bool(source.stat().st_mode & 0o100)

        content, executable = await asyncio.to_thread(read)
        await self.sandbox.write_file(target, content, executable=executable, user="root")

    async def download_file(self, source: str, target: Path) -> None:
        def write(content: bytes) -> None:
            target.parent.mkdir(parents=True, exist_ok=True)
            target.write_bytes(content)

        await asyncio.to_thread(write, await self.sandbox.read_file(source, user="root"))

    def check(self, done: Exit) -> None:
        try:
            check_scorable(done)
        except SandboxLost as error:
            self._spoiled = error
        if done.memory_kills and not self._names_memory:
            self._spoiled = SandboxLost(
                f"{self._no_memory_limit}, and needed over {MEMORY_WITH_NO_LIMIT_MIB} MiB"
            )
        if self._spoiled:
            raise self._spoiled


def as_text(done: ExecResult) -> tuple[int, str, str]:
    """Return its exit code, stdout and stderr. A command whose output was cut has failed."""
    stdout, stderr = done.stdout.decode(errors="replace"), done.stderr.decode(errors="replace")
    if done.truncated:
        stderr += f"\n[swarmbox: the output was cut at {MAX_OUTPUT_BYTES} bytes]\n"
        return done.exit_code or 1, stdout, stderr
    return done.exit_code, stdout, stderr
