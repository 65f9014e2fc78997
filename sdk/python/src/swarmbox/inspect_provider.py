"""A sandbox provider for Inspect AI, which finds it by itself: `Task(..., sandbox="swarmbox")`."""

import contextlib
import errno
import inspect
import os
import tempfile
from collections.abc import AsyncIterator, Iterator
from pathlib import Path
from typing import Any, ClassVar, Literal, overload

import anyio
import yaml
from inspect_ai import Task
from inspect_ai.log import transcript
from inspect_ai.tool import ToolError
from inspect_ai.util import (
    ComposeConfig,
    ExecResult,
    OutputLimitExceededError,
    SandboxEnvironment,
    SandboxEnvironmentConfigType,
    SandboxEnvironmentLimits,
    SandboxTimeoutError,
    SandboxUnavailableError,
    SandboxUserUnsupportedError,
    current_span_id,
    is_compose_yaml,
    is_dockerfile,
    sandboxenv,
)
from pydantic import BaseModel, field_validator

from ._adapters import MEMORY_WITH_NO_LIMIT_MIB
from ._client import AsyncClient
from ._errors import BadRequest, Conflict, Forbidden, NotFound, mentions
from ._group import Group
from ._saved import read_text
from ._trial import Trial
from ._types import Job, Reason

_RUN = "inspect"
_METADATA = "SAMPLE_METADATA_"
_COMPOSE_FILES = "compose.yaml", "compose.yml", "docker-compose.yaml", "docker-compose.yml"
# By type and name: a sample's set-up, and the tools whose output only the model reads.
_UNGRADED_SPANS = {("init", "init")} | {
    ("tool", name) for name in ("bash", "bash_session", "python", "text_editor")
}
# Inspect's text_editor installs a helper program, which needs what the default root lacks.
_PREPARE = "mkdir -p /var/tmp; [ -e /etc/os-release ] || ln -s ../usr/lib/os-release /etc/"


class SwarmboxConfig(BaseModel, frozen=True, extra="forbid"):
    """The shape of each sample's sandbox. Fields mean what they do in `Job`.

    Inspect writes this to its logs, so a private image's credentials are those of `docker login`,
    or SWARMBOX_REGISTRY_USER and SWARMBOX_REGISTRY_PASSWORD.
    """

    cpu_millis: int = 0
    cpu_request_millis: int = 0
    memory_mib: int = 0
    max_processes: int = 0
    timeout_s: float = 6 * 3600
    """For the whole sample, so that a crashed evaluation leaves nothing for ever."""
    image: str = ""
    dockerfile: str = ""
    """In place of `image`: a Dockerfile to build, whose directory is its context.

    A relative path starts where the config is made. Inspect loads a task in its file's directory.
    """
    compose: str = ""
    """In place of `image`: a Compose file. The limits are then each service's defaults."""
    entrypoint: tuple[str, ...] | None = None
    """In place of the image's. It may be empty."""
    user: str = ""
    disk_mib: int = 0
    disk_request_mib: int = 0
    root: str = ""
    writable_root: bool = True

    @field_validator("dockerfile", "compose")
    @classmethod
    def _make_absolute(cls, path: str) -> str:
        """Inspect does this only for a config that is a string, and runs every task elsewhere."""
        return path and str(Path(path).absolute())


def _settings_of(config: SandboxEnvironmentConfigType | None) -> SwarmboxConfig:
    if config is None or isinstance(config, SwarmboxConfig):
        if config and sum(map(bool, (config.image, config.dockerfile, config.compose))) > 1:
            raise ValueError("a SwarmboxConfig has only one of image, dockerfile and compose")
        return config or SwarmboxConfig()
    if isinstance(config, ComposeConfig):
        return SwarmboxConfig()
    if is_compose_yaml(config):
        return SwarmboxConfig(compose=config)
    if is_dockerfile(config):
        return SwarmboxConfig(dockerfile=config)
    raise TypeError(f"the swarmbox sandbox takes a SwarmboxConfig or a file, not {config!r}")


async def _build(settings: SwarmboxConfig) -> str:
    """Under Docker, a sample's limits and network do not apply to its build."""
    dockerfile = Path(settings.dockerfile)
    memory_mib = max(settings.memory_mib, MEMORY_WITH_NO_LIMIT_MIB)
    async with AsyncClient() as client:
        return await client.build(
            dockerfile.parent, dockerfile=dockerfile.name, memory_mib=memory_mib, progress=False
        )


def _compose_text(config: SandboxEnvironmentConfigType | None) -> str:
    """It is empty if the sandbox is no group."""
    if isinstance(config, ComposeConfig):
        return config.model_dump_json(by_alias=True, exclude_none=True)
    file = _settings_of(config).compose
    return file and read_text(file).decode()


async def _compose(settings: SwarmboxConfig, text: str, metadata: dict[str, str]) -> Group:
    """Inspect's default service is the one so marked, or else so named, or else the first."""
    services = (yaml.safe_load(text) or {}).get("services") or {}
    marked = [name for name, service in services.items() if (service or {}).get("x-default")]
    main = next(iter(marked or ({"default"} & services.keys()) or services), "")
    env = {_METADATA + name.replace(" ", "_").upper(): str(v) for name, v in metadata.items()}
    with tempfile.NamedTemporaryFile("w") as file:
        file.write(text)
        file.flush()
        async with AsyncClient() as client:
            return await client.compose(
                settings.compose or file.name,
                main=main,
                directory="" if settings.compose else os.curdir,
                env={name: value for name, value in env.items() if name in text},
                build_memory_mib=max(settings.memory_mib, MEMORY_WITH_NO_LIMIT_MIB),
                progress=False,
            )


def _is_out_of_time() -> bool:
    limits = (event for event in transcript().events if event.event == "sample_limit")
    return any(limit.type in ("time", "working") for limit in limits)


def _may_be_grading() -> bool:
    """A solver or a task's own tool can grade, as a scorer does."""
    current = current_span_id()
    for event in reversed(transcript().history.resident_events):
        if event.event == "span_begin" and event.id == current:
            return (event.type, event.name) not in _UNGRADED_SPANS
    return True


@sandboxenv(name="swarmbox")
class SwarmboxEnvironment(SandboxEnvironment):
    """One sandbox for each sample, on the cluster that the environment names."""

    _built: ClassVar[dict[SwarmboxConfig, str]] = {}
    """So that a task's samples all get one image, and none reads its context again."""
    _composed: ClassVar[dict[tuple[SwarmboxConfig, str], Group]] = {}
    """Likewise, by their files' text, if that does not depend on the sample."""

    def __init__(self, trial: Trial, *, has_users: bool, service: str = "") -> None:
        super().__init__()
        self._service = service
        self._has_users = has_users
        self._trial = trial

    @classmethod
    def config_files(cls) -> list[str]:
        """Those of Inspect's Docker sandbox. One that is left out here would be ignored.

        Under `--sandbox`, Inspect prefers these to the file that a task names, and so to the image
        that it has under Docker. It does not pass the task, which only its caller's frame has.
        """
        caller = inspect.currentframe().f_back  # type: ignore[union-attr]
        task = caller.f_locals.get("task") if caller else None
        if isinstance(task, Task) and task.sandbox and task.sandbox.config is not None:
            return []
        return [*_COMPOSE_FILES, "Dockerfile"]

    @classmethod
    def is_docker_compatible(cls) -> bool:
        return True

    @classmethod
    async def task_init(cls, task_name: str, config: SandboxEnvironmentConfigType | None) -> None:
        settings = _settings_of(config)
        if settings.dockerfile:
            cls._built[settings] = await _build(settings)
        if (text := _compose_text(config)) and _METADATA not in text:
            cls._composed[settings, text] = await _compose(settings, text, {})

    @classmethod
    async def sample_init(
        cls, task_name: str, config: SandboxEnvironmentConfigType | None, metadata: dict[str, str]
    ) -> dict[str, SandboxEnvironment]:
        settings = _settings_of(config)
        shape = settings.model_dump(exclude={"dockerfile", "compose", "entrypoint"})
        job = Job([], idle=True, labels={"task": task_name}, **shape)
        if settings.dockerfile:
            job.image = cls._built.get(settings) or await _build(settings)
        if text := _compose_text(config):
            job.group = cls._composed.get((settings, text))
            job.group = job.group or await _compose(settings, text, metadata)
            job.writable_root = False
        trial = Trial(_RUN, "the sandbox's config names no memory_mib")
        try:
            if job.group:
                await trial.start_group(job, None, entrypoint=settings.entrypoint)
                return {s: cls(trial, has_users=True, service=s) for s in job.group.services}
            sandbox = await trial.start(job, None)
            if job.image:
                await sandbox.run_entrypoint(settings.entrypoint)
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
            for trial in {environment.as_type(cls)._trial for environment in environments.values()}:
                try:  # a scorer need not use the sandbox, so nothing may have looked yet
                    if _is_out_of_time():  # perhaps between two calls
                        trial.note_timeout()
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
                service=self._service,
                stdin=input or b"",
                cwd=cwd or "",
                env=env or {},
                user=user or "",
                timeout_s=timeout or 0,
                output_is_verdict=_may_be_grading(),
                kill_scope="session",  # its Docker sandbox kills the process group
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
        async with self._as_inspect_expects(user), self._trial.changing(self._service) as sandbox:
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
        async with self._as_inspect_expects(user), self._trial.calling(self._service) as sandbox:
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
        # model's programs held the call up. An end that is not the model's doing, or a loss,
        # is left as it is: it fails the sample, for a retry.
        try:
            yield
        except Conflict as error:
            self._trial.mark.check()
            raise SandboxUnavailableError(str(error)) from error
        except BadRequest as error:
            if " is not running: " not in str(error):  # a model can end a service's program
                raise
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
