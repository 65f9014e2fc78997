"""A sandbox provider for NeMo Gym, which finds it by the name `swarmbox`."""

import asyncio
import contextlib
from collections.abc import Sequence
from pathlib import Path

from nemo_gym.sandbox.providers.base import (
    SandboxCreateError,
    SandboxExecResult,
    SandboxHandle,
    SandboxSpec,
    SandboxStatus,
)

from ._adapters import in_best_shell
from ._errors import Conflict, SandboxLost, SwarmboxError
from ._trial import Trial, as_text
from ._types import Job, Reason, State

_TIMEOUT_CODE = 125  # as NeMo Gym's own providers give
_DEFAULT_TTL_S = 24 * 3600
_STATUSES = {
    State.ACCEPTED: SandboxStatus.STARTING,
    State.RUNNING: SandboxStatus.RUNNING,
    State.EXITED: SandboxStatus.STOPPED,
    State.LOST: SandboxStatus.ERROR,
}


class SwarmboxProvider:
    """Sandboxes on the cluster in SWARMBOX_URL.

    A fault of the platform is raised. It is never a result, since graders go by `return_code`.
    """

    name = "swarmbox"

    def __init__(
        self, *, allow_network: Sequence[str] = ("public",), run: str = "nemo-gym"
    ) -> None:
        self._allow_network, self._run = allow_network, run

    async def create(self, spec: SandboxSpec) -> SandboxHandle:
        size = spec.resources
        if not spec.image or size.gpu or spec.provider_options:
            raise SandboxCreateError("Swarmbox needs an image, and has no GPUs or provider_options")
        job = Job(
            [],
            image=spec.image,
            whole_image=True,  # any command may be a grader, which a wait for the image would spoil
            env=spec.env,
            labels=spec.metadata,
            cpu_millis=round(1000 * (size.cpu or 0)),
            memory_mib=size.memory_mib or 0,
            disk_mib=1024 * (size.disk_gib or 0),
            timeout_s=spec.ttl_s or _DEFAULT_TTL_S,
            allow_network=self._allow_network,
        )
        trial = Trial(self._run, "the sandbox's resources name no memory_mib")
        try:
            async with asyncio.timeout(spec.ready_timeout_s):
                await trial.start(job, spec.workdir)
                if spec.entrypoint:
                    quiet = ["sh", "-c", 'exec "$@" >/dev/null 2>&1', "sh"]
                    await trial.sandbox.spawn([*quiet, *spec.entrypoint])
                else:
                    with contextlib.suppress(Conflict):  # NeMo Gym's own providers need none
                        await trial.sandbox.run_entrypoint()
        except BaseException as error:
            await trial.stop()
            if isinstance(error, SwarmboxError | OSError):
                raise SandboxCreateError(str(error) or "it was not ready in time") from error
            raise
        return SandboxHandle(trial.sandbox.id, self.name, trial)

    async def exec(
        self,
        handle: SandboxHandle,
        command: str,
        *,
        cwd: str | None = None,
        env: dict[str, str] | None = None,
        timeout_s: float | None = None,
        user: str | int | None = None,
    ) -> SandboxExecResult:
        done = await _trial(handle).exec(
            in_best_shell(command),  # its SWE agent begins each with `source`
            cwd=cwd or "",
            env=env or {},
            timeout_s=timeout_s or 0,
            user="" if user is None else str(user),
        )
        exit_code, stdout, stderr = as_text(done)
        if done.reason is Reason.TIMEOUT:
            return SandboxExecResult(stdout, stderr, _TIMEOUT_CODE, error_type="timeout")
        return SandboxExecResult(stdout, stderr, exit_code)

    async def upload_file(self, handle: SandboxHandle, source_path: Path, target_path: str) -> None:
        await _trial(handle).files.upload_file(source_path, target_path)

    async def download_file(
        self, handle: SandboxHandle, source_path: str, target_path: Path
    ) -> None:
        await _trial(handle).files.download_file(source_path, target_path)

    async def status(self, handle: SandboxHandle) -> SandboxStatus:
        if not _trial(handle).sandbox_id:
            return SandboxStatus.STOPPED
        try:
            return _STATUSES[await _trial(handle).sandbox.state()]
        except SandboxLost:
            return SandboxStatus.ERROR

    async def close(self, handle: SandboxHandle) -> None:
        await _trial(handle).stop()

    async def aclose(self) -> None:
        """Each sandbox has its own client, which closes with it."""


def _trial(handle: SandboxHandle) -> Trial:
    assert isinstance(handle.raw, Trial)
    return handle.raw
