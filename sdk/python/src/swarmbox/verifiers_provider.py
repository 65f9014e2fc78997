"""A runtime for verifiers, and so for prime-rl.

[env.agent.runtime]
type = "custom"
import_path = "swarmbox.verifiers_provider.SwarmboxBackend"
"""

import asyncio
import contextlib
import posixpath
import re
import signal
import weakref
from collections.abc import AsyncIterator, Callable, Iterator
from typing import Any
from urllib.parse import urlsplit

from verifiers.v1.errors import RolloutError, SandboxError
from verifiers.v1.restore import LIVE
from verifiers.v1.runtimes import (
    CustomRuntimeConfig,
    CustomRuntimeInfo,
    NetworkPolicyConfig,
    ProgramResult,
    Runtime,
    RuntimeBackend,
    RuntimeProcess,
)

from ._blocking import Client
from ._command import AsyncCommand
from ._errors import SwarmboxError
from ._execs import ExecOptions
from ._sandbox import AsyncSandbox
from ._trial import MAX_OUTPUT_BYTES, WEB_PORTS, Trial, as_text
from ._types import Job, Output

_KILL_AT_EXIT_S = 5
_LOOPBACK = "127.0.0.1", "localhost"
_LISTENING_PORT = re.compile(r":([0-9A-F]{4}) 00000000:0000 0A ")
_DEFAULT_WORKDIR = "/app"  # as in verifiers' Docker runtime


class SpoiledSandboxError(RolloutError):  # type: ignore[misc]
    """For a read, whose `SandboxError` verifiers' graders take for a file that is missing."""


class SwarmboxConfig(CustomRuntimeConfig, NetworkPolicyConfig):  # type: ignore[misc]
    image: str = "python:3.11-slim"
    """For a task that names none."""
    workdir: str | None = None
    """By default the task's, or else the image's, or else /app."""
    cpu: float | None = None
    memory: float | None = None
    """In GiB, as `disk` is."""
    disk: float | None = None
    gpu: str | None = None
    """A task that asks for one is refused."""
    public_network: tuple[str, ...] = ("public",)
    """What stands in for the internet. Unless the operator permits it, a rollout is refused."""
    run: str = "verifiers"
    sandbox_timeout_s: float = 24 * 3600


class SwarmboxBackend(RuntimeBackend):  # type: ignore[misc]
    """One sandbox, on the cluster in SWARMBOX_URL. A fault of the platform is a `SandboxError`."""

    config_class = SwarmboxConfig
    SUPPORTS_TASK_IMAGES = SUPPORTS_USER_SWITCHING = True
    SUPPORTS_MEMORY_LIMIT = SUPPORTS_DISK_LIMIT = True

    def __init__(self, config: SwarmboxConfig, name: str | None = None) -> None:
        super().__init__(name)
        self.config = config
        self.info = CustomRuntimeInfo(**config.model_dump())
        self._trial = Trial(config.run, "neither the task nor the runtime names its memory")
        self._rollouts = weakref.WeakSet[Any]()

    async def start(self) -> None:
        config = self.config
        if config.gpu:
            raise SandboxError("Swarmbox has no GPUs")
        self._destinations(config)  # so that a policy is refused before the set-up
        job = Job(
            [],
            image=config.image,
            labels={"name": self.name},
            cpu_millis=round(1000 * (config.cpu or 0)),
            memory_mib=round(1024 * (config.memory or 0)),
            disk_mib=round(1024 * (config.disk or 0)),
            timeout_s=config.sandbox_timeout_s,
            allow_network=config.public_network,
        )
        with _as_sandbox_error():
            await self._trial.start(job, config.workdir, _DEFAULT_WORKDIR)
        self.info.id, self.info.workdir = self._trial.sandbox_id, self._trial.workdir
        # A separate grader finds relative artifacts by this.
        self.config = config.model_copy(update={"workdir": self._trial.workdir})

    async def prepare_execution(
        self, routes: list[str] | None, network: NetworkPolicyConfig | None = None
    ) -> None:
        policy = NetworkPolicyConfig() if routes is None else network or self.config
        self._note_rollouts()
        outward = await self._outward(routes or [])
        rules = self._destinations(policy) + [rule for route in outward for rule in _rules(route)]
        async with _calling(self._trial) as sandbox:
            await sandbox.set_network(list(dict.fromkeys(rules)))

    async def _outward(self, routes: list[str]) -> list[str]:
        """Leave out those to verifiers' relays, which listen inside the sandbox."""
        if not any(urlsplit(route).hostname in _LOOPBACK for route in routes):
            return routes
        with _as_sandbox_error():
            table = await self._trial.exec(["cat", "/proc/net/tcp"], output_is_verdict=False)
        ports = {int(port, 16) for port in _LISTENING_PORT.findall(table.stdout.decode())}
        urls = map(urlsplit, routes)
        return [u.geturl() for u in urls if not (u.hostname in _LOOPBACK and u.port in ports)]

    async def exec(self, runtime: Runtime, argv: list[str], env: dict[str, str]) -> RuntimeProcess:
        async with _calling(self._trial) as sandbox:
            options = self._options(runtime, env)
            command = await sandbox.spawn(argv, open_stdin=True, **options)
        is_grader = options["output_is_verdict"]
        return _Process(self._trial, command, lambda: not is_grader and self._agent_is_done())

    async def run(self, runtime: Runtime, argv: list[str], env: dict[str, str]) -> ProgramResult:
        with _as_sandbox_error():
            done = await self._trial.exec(argv, **self._options(runtime, env))
        return ProgramResult(*as_text(done))

    async def read(self, runtime: Runtime, path: str, max_bytes: int | None = None) -> bytes:
        command = ["cat"] if max_bytes is None else ["head", "-c", str(max_bytes)]
        stdout, stderr = bytearray(), bytearray()
        async with _reading(self._trial) as sandbox:
            options = self._options(runtime, {})
            options["output_is_verdict"] = False
            async for event in sandbox.stream([*command, "--", path], **options):
                if isinstance(event, Output):
                    stdout += event.stdout
                    stderr += event.stderr
                    continue
                self._trial.check(event)
                if event.exit_code:
                    raise SandboxError(f"read {path!r}: {stderr.decode(errors='replace')}")
        return bytes(stdout)

    async def write(self, runtime: Runtime, path: str, data: bytes) -> None:
        with _as_sandbox_error():
            async with self._trial.changing() as sandbox:
                path = posixpath.join(self.config.workdir or "", path)
                await sandbox.write_file(path, data, user=runtime.user or "")

    async def teardown(self) -> None:
        """A reward that comes from the trace alone has had no call by which to fail."""
        for rollout in self._rollouts:
            if self._trial.mark.error and not rollout.failure:
                with contextlib.suppress(ValueError):  # it had only borrowed the sandbox
                    rollout.fail(SandboxError(str(self._trial.mark.error)))
        self._rollouts.clear()
        await self._trial.stop()

    def cleanup(self) -> None:
        """This is called as Python exits, when there is no event loop."""
        if self._trial.sandbox_id:
            with Client(patience_s=_KILL_AT_EXIT_S) as client:
                client.attach(self._trial.sandbox_id).kill()

    def _options(self, runtime: Runtime, env: dict[str, str]) -> ExecOptions:
        return {
            "cwd": self.config.workdir or "",
            "env": runtime.process_env(env),
            "user": runtime.user or "",
            "output_is_verdict": self._may_be_grading(),
        }

    def _note_rollouts(self) -> None:
        self._rollouts.update(r for r in LIVE if r.runtime and r.runtime.backend is self)

    def _agent_is_done(self) -> bool:
        return not any(rollout in LIVE for rollout in self._rollouts)

    def _may_be_grading(self) -> bool:
        """A separate grader's sandbox has no rollout."""
        if not self._rollouts:
            self._note_rollouts()
        return not self._rollouts or not all(map(_is_setting_up_or_acting, self._rollouts))

    def _destinations(self, policy: NetworkPolicyConfig) -> list[str]:
        if "*" not in policy.allow:
            return [rule for host in policy.allow for rule in _rules(host)]
        if policy.block:
            raise SandboxError("Swarmbox takes a list of hosts to allow, and none to block")
        return list(self.config.public_network)


class _Process(RuntimeProcess):  # type: ignore[misc]
    """Follows a command from its start, so that either stream can be read alone, or neither."""

    def __init__(self, trial: Trial, command: AsyncCommand, is_spent: Callable[[], bool]) -> None:
        """Once a server `is_spent`, a SIGTERM is verifiers' own clean-up, and no failure."""
        self._trial, self._command, self._is_spent = trial, command, is_spent
        self._unread = asyncio.Queue[bytes](), asyncio.Queue[bytes]()
        self._unread_bytes, self._was_signalled = 0, False
        self._was_read = asyncio.Event()
        self._following = asyncio.create_task(self._follow())
        # One in the background ends with its sandbox, and nobody asks how.
        self._following.add_done_callback(lambda task: task.cancelled() or task.exception())
        self.stdout, self.stderr = map(self._read, self._unread)

    async def write(self, data: bytes) -> None:
        async with _calling(self._trial):
            await self._command.write(data)

    async def wait(self) -> int:
        return await asyncio.shield(self._following)

    async def poll(self) -> int | None:
        return self._following.result() if self._following.done() else None

    async def terminate(self) -> None:
        await self._signal(signal.SIGTERM)

    async def kill(self) -> None:
        await self._signal(signal.SIGKILL)

    async def _signal(self, number: int) -> None:
        self._was_signalled = True
        with _as_sandbox_error():
            await self._command.signal(number)

    async def _follow(self) -> int:
        try:
            async with _calling(self._trial):
                async with contextlib.aclosing(self._command.output()) as events:
                    while isinstance(event := await anext(events), Output):
                        await self._keep(event)
                is_cleared_away = event.exit_code == 128 + signal.SIGTERM and self._is_spent()
                if not (self._was_signalled or is_cleared_away):
                    self._trial.check(event)
                return event.exit_code
        finally:
            for pieces in self._unread:
                pieces.put_nowait(b"")

    async def _keep(self, output: Output) -> None:
        for pieces, piece in zip(self._unread, (output.stdout, output.stderr), strict=True):
            if piece:
                pieces.put_nowait(piece)
                self._unread_bytes += len(piece)
        while self._unread_bytes > MAX_OUTPUT_BYTES:  # the command waits, as it would on a pipe
            self._was_read.clear()
            await self._was_read.wait()

    async def _read(self, pieces: asyncio.Queue[bytes]) -> AsyncIterator[bytes]:
        while piece := await pieces.get():
            self._unread_bytes -= len(piece)
            self._was_read.set()
            yield piece
        await self.wait()  # a loss must not pass for the end of the output


def _is_setting_up_or_acting(rollout: Any) -> bool:
    """An environment can also grade between its agent's turns."""
    has_turn = getattr(rollout, "_segment_start", None) is not None
    return rollout in LIVE and (has_turn or not rollout.trace.timing.agent.start)


def _rules(host_or_url: str) -> list[str]:
    url = urlsplit(host_or_url if "://" in host_or_url else f"//{host_or_url}")
    ports = {"http": [80], "https": [443]}.get(url.scheme, list(WEB_PORTS))
    host = f"{url.hostname}{'' if url.scheme else url.path}"  # an address may have /BITS
    return [f"{host}:{port}" for port in ([url.port] if url.port else ports)]


@contextlib.contextmanager
def _as_sandbox_error() -> Iterator[None]:
    try:
        yield
    except (SwarmboxError, OSError) as error:
        raise SandboxError(str(error)) from error


@contextlib.asynccontextmanager
async def _calling(trial: Trial) -> AsyncIterator[AsyncSandbox]:
    with _as_sandbox_error():
        async with trial.calling() as sandbox:
            yield sandbox


@contextlib.asynccontextmanager
async def _reading(trial: Trial) -> AsyncIterator[AsyncSandbox]:
    try:
        async with _calling(trial) as sandbox:
            yield sandbox
    except SandboxError as error:
        if trial.mark.error:
            raise SpoiledSandboxError(str(error)) from error
        raise
