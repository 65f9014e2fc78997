"""An environment for mini-swe-agent.

mini --environment-class swarmbox.mini_swe_agent.SwarmboxEnvironment ...
"""

import inspect
import os
import platform
import threading
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

from minisweagent.exceptions import Submitted
from pydantic import BaseModel, Field, field_validator

from ._blocking import Sandbox, _Block
from ._errors import SandboxLost
from ._loop import wait
from ._trial import Mark, Trial
from ._types import Job, Reason

_RUN = "mini-swe-agent"
_SUBMIT = "COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT"  # the agent's first line, when it has finished
_SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 24 * 3600}


class SwarmboxEnvironmentConfig(BaseModel, extra="forbid"):
    """It has the settings of the Docker environment, and refuses what it cannot serve."""

    image: str
    cwd: str = ""
    """By default, the image's."""
    env: dict[str, str] = {}
    forward_env: list[str] = []
    """Variables to take from this process, unless `env` has them."""
    timeout: int = 30
    """For each command, in seconds."""
    interpreter: list[str] = ["bash", "-lc"]
    cpu_millis: int = 0
    memory_mib: int = 0
    container_timeout: str = Field("2h", pattern=r"^[0-9]+(\.[0-9]+)?[smhd]?$")
    sandbox_timeout_s: float = 0
    """In place of `container_timeout`."""
    allow_network: list[str] = []
    run_args: list[str] = []
    """Of Docker's, only `--rm` and `--entrypoint`."""
    pull_timeout: int = 0
    """It has no effect, since a sandbox waits for its image for as long as that takes."""

    @field_validator("run_args")
    @classmethod
    def _check_run_args(cls, run_args: list[str]) -> list[str]:
        _entrypoint_in(run_args)
        return run_args

    @property
    def lifetime_s(self) -> float:
        time = self.container_timeout
        return self.sandbox_timeout_s or float(time.rstrip("smhd")) * _SECONDS.get(time[-1], 1)


def _entrypoint_in(run_args: list[str]) -> list[str] | None:
    entrypoint, words = None, iter(run_args)
    for word in words:
        if word.startswith("--entrypoint="):
            entrypoint = [word.partition("=")[2]]
        elif word == "--entrypoint" and (program := next(words, None)) is not None:
            entrypoint = [program]
        elif word != "--rm":
            raise ValueError(f"Swarmbox serves only --rm and --entrypoint PROGRAM, not {word!r}")
    return entrypoint


class _Predictions:
    """Takes the place of the function by which the SWE-bench runner writes a prediction.

    After any error the runner writes an empty patch, which is scored and is never run again.
    """

    _installing = threading.Lock()

    def __init__(self, write: Callable[[Path, str, str, str], None]) -> None:
        self._write = write
        self._marks: dict[str, Mark] = {}

    def __call__(self, path: Path, instance_id: str, model_name: str, patch: str) -> None:
        if not self._marks.pop(instance_id, Mark()).error:
            self._write(path, instance_id, model_name, patch)

    @classmethod
    def skip_if_spoiled(cls, runner: dict[str, Any], instance_id: str, mark: Mark) -> None:
        with cls._installing:
            if not isinstance(runner["update_preds_file"], cls):
                runner["update_preds_file"] = cls(runner["update_preds_file"])
            runner["update_preds_file"]._marks[instance_id] = mark


def _join_swe_bench_runner(mark: Mark) -> dict[str, str]:
    """Return the image of the runner's instance. It passes that only to classes that it knows."""
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        if frame.f_code.co_name == "get_sb_environment" and "image_name" in frame.f_locals:
            if "update_preds_file" in frame.f_globals:  # trainers copy the function without it
                instance_id = frame.f_locals["instance"]["instance_id"]
                _Predictions.skip_if_spoiled(frame.f_globals, instance_id, mark)
            return {"image": frame.f_locals["image_name"]}
    return {}


class SwarmboxEnvironment:
    """One sandbox, on the cluster in SWARMBOX_URL.

    A fault of the platform is raised, and is never shown to the model as its command's failure.
    """

    def __init__(self, **kwargs: Any) -> None:
        self._trial = Trial(_RUN, "the environment names no memory_mib")
        kwargs = _join_swe_bench_runner(self._trial.mark) | kwargs
        self.config = config = SwarmboxEnvironmentConfig(**kwargs)
        job = Job(
            [],
            idle=True,
            image=config.image,
            env={name: os.environ[name] for name in config.forward_env if name in os.environ}
            | config.env,
            cpu_millis=config.cpu_millis,
            memory_mib=config.memory_mib,
            timeout_s=config.lifetime_s,
            allow_network=config.allow_network,
        )
        self._block = _Block[Trial]._of(self._trial).__enter__()
        try:
            self.sandbox = Sandbox._of(wait(self._trial.start(job, config.cwd)))
            self.sandbox.run_entrypoint(_entrypoint_in(config.run_args))
        except BaseException as error:
            self._trial.mark.spoil(SandboxLost(f"the sandbox did not start: {error}"))
            self.cleanup()
            raise

    def execute(
        self, action: dict[str, Any], cwd: str = "", *, timeout: int | None = None
    ) -> dict[str, Any]:
        timeout = timeout or self.config.timeout
        # The agent expects stdout and stderr as one.
        command = ["sh", "-c", 'exec "$@" 2>&1', "sh", *self.config.interpreter, action["command"]]
        cwd = cwd or self.config.cwd  # its patch is graded elsewhere
        done = wait(self._trial.exec(command, cwd=cwd, timeout_s=timeout, output_is_verdict=False))
        output = (done.stdout + done.stderr).decode(errors="replace")
        first_line, _, rest = output.lstrip().partition("\n")
        if done.ok and not done.truncated and first_line.strip() == _SUBMIT:
            extra = {"exit_status": "Submitted", "submission": rest}
            raise Submitted({"role": "exit", "content": rest, "extra": extra})
        problem = "" if done.reason is Reason.COMPLETED else f"The command ended: {done.reason}"
        if done.truncated and not problem:
            problem = f"The output was cut after {len(done.stdout)} bytes. Nothing was submitted."
        return {"output": output, "returncode": done.exit_code, "exception_info": problem}

    def get_template_vars(self, **kwargs: Any) -> dict[str, Any]:
        return {**self.config.model_dump(), **platform.uname()._asdict(), **kwargs}

    def serialize(self) -> dict[str, Any]:
        config = {
            "environment": self.config.model_dump(mode="json"),
            "environment_type": f"{__name__}.{type(self).__name__}",
        }
        return {"info": {"config": config}}

    def cleanup(self) -> None:
        """Kill the sandbox. That also happens when the process exits."""
        self._block.__exit__()

    def __del__(self) -> None:  # which is all that mini-swe-agent's batch runs rely on
        if hasattr(self, "_block"):
            self.cleanup()
