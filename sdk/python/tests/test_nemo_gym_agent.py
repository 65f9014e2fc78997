"""The subclass of NeMo Gym's SWE agent, over a stand-in: the real one needs Ray, and 1.2 GB."""

import importlib
import json
import sys
import traceback
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import pytest
from pydantic import BaseModel

from swarmbox import BadRequest, SandboxLost, Unavailable


class Request(BaseModel):
    subset: str = "verified"
    instance_id: str = "one"


class ModelsResponse(BaseModel):
    model: str = "policy"


class Response(BaseModel):
    reward: float
    metadata: dict[str, str] = {}
    response: ModelsResponse = ModelsResponse()


class StandIn:
    """Like the agent, it turns any error into a reward of 0, and answers again from a file."""

    def __init__(self, errors: list[Exception]) -> None:
        self.errors = errors

    async def run(self, _: Request) -> Response:
        saved = Path("results/verified/policy/one/one.json")
        if not saved.exists():  # noqa: ASYNC240
            response = Response(reward=1)
            if self.errors:
                trace = "".join(traceback.format_exception(self.errors.pop()))
                response = Response(reward=0, metadata={"traceback": trace})
            saved.parent.mkdir(parents=True, exist_ok=True)
            saved.write_text(response.model_dump_json())  # noqa: ASYNC240
        return Response.model_validate_json(saved.read_text())  # noqa: ASYNC240


@pytest.mark.anyio
@pytest.mark.parametrize(
    ("errors", "reward"),
    [
        ([SandboxLost("gone"), Unavailable("silent")], 1),
        ([SandboxLost("gone")] * 3, None),
        ([BadRequest("no such user")], 0),
        ([ValueError("the model said swarmbox._errors.SandboxLost: gone")], 0),
    ],
)
async def test_only_the_platforms_errors_are_not_scored(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, errors: list[Exception], reward: float | None
) -> None:
    modules: dict[str, Any] = {
        "responses_api_agents.mini_swe_agent_2.app": SimpleNamespace(
            MiniSWEAgent=StandIn, MiniSWEAgentRunRequest=Request
        ),
        "nemo_gym.base_resources_server": SimpleNamespace(AggregateMetricsRequest=object),
    }
    for name, module in modules.items():
        monkeypatch.setitem(sys.modules, name, module)
    monkeypatch.chdir(tmp_path)
    agent = importlib.import_module("swarmbox.nemo_gym_agent").SwarmboxMiniSWEAgent(list(errors))
    answer = await agent.run(Request())
    got = answer.model_dump() if isinstance(answer, Response) else json.loads(answer.body)
    assert (got["reward"], "_ng_failure_class" in got) == (reward, reward is None)
