"""An environment for mini-swe-agent.

mini --environment-class swarmbox.mini_swe_agent.SwarmboxEnvironment ...
"""

import inspect
import os
import platform
import traceback
from typing import Any, Literal

from minisweagent.exceptions import Submitted
from pydantic import BaseModel, Field

from ._blocking import Sandbox, _Block
from ._loop import wait
from ._trial import Trial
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
    run_args: list[Literal["--rm"]] = []
    pull_timeout: int = 0
    """It has no effect, since a sandbox waits for its image for as long as that takes."""

    @property
    def lifetime_s(self) -> float:
        time = self.container_timeout
        return self.sandbox_timeout_s or float(time.rstrip("smhd")) * _SECONDS.get(time[-1], 1)


def _from_swe_bench_runner() -> dict[str, str]:
    """Return the image of the runner's instance. It passes that only to classes that it knows."""
    for frame, _ in traceback.walk_stack(inspect.currentframe()):
        if frame.f_code.co_name == "get_sb_environment":
            return {"image": frame.f_locals["image_name"]}
    return {}


class SwarmboxEnvironment:
    """One sandbox, on the cluster in SWARMBOX_URL.

    A fault of the platform is raised, and is never shown to the model as its command's failure.
    """

    def __init__(self, **kwargs: Any) -> None:
        if "image" not in kwargs:
            kwargs |= _from_swe_bench_runner()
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
        self._trial = Trial(_RUN, "the environment names no memory_mib")
        self._block = _Block[Trial]._of(self._trial).__enter__()
        try:
            self.sandbox = Sandbox._of(wait(self._trial.start(job, config.cwd)))
            self.sandbox.run_entrypoint()
        except BaseException:
            self.cleanup()
            raise

    def execute(
        self, action: dict[str, Any], cwd: str = "", *, timeout: int | None = None
    ) -> dict[str, Any]:
        timeout = timeout or self.config.timeout
        # The agent expects stdout and stderr as one.
        command = ["sh", "-c", 'exec "$@" 2>&1', "sh", *self.config.interpreter, action["command"]]
        done = wait(self._trial.exec(command, cwd=cwd or self.config.cwd, timeout_s=timeout))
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
