"""An environment for Harbor, which needs Python 3.12.

harbor run --env swarmbox.harbor_provider:SwarmboxEnvironment ...
"""

import asyncio
import contextlib
from pathlib import Path
from typing import Any

from harbor.environments.base import BaseEnvironment, ExecResult
from harbor.environments.capabilities import (
    EnvironmentCapabilities,
    EnvironmentResourceCapabilities,
)
from harbor.environments.definition import (
    require_agent_environment_definition,
    should_use_prebuilt_docker_image,
)
from harbor.models.task.config import NetworkMode, NetworkPolicy

from ._adapters import MEMORY_WITH_NO_LIMIT_MIB, check_scorable, delayed, failure_to_start
from ._client import AsyncClient
from ._errors import SandboxLost
from ._sandbox import AsyncSandbox
from ._types import ExecResult as Done
from ._types import Job, Reason

_RUN = "harbor"
_ALLOWED_PORTS = 80, 443
_VERIFIER_LOGS = "/logs/verifier"
_MAX_OUTPUT_BYTES = 16 << 20
# For a task that names no limit, and so has the whole host under Docker.
_CPU_WITH_NO_LIMIT_MILLIS, _CPU_REQUEST_MILLIS = 4000, 1000
_DISK_WITH_NO_LIMIT_MIB, _DISK_REQUEST_MIB = 64 << 10, 4 << 10
# GNU tar exits with 1 for these, and with 2 if it failed. Other tars fail with 1.


class SwarmboxEnvironment(BaseEnvironment):  # type: ignore[misc]
    """One sandbox for each trial, on the cluster in SWARMBOX_URL, which also builds Dockerfiles.

    Options, each given as `--environment-kwarg NAME=VALUE`:
        public_network: What stands in for the internet, for a task that asks for that:
            destinations with commas between. Unless the operator permits them, it is refused.
        sandbox_timeout_s: When a sandbox that Harbor did not stop is killed.
        build_memory_mib: What each RUN of a Dockerfile may use, unless its task has more.
    """

    def __init__(
        self,
        *args: Any,
        public_network: str = "public",
        sandbox_timeout_s: float = 24 * 3600,
        build_memory_mib: int = MEMORY_WITH_NO_LIMIT_MIB,
        **kwargs: Any,
    ) -> None:
        super().__init__(*args, **kwargs)
        self._public_network = [host.strip() for host in public_network.split(",") if host.strip()]
        self._sandbox_timeout_s = float(sandbox_timeout_s)
        self._build_memory_mib = int(build_memory_mib)
        self._undo = contextlib.AsyncExitStack()
        self._started: AsyncSandbox | None = None
        self._spoiled: SandboxLost | None = None

    @staticmethod
    def type() -> str:
        return "swarmbox"

    @classmethod
    def resource_capabilities(cls) -> EnvironmentResourceCapabilities:
        return EnvironmentResourceCapabilities(
            cpu_limit=True,
            cpu_request=True,
            memory_limit=True,
            memory_request=True,
            fractional_cpus=True,
        )

    @property
    def capabilities(self) -> EnvironmentCapabilities:
        return EnvironmentCapabilities(
            disable_internet=True,
            network_allowlist=True,
            network_allowlist_hostnames=True,
            network_allowlist_ipv4_addresses=True,
            network_allowlist_wildcard_hostnames=True,
            network_allowlist_ipv4_cidrs=True,
            dynamic_network_policy=True,
        )

    def _validate_definition(self) -> None:
        require_agent_environment_definition(
            self.environment_dir, docker_image=self.task_env_config.docker_image
        )
        if (self.environment_dir / "docker-compose.yaml").exists():
            raise ValueError("Swarmbox runs one container for a task, and not Docker Compose")

    async def start(self, force_build: bool) -> None:
        client = await self._undo.enter_async_context(AsyncClient())
        job = Job(
            [],
            idle=True,
            image=await self._image(client, force_build),
            env=self._startup_env(),
            labels={"task": self.environment_name, "trial": self.session_id},
            cpu_millis=round(1000 * (self._effective_cpus or 0)),
            memory_mib=self._effective_memory_mb or MEMORY_WITH_NO_LIMIT_MIB,
            disk_mib=self._effective_storage_mb or 0,
            timeout_s=self._sandbox_timeout_s,
            allow_network=self._destinations(self.network_policy),
        )
        if not job.cpu_millis:
            job.cpu_millis, job.cpu_request_millis = _CPU_WITH_NO_LIMIT_MILLIS, _CPU_REQUEST_MILLIS
        if not job.disk_mib:
            job.disk_mib, job.disk_request_mib = _DISK_WITH_NO_LIMIT_MIB, _DISK_REQUEST_MIB
        sandbox = await client.start(job, run=_RUN, progress=False)
        self._started = await self._undo.enter_async_context(sandbox)
        workdir = self.task_env_config.workdir or "/"
        done = await sandbox.exec(["mkdir", "-p", workdir], user="root")
        if not done.ok:
            raise OSError(f"cannot make {workdir}: {done.stderr.decode(errors='replace')}")
        made = await self.ensure_dirs(self._mount_targets(writable_only=True))
        if made and made.return_code:
            raise OSError(f"cannot make Harbor's directories, which needs bash: {made.stderr}")
        await sandbox.run_entrypoint()
        await self._upload_environment_dir_after_start()

    async def _image(self, client: AsyncClient, force_build: bool) -> str:
        image: str = self.task_env_config.docker_image
        if should_use_prebuilt_docker_image(
            self.environment_dir, docker_image=image, force_build=force_build
        ):
            return image
        # Under Docker, a task's limits and network do not apply to its build.
        memory_mib = max(self._effective_memory_mb or 0, self._build_memory_mib)
        return await client.build(self.environment_dir, memory_mib=memory_mib, progress=False)

    async def stop(self, delete: bool) -> None:
        self._started = None
        await self._undo.aclose()

    async def exec(
        self,
        command: str,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        timeout_sec: int | None = None,
        user: str | int | None = None,
    ) -> ExecResult:
        user = self._resolve_user(user)
        done = failure_to_start([command]) or await self._sandbox.exec(
            ["bash", "-c", command],
            cwd=cwd or self.task_env_config.workdir or "",
            env=self._merge_env(env) or {},
            timeout_s=timeout_sec or 0,
            user="" if user is None else str(user),
            max_output_bytes=_MAX_OUTPUT_BYTES,
        )
        self._check_scorable(done)
        if done.usage.starved and _VERIFIER_LOGS in command:  # it exits with 0 if its tests fail
            raise delayed(done.usage)
        if done.reason is Reason.TIMEOUT:
            raise RuntimeError(f"Command timed out after {timeout_sec} seconds")  # as with Docker
        stdout, stderr = done.stdout.decode(errors="replace"), done.stderr.decode(errors="replace")
        if done.truncated:
            stderr += f"\n[swarmbox: the output was cut at {_MAX_OUTPUT_BYTES} bytes]\n"
            return ExecResult(stdout=stdout, stderr=stderr, return_code=done.exit_code or 1)
        return ExecResult(stdout=stdout, stderr=stderr, return_code=done.exit_code)

    async def upload_file(self, source_path: Path | str, target_path: str) -> None:
        def read() -> tuple[bytes, bool]:
            return Path(source_path).read_bytes(), bool(Path(source_path).stat().st_mode & 0o100)

        content, executable = await asyncio.to_thread(read)
        await self._sandbox.write_file(target_path, content, executable=executable, user="root")

    async def upload_dir(self, source_dir: Path | str, target_dir: str) -> None:
        await self._sandbox.upload(source_dir, target_dir, user="root")

    async def download_file(self, source_path: str, target_path: Path | str) -> None:
        def write(content: bytes) -> None:
            Path(target_path).parent.mkdir(parents=True, exist_ok=True)
            Path(target_path).write_bytes(content)

        await asyncio.to_thread(write, await self._sandbox.read_file(source_path, user="root"))

    async def download_dir(self, source_dir: str, target_dir: Path | str) -> None:
        await self._sandbox.download(source_dir, target_dir, user="root")

    @property
    def _sandbox(self) -> AsyncSandbox:
        if not self._started:
            raise RuntimeError("the environment has not been started")
        return self._started

    async def _apply_network_policy(self, network_policy: NetworkPolicy) -> None:
        await self._sandbox.set_network(self._destinations(network_policy))

    def _destinations(self, policy: NetworkPolicy) -> list[str]:
        if policy.network_mode == NetworkMode.PUBLIC:
            return self._public_network
        return [f"{host}:{port}" for host in policy.allowed_hosts for port in _ALLOWED_PORTS]

    def _check_scorable(self, done: Done) -> None:
        """An agent may catch the error and go on, so the verifier's commands raise it too."""
        try:
            check_scorable(done)
        except SandboxLost as error:
            self._spoiled = error
        if done.memory_kills and not self._effective_memory_mb:
            self._spoiled = SandboxLost(
                f"the task names no memory_mb, and needed over {MEMORY_WITH_NO_LIMIT_MIB} MiB: "
                "set that in task.toml, or give --override-memory-mb"
            )
        if self._spoiled:
            raise self._spoiled
