"""An environment for mini-swe-agent.

mini --environment-class swarmbox.mini_swe_agent.SwarmboxEnvironment ...
"""

import contextlib
import inspect
import platform
import traceback
from typing import Any

from minisweagent.exceptions import Submitted
from pydantic import BaseModel

from ._adapters import MEMORY_WITH_NO_LIMIT_MIB, check_scorable, failure_to_start
from ._blocking import Client
from ._errors import SandboxLost
from ._types import Job, Reason

_RUN = "mini-swe-agent"
_SUBMIT = "COMPLETE_TASK_AND_SUBMIT_FINAL_OUTPUT"  # the agent's first line, when it has finished


class SwarmboxEnvironmentConfig(BaseModel):
    image: str
    cwd: str = ""
    """By default, the image's."""
    env: dict[str, str] = {}
    timeout: int = 30
    """For each command, in seconds."""
    interpreter: list[str] = ["bash", "-lc"]
    cpu_millis: int = 0
    memory_mib: int = 0
    sandbox_timeout_s: float = 2 * 3600
    allow_network: list[str] = []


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
            env=config.env,
            cpu_millis=config.cpu_millis,
            memory_mib=config.memory_mib or MEMORY_WITH_NO_LIMIT_MIB,
            timeout_s=config.sandbox_timeout_s,
            allow_network=config.allow_network,
        )
        with contextlib.ExitStack() as undo:
            client = undo.enter_context(Client())
            self.sandbox = undo.enter_context(client.start(job, run=_RUN))
            self.sandbox.run_entrypoint()
            self._undo = undo.pop_all()

    def execute(
        self, action: dict[str, Any], cwd: str = "", *, timeout: int | None = None
    ) -> dict[str, Any]:
        timeout = timeout or self.config.timeout
        # The agent expects stdout and stderr as one.
        command = ["sh", "-c", 'exec "$@" 2>&1', "sh", *self.config.interpreter, action["command"]]
        done = failure_to_start(command) or self.sandbox.exec(
            command, cwd=cwd or self.config.cwd, timeout_s=timeout
        )
        check_scorable(done)
        if done.memory_kills and not self.config.memory_mib:
            raise SandboxLost(
                f"the environment names no memory_mib, and needed over {MEMORY_WITH_NO_LIMIT_MIB}"
            )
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
        self._undo.close()

    def __del__(self) -> None:  # which is all that mini-swe-agent's batch runs rely on
        if hasattr(self, "_undo"):
            self.cleanup()
