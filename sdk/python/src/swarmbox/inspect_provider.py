"""A sandbox provider for Inspect AI, which finds it by itself: `Task(..., sandbox="swarmbox")`."""

import contextlib
import errno
import os
from collections.abc import AsyncIterator, Iterator
from typing import Any, Literal, overload

import anyio
from inspect_ai.tool import ToolError
from inspect_ai.util import (
    ExecResult,
    OutputLimitExceededError,
    SandboxEnvironment,
    SandboxEnvironmentConfigType,
    SandboxEnvironmentLimits,
    SandboxTimeoutError,
    SandboxUnavailableError,
    SandboxUserUnsupportedError,
    sandboxenv,
)
from pydantic import BaseModel

from ._errors import BadRequest, Conflict, Forbidden, NotFound, mentions
from ._trial import Trial
from ._types import Job, Reason

_RUN = "inspect"
# Inspect's text_editor installs a helper program, which needs what the default root lacks.
_PREPARE = "mkdir -p /var/tmp; [ -e /etc/os-release ] || ln -s ../usr/lib/os-release /etc/"


class SwarmboxConfig(BaseModel, frozen=True, extra="forbid"):
    """The shape of each sample's sandbox. Fields mean what they do in `Job`.

    Inspect writes this to its logs, so a private image's credentials are in the environment:
    SWARMBOX_REGISTRY_USER and SWARMBOX_REGISTRY_PASSWORD.
    """

    cpu_millis: int = 0
    cpu_request_millis: int = 0
    memory_mib: int = 0
    max_processes: int = 0
    timeout_s: float = 6 * 3600
    """For the whole sample, so that a crashed evaluation leaves nothing for ever."""
    image: str = ""
    user: str = ""
    disk_mib: int = 0
    disk_request_mib: int = 0
    root: str = ""
    writable_root: bool = True


@sandboxenv(name="swarmbox")
class SwarmboxEnvironment(SandboxEnvironment):
    """One sandbox for each sample, on the cluster that the environment names."""

    def __init__(self, trial: Trial, *, has_users: bool) -> None:
        super().__init__()
        self._has_users = has_users
        self._trial = trial

    @classmethod
    async def sample_init(
        cls, task_name: str, config: SandboxEnvironmentConfigType | None, metadata: dict[str, str]
    ) -> dict[str, SandboxEnvironment]:
        if config is not None and not isinstance(config, SwarmboxConfig):
            raise TypeError(f"the swarmbox sandbox takes a SwarmboxConfig, not {config!r}")
        shape = (config or SwarmboxConfig()).model_dump()
        job = Job([], idle=True, labels={"task": task_name}, **shape)
        if job.image and "SWARMBOX_REGISTRY_USER" in os.environ:
            password = os.environ.get("SWARMBOX_REGISTRY_PASSWORD", "")
            job.registry_auth = os.environ["SWARMBOX_REGISTRY_USER"], password
        trial = Trial(_RUN, "the sandbox's config names no memory_mib")
        try:
            sandbox = await trial.start(job, None)
            if job.image:
                await sandbox.run_entrypoint()
            else:
                await sandbox.exec(["sh", "-c", _PREPARE])
        except BaseException:
            with anyio.CancelScope(shield=True):
                await trial.stop()
            raise
        return {"default": cls(trial, has_users=bool(job.image))}

    @classmethod
    async def sample_cleanup(
        cls,
        task_name: str,
        config: SandboxEnvironmentConfigType | None,
        environments: dict[str, SandboxEnvironment],
        interrupted: bool,
    ) -> None:
        with anyio.CancelScope(shield=True):
            for environment in environments.values():
                trial = environment.as_type(cls)._trial
                try:  # a scorer need not use the sandbox, so nothing may have looked yet
                    if not (interrupted or trial.mark.error):
                        await trial.audit()
                finally:
                    await trial.stop()

    @classmethod
    def config_deserialize(cls, config: dict[str, Any]) -> BaseModel:
        return SwarmboxConfig(**config)

    async def exec(
        self,
        cmd: list[str],
        input: str | bytes | None = None,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        user: str | None = None,
        timeout: int | None = None,  # noqa: ASYNC109 (Inspect's signature)
        timeout_retry: bool = True,
        concurrency: bool = True,
    ) -> ExecResult[str]:
        async with self._as_inspect_expects(user):
            done = await self._trial.exec(
                cmd,
                stdin=input or b"",
                cwd=cwd or "",
                env=env or {},
                user=user or "",
                timeout_s=timeout or 0,
                max_output_bytes=SandboxEnvironmentLimits.MAX_EXEC_OUTPUT_SIZE,
            )
        stdout, stderr = done.stdout.decode(errors="replace"), done.stderr.decode(errors="replace")
        if done.reason is Reason.TIMEOUT:
            message = f"the command timed out after {timeout} seconds"
            raise SandboxTimeoutError(message, stdout + stderr, reason="command")
        if done.reason is Reason.FAILED_TO_START and mentions(stderr, errno.EACCES):
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES), cmd[0])
        if done.truncated:
            limit = SandboxEnvironmentLimits.MAX_EXEC_OUTPUT_SIZE_STR
            raise OutputLimitExceededError(limit, stdout + stderr)
        return ExecResult(done.ok, done.exit_code, stdout, stderr)

    async def write_file(
        self, file: str, contents: str | bytes, *, user: str | None = None
    ) -> None:
        async with self._as_inspect_expects(user), self._trial.calling() as sandbox:
            with _file_errors(file):
                await sandbox.write_file(file, contents, user=user or "")

    @overload
    async def read_file(
        self, file: str, text: Literal[True] = True, *, user: str | None = None
    ) -> str: ...

    @overload
    async def read_file(
        self, file: str, text: Literal[False], *, user: str | None = None
    ) -> bytes: ...

    async def read_file(
        self, file: str, text: bool = True, *, user: str | None = None
    ) -> str | bytes:
        async with self._as_inspect_expects(user), self._trial.calling() as sandbox:
            with _file_errors(file):
                content = await sandbox.read_file(file, user=user or "")
        if len(content) > SandboxEnvironmentLimits.MAX_READ_FILE_SIZE:
            raise OutputLimitExceededError(SandboxEnvironmentLimits.MAX_READ_FILE_SIZE_STR, None)
        return content.decode() if text else content

    @contextlib.asynccontextmanager
    async def _as_inspect_expects(self, user: str | None) -> AsyncIterator[None]:
        if user is not None and not self._has_users:
            raise SandboxUserUnsupportedError(f"a sandbox with no image has no user {user!r}")
        # Inspect shows this error to the model and goes on to score it. That is fair only if the
        # model's programs held the call up. A model cannot end an idle sandbox, so an end or a loss
        # is left as it is: it fails the sample, for a retry.
        try:
            yield
        except Conflict as error:
            self._trial.mark.check()
            raise SandboxUnavailableError(str(error)) from error


class _FileUnusableError(ToolError, OSError):
    """The sandbox's own state is at fault, such as a full disk or a FIFO where a file is wanted.

    Inspect shows a `ToolError` to the model. A plain `OSError` would fail the sample, unscored.
    """


@contextlib.contextmanager
def _file_errors(path: str) -> Iterator[None]:
    """Raise what `open` would. OSError picks its own subclass from the number."""
    if "\0" in path:
        raise ValueError("embedded null byte")  # Inspect shows these words to the model
    try:
        yield
    except (NotFound, Forbidden, BadRequest) as error:
        if mentions(str(error), errno.EFBIG):
            limit = SandboxEnvironmentLimits.MAX_READ_FILE_SIZE_STR
            raise OutputLimitExceededError(limit, None) from error
        if isinstance(error, NotFound):
            if not mentions(str(error), errno.ENOENT):
                raise  # it is the sandbox's cell that is missing
            number = errno.ENOENT
        elif isinstance(error, Forbidden):
            number = errno.EACCES
        elif mentions(str(error), errno.EISDIR):
            number = errno.EISDIR
        else:
            raise _FileUnusableError(f"{path}: {error}") from error
        raise OSError(number, os.strerror(number), path) from error
