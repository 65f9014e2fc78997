import asyncio
import contextlib
import socket
import sys
from typing import Any
from unittest.mock import patch

import verifiers.v1 as vf
from verifiers.v1.configs.interception import InterceptionServerConfig
from verifiers.v1.interception import make_interception
from verifiers.v1.interception.tunnel.custom import CustomTunnel

from swarmbox import AsyncClient, AsyncSandbox

from . import shell_harness, starving
from .common import IMAGE, kill_worker

sys.modules["shell_harness"] = shell_harness
CustomTunnel.bind_host = "127.0.0.1"
RUNTIME = {
    "type": "custom",
    "import_path": "swarmbox.verifiers_provider.SwarmboxBackend",
    "public_network": [],
}


class Sum(vf.Task[vf.TaskData]):  # type: ignore[misc]
    async def setup(self, trace: Any, runtime: Any) -> None:
        await runtime.write("numbers", b"1 + 41")

    @vf.reward  # type: ignore[untyped-decorator]
    async def is_right(self, trace: Any, runtime: Any) -> float:
        if "unseen" in self.data.prompt:
            return 1
        if "kill" in self.data.prompt:
            kill_worker()
        if "swallow" in self.data.prompt:
            async with AsyncClient() as client:
                await client.attach(runtime.backend.info.id).kill()
            with contextlib.suppress(Exception):
                await runtime.run(["true"], {})
            return 0
        if (await runtime.run(["test", "-e", "/app/sum"], {})).exit_code:
            return 0
        return float(await runtime.read("sum", max_bytes=10) == b"42\n")


async def main() -> None:
    with socket.create_server(("127.0.0.1", 0)) as free:
        port = free.getsockname()[1]
    tunnel = {"type": "custom", "url": f"http://127.0.0.1:{port}", "port": port}
    server = make_interception(InterceptionServerConfig(tunnel=tunnel), requires_tunnel=True)
    client = {"type": "eval", "base_url": "http://127.0.0.1:1/v1"}  # which is never called
    config = vf.AgentConfig(
        harness={"id": "shell_harness"}, runtime=RUNTIME, model="m", client=client
    )
    asked = patch.object(
        AsyncSandbox, "set_network", autospec=True, side_effect=AsyncSandbox.set_network
    ).start()
    solve = f"exec 3<>/dev/tcp/127.0.0.1/{port} && echo $(($(cat numbers))) >sum"
    async with server, vf.make_agent(config, interception=server) as agent:

        async def verdict(prompt: str, **more: Any) -> object:
            data = vf.TaskData(prompt=prompt, image=IMAGE, **more)
            trace = await agent.run(Sum(data))
            print([error.message for error in trace.errors], file=sys.stderr)
            return trace.errors[-1].type if trace.errors else trace.reward

        verdicts = [
            await verdict(solve),
            await verdict(solve, workdir="/app", network={"allow": []}),
            await verdict("true"),
            await verdict(solve, network={"block": ["example.com"]}),
            await verdict(solve + " # swallow"),
        ]
        with starving.every_command():  # which spoils a grader, but no set-up or agent
            starved = [await verdict(solve + " # unseen"), await verdict(solve)]
        assert starved == [1, "SandboxError"], starved
        verdicts.append(await verdict(solve + " # kill"))
        assert verdicts == [1, 1, 0, *["SandboxError"] * 3], verdicts
        assert {rule for call in asked.call_args_list for rule in call.args[1]} == {
            f"127.0.0.1:{port}"
        }


asyncio.run(main())
