"""NeMo Gym's mini_swe_agent_2, which would give a rollout that the platform spoiled a reward of 0.

Its server's entrypoint is a file with these lines:

    from swarmbox.nemo_gym_agent import SwarmboxMiniSWEAgent
    SwarmboxMiniSWEAgent.run_webserver()
"""

import re
from pathlib import Path
from typing import Any

from fastapi.encoders import jsonable_encoder
from fastapi.responses import JSONResponse
from nemo_gym.base_resources_server import AggregateMetricsRequest
from responses_api_agents.mini_swe_agent_2.app import (  # type: ignore[import-not-found]
    MiniSWEAgent,
    MiniSWEAgentRunRequest,
)

_MAX_RERUNS = 2
_FAILURE_CLASS = "_ng_failure_class"  # NeMo Gym keeps those apart, and runs them on a resume
# The agent keeps only the text of an error's traceback. The other errors are the model's doing.
_PLATFORMS_ERROR = re.compile(
    r"^(swarmbox\._errors\.(?!BadRequest|Forbidden|NotFound)\w+|[\w.]+\.SandboxCreateError): ",
    re.MULTILINE,
)


class SwarmboxMiniSWEAgent(MiniSWEAgent):  # type: ignore[misc]
    """Runs a spoiled rollout again. If each try is spoiled, its reward is null."""

    async def run(self, body: MiniSWEAgentRunRequest) -> Any:
        for _ in range(1 + _MAX_RERUNS):
            response = await super().run(body.model_copy(deep=True))  # which it changes
            if not _PLATFORMS_ERROR.search(response.metadata.get("traceback", "")):
                return response
            _forget(body.subset, response.response.model, body.instance_id)
        failure = {"reward": None, _FAILURE_CLASS: "swarmbox"}
        return JSONResponse(jsonable_encoder(response) | failure)

    async def aggregate_metrics(self, body: AggregateMetricsRequest) -> Any:
        body.verify_responses = [r for r in body.verify_responses if _FAILURE_CLASS not in r]
        return await super().aggregate_metrics(body)


def _forget(subset: str, model: str, instance_id: str) -> None:
    """With `skip_if_exists`, the agent would answer from this file."""
    Path(f"results/{subset}/{model}/{instance_id}/{instance_id}.json").unlink(missing_ok=True)
