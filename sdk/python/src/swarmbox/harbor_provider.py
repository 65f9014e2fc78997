"""An environment for Harbor, which needs Python 3.12.

harbor run --env swarmbox.harbor_provider:SwarmboxEnvironment ...
"""

import asyncio
import contextlib
import dataclasses
import re
import shlex
import weakref
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from harbor.environments.base import (
    BaseEnvironment,
    ExecResult,
    SandboxBuildFailedError,
    ServiceOperationsUnsupportedError,
)
from harbor.environments.capabilities import (
    EnvironmentCapabilities,
    EnvironmentResourceCapabilities,
)
from harbor.environments.definition import (
    require_agent_environment_definition,
    should_use_prebuilt_docker_image,
)
from harbor.models.task.config import NetworkMode, NetworkPolicy
from harbor.models.trial.config import ResourceMode

from . import _harbor_compose, _harbor_logs
from ._adapters import MEMORY_WITH_NO_LIMIT_MIB
from ._errors import BuildFailed, SandboxLost, ServiceFailed, SwarmboxError
from ._packing import Packing
from ._trial import WEB_PORTS, Mark, RanOut, Trial, as_text
from ._types import ExecResult as Done
from ._types import Job, Reason

_VERIFIER_LOGS = "/logs/verifier"
_REWARDS = "reward.txt", "reward.json"
# No stall turns a failure into a pass. A reward of 1.0 may be a measurement, such as a speed-up.
_HAS_PASSED = f'cd {_VERIFIER_LOGS} && [ ! -e reward.json ] && [ "$(head -c 3 reward.txt)" = 1 ]'
_CHORE = re.compile(r" *(if |then |\{ )?(\[|\}|fi|cd|chmod|find|mkdir|rm|tar|test)( |$)")
_MAX_RUN_CHARS = 64
# In Harbor's mode `limit`, a sandbox reserves this share of its limit.
_RESERVED_SHARE = 0.25
_MIN_CPU_MILLIS, _MIN_MEMORY_MIB = 10, 4  # the platform's
# By Harbor's ID of the trial, whose verifier may have a sandbox of its own.
_MARKS = weakref.WeakValueDictionary[object, Mark]()


class RuntimeRequestError(SandboxLost):
    """Harbor goes by an error's name. It retries this one, and neither grades nor counts it."""


def _is_verifier(command: str) -> bool:
    """Harbor also names the verifier's logs as it makes, empties and lists them."""
    parts = re.split(r"[;&|\n(`]+", command)
    return _VERIFIER_LOGS in command and not all(map(_CHORE.match, parts))


def _as_harbor_expects(done: Done, timeout_sec: int | None) -> ExecResult:
    if done.reason is Reason.TIMEOUT:
        raise RuntimeError(f"Command timed out after {timeout_sec} seconds")  # as with Docker
    exit_code, stdout, stderr = as_text(done)
    return ExecResult(stdout=stdout, stderr=stderr, return_code=exit_code)


class SwarmboxEnvironment(BaseEnvironment):  # type: ignore[misc]
    """One sandbox for each trial, on the cluster in SWARMBOX_URL, which also builds Dockerfiles.

    Options, each given as `--environment-kwarg NAME=VALUE`:
        public_network: What stands in for the internet, for a task that asks for that:
            destinations with commas between. Unless the operator permits them, it is refused.
        sandbox_timeout_s: When a sandbox that Harbor did not stop is killed.
        build_memory_mib: What each RUN of a Dockerfile may use, unless its task has more.
        spare_memory_mib: What a task with no limit on memory may use beyond its request.
        entrypoint: A command line to run in place of each image's ENTRYPOINT. It may be empty.
    """

    _refusal: Exception | None = None
    _is_checking_task = _has_started = False

    def __init__(
        self,
        *args: Any,
        public_network: str = "public",
        sandbox_timeout_s: float = 24 * 3600,
        build_memory_mib: int = MEMORY_WITH_NO_LIMIT_MIB,
        spare_memory_mib: int = MEMORY_WITH_NO_LIMIT_MIB,
        entrypoint: str | None = None,
        **kwargs: Any,
    ) -> None:
        try:
            super().__init__(*args, **kwargs)
        except Exception as error:
            if not self._is_checking_task:  # so the job's own settings are wrong
                raise
            self._refusal = error  # for `start`: raised here, it would end the whole job
        Packing.from_environment()  # a wrong setting ends the job
        self._spare_memory_mib = int(spare_memory_mib)
        self._entrypoint = None if entrypoint is None else shlex.split(entrypoint)
        self._public_network = [host.strip() for host in public_network.split(",") if host.strip()]
        self._sandbox_timeout_s = float(sandbox_timeout_s)
        self._build_memory_mib = int(build_memory_mib)
        job_name = re.sub(r"[^\w.-]", "-", self.trial_paths.trial_dir.parent.name, flags=re.ASCII)
        self._trial = Trial(
            f"harbor-{job_name}"[:_MAX_RUN_CHARS],
            "the task names no memory_mb as its limit (see also spare_memory_mib)",
            ends_with_main=True,  # Harbor counts no trial whose verifier cannot run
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
            docker_compose=True,
        )

    def _validate_definition(self) -> None:
        """It is the first of the checks of a task, with which Harbor's constructor ends."""
        self._is_checking_task = True
        require_agent_environment_definition(
            self.environment_dir,
            docker_image=self.task_env_config.docker_image,
            extra_docker_compose_paths=self.extra_docker_compose_paths,
        )

    @property
    def _compose_files(self) -> list[Path]:
        own = self.environment_dir / "docker-compose.yaml"
        return [*([own] if own.exists() else []), *self.extra_docker_compose_paths]

    def validate_network_policy_support(self, *args: Any, **kwargs: Any) -> None:
        """Harbor also calls this as it makes a trial, where an error would end the whole job."""
        try:
            super().validate_network_policy_support(*args, **kwargs)
        except ValueError as error:
            if self._has_started:
                raise
            self._refusal = self._refusal or error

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
        """Harbor counts an error whose name it does not know as a reward of 0."""
        self._has_started = True
        if self._refusal:
            raise ServiceOperationsUnsupportedError(str(self._refusal)) from self._refusal
        self._trial.mark = _MARKS.setdefault(self.context_id or object(), Mark())
        async with self._ungraded_if_spoiled() as trial:
            try:
                await self._start(force_build)
            except SwarmboxError as error:
                trial.mark.spoil(error)
                raise
            except (BuildFailed, ServiceFailed) as error:
                raise SandboxBuildFailedError(str(error)) from error
            except OSError as error:
                raise RuntimeRequestError(str(error)) from error

    async def _start(self, force_build: bool) -> None:
        cpu_millis, cpu_request_millis = self._limit_and_request("cpu", 1000, _MIN_CPU_MILLIS)
        memory_mib, memory_request_mib = self._limit_and_request("memory", 1, _MIN_MEMORY_MIB)
        job = Job(
            [],
            env=self._startup_env(),
            labels={"task": self.environment_name, "trial": self.session_id},
            cpu_millis=cpu_millis,
            cpu_request_millis=cpu_request_millis,
            memory_mib=memory_mib,
            memory_request_mib=memory_request_mib,
            disk_mib=self._effective_storage_mb or 0,
            timeout_s=self._sandbox_timeout_s,
            allow_network=self._destinations(self.network_policy),
        )
        workdir, spare_mib = self.task_env_config.workdir, self._spare_memory_mib
        if self._compose_files:
            job = await self._as_group(job, force_build)
            await self._trial.start_group(
                job, workdir, entrypoint=self._entrypoint, spare_memory_mib=spare_mib
            )
        else:
            job.image = await self._image(force_build)
            packing = self._packing(job)
            await self._trial.start(job, workdir, spare_memory_mib=spare_mib, packing=packing)
        made = await self.ensure_dirs(self._mount_targets(writable_only=True))
        if made and made.return_code:
            raise OSError(f"cannot make Harbor's directories, which needs bash: {made.stderr}")
        if not job.group:
            await self._trial.sandbox.run_entrypoint(self._entrypoint)
        await self._upload_environment_dir_after_start()

    def _packing(self, job: Job) -> Packing:
        """The mode `limit` reserves little. Those that name a request are never packed."""
        setting = Packing.from_environment()
        share = setting.disk if setting.cpu else round(1 / _RESERVED_SHARE)
        cpu, memory = self._resource_mode("cpu"), self._resource_mode("memory")
        unnamed = ResourceMode.AUTO, ResourceMode.IGNORE
        if cpu == ResourceMode.LIMIT:
            job.cpu_request_millis = 0
        if memory == ResourceMode.LIMIT:
            job.memory_request_mib = 0
        return Packing(
            cpu=cpu == ResourceMode.LIMIT or (setting.cpu and cpu in unnamed),
            memory=share
            if memory == ResourceMode.LIMIT
            else setting.memory
            if memory in unnamed
            else 1,
            disk=share if cpu == ResourceMode.LIMIT else setting.disk,
        )

    async def _as_group(self, job: Job, force_build: bool) -> Job:
        """The task's limits are the main service's, unless its Compose files name their own."""
        env = dict(job.env)
        if self._effective_cpus:
            env["CPUS"] = str(self._effective_cpus)
        if self._effective_memory_mb:
            env["MEMORY"] = f"{self._effective_memory_mb}M"
        try:
            group = await _harbor_compose.load(
                self._trial.client,
                self._compose_files,
                self.environment_dir.absolute(),
                image=self._prebuilt_image(force_build),
                env=env,
                build_memory_mib=self._memory_for_builds_mib,
            )
        except (ValueError, FileNotFoundError) as error:
            raise ServiceOperationsUnsupportedError(str(error)) from error
        main = group._message.services[0]
        if not main.cpu_millis:
            main.cpu_millis, main.cpu_request_millis = job.cpu_millis, job.cpu_request_millis
        if not main.memory_mib and job.memory_mib:
            main.memory_mib, main.memory_request_mib = job.memory_mib, job.memory_request_mib
        main.disk_mib = main.disk_request_mib = job.disk_mib
        return dataclasses.replace(
            job,
            group=group,
            cpu_millis=0,
            cpu_request_millis=0 if job.cpu_millis else job.cpu_request_millis,
            memory_mib=0,
            memory_request_mib=0 if job.memory_mib else job.memory_request_mib,
            disk_mib=0,
        )

    def _limit_and_request(self, resource: str, scale: int, least: int) -> tuple[int, int]:
        """Each is 0 if Harbor's mode, or the task, names none."""
        limit = self._resource_limit_value(resource, auto_mode=ResourceMode.GUARANTEE) or 0
        request = self._resource_request_value(resource, auto_mode=ResourceMode.GUARANTEE)
        request = request or limit * _RESERVED_SHARE
        return (
            max(round(limit * scale), least) if limit else 0,
            max(round(request * scale), least) if request else 0,
        )

    def _prebuilt_image(self, force_build: bool) -> str:
        image: str = self.task_env_config.docker_image
        is_used = should_use_prebuilt_docker_image(
            self.environment_dir, docker_image=image, force_build=force_build
        )
        return image if is_used else ""

    @property
    def _memory_for_builds_mib(self) -> int:
        """Under Docker, a task's limits and network do not apply to its build."""
        return max(self._effective_memory_mb or 0, self._build_memory_mib)

    async def _image(self, force_build: bool) -> str:
        return self._prebuilt_image(force_build) or await self._trial.client.build(
            self.environment_dir, memory_mib=self._memory_for_builds_mib, progress=False
        )

    async def stop(self, delete: bool) -> None:
        try:
            await _harbor_logs.keep_if_spoiled(self._trial, self.trial_paths.trial_dir, _REWARDS)
        finally:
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
        is_verifier = _is_verifier(command)
        holding = self._trial.at_full_request() if is_verifier else contextlib.nullcontext()
        async with self._ungraded_if_spoiled() as trial, holding:
            done = await trial.exec(
                ["bash", "-c", command],
                cwd=cwd or self.task_env_config.workdir or "",
                env=self._merge_env(env) or {},
                timeout_s=timeout_sec or 0,
                user="" if user is None else str(user),
                output_is_verdict=is_verifier,  # which exits with 0 if tests fail
                proof_of_success=_HAS_PASSED if is_verifier else "",
            )
        if _VERIFIER_LOGS in command and trial.has_run_out:  # Harbor goes on to read a reward of 0
            done = dataclasses.replace(done, exit_code=0)
        return _as_harbor_expects(done, timeout_sec)

    async def service_exec(
        self,
        command: str,
        *,
        service: str | None = None,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        timeout_sec: int | None = None,
        user: str | int | None = None,
    ) -> ExecResult:
        """As under Docker, the others get none of the main one's settings, and may lack bash."""
        if not service or self.is_main_service(service):
            return await self.exec(command, cwd, env, timeout_sec, user)
        async with self._ungraded_if_spoiled() as trial:
            done = await trial.exec(
                ["sh", "-c", command],
                service=service,
                cwd=cwd or "",
                env=env or {},
                timeout_s=timeout_sec or 0,
                user="" if user is None else str(user),
            )
        return _as_harbor_expects(done, timeout_sec)

    async def service_download_file(
        self, source_path: str, target_path: Path | str, *, service: str | None = None
    ) -> None:
        async with self._ungraded_if_spoiled() as trial:
            await trial.files.download_file(source_path, Path(target_path), self._other(service))

    async def service_download_dir(
        self, source_dir: str, target_dir: Path | str, *, service: str | None = None
    ) -> None:
        async with self._ungraded_if_spoiled() as trial:
            other = self._other(service)
            await trial.files.download_directory(source_dir, Path(target_dir), _REWARDS, other)

    def _other(self, service: str | None) -> str:
        """The main service has no name in a sandbox that is no group."""
        return "" if self.is_main_service(service) else str(service)

    async def stop_service(self, service: str) -> None:
        async with self._ungraded_if_spoiled() as trial, trial.calling() as sandbox:
            await sandbox.stop_service(service)

    async def upload_file(self, source_path: Path | str, target_path: str) -> None:
        async with self._ungraded_if_spoiled() as trial:
            await trial.files.upload_file(Path(source_path), target_path)

    async def upload_dir(self, source_dir: Path | str, target_dir: str) -> None:
        async with self._ungraded_if_spoiled() as trial:
            await trial.files.upload_directory(Path(source_dir), target_dir)

    async def download_file(self, source_path: str, target_path: Path | str) -> None:
        async with self._ungraded_if_spoiled() as trial:
            await trial.files.download_file(source_path, Path(target_path))

    async def download_dir(self, source_dir: str, target_dir: Path | str) -> None:
        async with self._ungraded_if_spoiled() as trial:
            try:
                await trial.files.download_directory(source_dir, Path(target_dir), _REWARDS)
            except RanOut:
                if source_dir != _VERIFIER_LOGS:
                    raise
                reward = Path(target_dir, _REWARDS[0])  # Harbor counts no trial without one
                await asyncio.to_thread(reward.write_text, "0")

    async def download_dir_filtered(self, *, source_dir: str, target_dir: Path, **how: Any) -> None:
        await super().download_dir_filtered(source_dir=source_dir, target_dir=target_dir, **how)
        if self._trial.has_run_out:  # so it has listed no file, and no reward
            await self.download_dir(source_dir, target_dir)

    async def _apply_network_policy(self, network_policy: NetworkPolicy) -> None:
        async with self._ungraded_if_spoiled() as trial, trial.changing() as sandbox:
            await sandbox.set_network(self._destinations(network_policy))

    def _destinations(self, policy: NetworkPolicy) -> list[str]:
        if policy.network_mode == NetworkMode.PUBLIC:
            return self._public_network
        return [f"{host}:{port}" for host in policy.allowed_hosts for port in WEB_PORTS]
