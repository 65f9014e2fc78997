"""An environment for Harbor, which needs Python 3.12.

harbor run --env swarmbox.harbor_provider:SwarmboxEnvironment ...
"""

import contextlib
import re
import weakref
from collections.abc import AsyncIterator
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

from ._adapters import MEMORY_WITH_NO_LIMIT_MIB, delayed
from ._errors import SandboxLost, SwarmboxError
from ._trial import WEB_PORTS, Mark, Trial, as_text
from ._types import Job, Reason

_VERIFIER_LOGS = "/logs/verifier"
_MAX_RUN_CHARS = 64
# By Harbor's ID of the trial, whose verifier may have a sandbox of its own.
_MARKS = weakref.WeakValueDictionary[object, Mark]()


class RuntimeRequestError(SandboxLost):
    """Harbor goes by an error's name. It retries this one, and neither grades nor counts it."""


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
        job_name = re.sub(r"[^\w.-]", "-", self.trial_paths.trial_dir.parent.name, flags=re.ASCII)
        self._trial = Trial(
            f"harbor-{job_name}"[:_MAX_RUN_CHARS],
            "the task names no memory_mb, in task.toml or by --override-memory-mb",
        )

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

    @contextlib.asynccontextmanager
    async def _ungraded_if_spoiled(self) -> AsyncIterator[Trial]:
        try:
            self._trial.mark.check()
            yield self._trial
        except SwarmboxError as error:
            if self._trial.mark.error:
                raise RuntimeRequestError(str(self._trial.mark.error)) from error
            raise

    async def start(self, force_build: bool) -> None:
        self._trial.mark = _MARKS.setdefault(self.context_id or object(), Mark())
        async with self._ungraded_if_spoiled() as trial:
            try:
                await self._start(force_build)
            except SwarmboxError as error:
                trial.mark.spoil(error)
                raise

    async def _start(self, force_build: bool) -> None:
        job = Job(
            [],
            image=await self._image(force_build),
            env=self._startup_env(),
            labels={"task": self.environment_name, "trial": self.session_id},
            cpu_millis=round(1000 * (self._effective_cpus or 0)),
            memory_mib=self._effective_memory_mb or 0,
            disk_mib=self._effective_storage_mb or 0,
            timeout_s=self._sandbox_timeout_s,
            allow_network=self._destinations(self.network_policy),
        )
        await self._trial.start(job, self.task_env_config.workdir)
        made = await self.ensure_dirs(self._mount_targets(writable_only=True))
        if made and made.return_code:
            raise OSError(f"cannot make Harbor's directories, which needs bash: {made.stderr}")
        await self._trial.sandbox.run_entrypoint()
        await self._upload_environment_dir_after_start()

    async def _image(self, force_build: bool) -> str:
        image: str = self.task_env_config.docker_image
        if should_use_prebuilt_docker_image(
            self.environment_dir, docker_image=image, force_build=force_build
        ):
            return image
        # Under Docker, a task's limits and network do not apply to its build.
        memory_mib = max(self._effective_memory_mb or 0, self._build_memory_mib)
        return await self._trial.client.build(
            self.environment_dir, memory_mib=memory_mib, progress=False
        )

    async def stop(self, delete: bool) -> None:
        await self._trial.stop()
        async with self._ungraded_if_spoiled():
            pass  # Harbor drops a step's later errors, but counts this one

    async def exec(
        self,
        command: str,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        timeout_sec: int | None = None,
        user: str | int | None = None,
    ) -> ExecResult:
        user = self._resolve_user(user)
        async with self._ungraded_if_spoiled() as trial:
            done = await trial.exec(
                ["bash", "-c", command],
                cwd=cwd or self.task_env_config.workdir or "",
                env=self._merge_env(env) or {},
                timeout_s=timeout_sec or 0,
                user="" if user is None else str(user),
            )
            if done.usage.starved and _VERIFIER_LOGS in command:  # it exits with 0 if tests fail
                trial.mark.spoil(delayed(done))
                trial.mark.check()
        if done.reason is Reason.TIMEOUT:
            raise RuntimeError(f"Command timed out after {timeout_sec} seconds")  # as with Docker
        exit_code, stdout, stderr = as_text(done)
        return ExecResult(stdout=stdout, stderr=stderr, return_code=exit_code)

    async def upload_file(self, source_path: Path | str, target_path: str) -> None:
        async with self._ungraded_if_spoiled() as trial:
            await trial.upload_file(Path(source_path), target_path)

    async def upload_dir(self, source_dir: Path | str, target_dir: str) -> None:
        async with self._ungraded_if_spoiled() as trial:
            await trial.upload_directory(Path(source_dir), target_dir)

    async def download_file(self, source_path: str, target_path: Path | str) -> None:
        async with self._ungraded_if_spoiled() as trial:
            await trial.download_file(source_path, Path(target_path))

    async def download_dir(self, source_dir: str, target_dir: Path | str) -> None:
        async with self._ungraded_if_spoiled() as trial:
            await trial.download_directory(source_dir, Path(target_dir))

    async def _apply_network_policy(self, network_policy: NetworkPolicy) -> None:
        async with self._ungraded_if_spoiled() as trial, trial.calling() as sandbox:
            await sandbox.set_network(self._destinations(network_policy))

    def _destinations(self, policy: NetworkPolicy) -> list[str]:
        if policy.network_mode == NetworkMode.PUBLIC:
            return self._public_network
        return [f"{host}:{port}" for host in policy.allowed_hosts for port in WEB_PORTS]
