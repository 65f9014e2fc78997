import asyncio
import json
import os
import signal
import sys
from unittest.mock import patch

import aiohttp
from swerex.runtime.abstract import Command, UploadRequest

from swarmbox import SandboxLost
from swarmbox._port_route import PortRoute
from swarmbox.swe_rex import SwarmboxDeployment

from .with_swe_rex import deploy, raises

PIDS = json.loads(os.environ["SCHEDULER_PIDS"])
TRUE = Command(command=["true"])


async def begin(deployment: SwarmboxDeployment) -> tuple[asyncio.Task[object], int]:
    """Return a request that is under way, and its scheduler's process."""
    wait = Command(command="touch /begun; until test -e /go; do sleep 0.1; done", shell=True)
    request = asyncio.create_task(deployment.runtime.execute(wait))
    await deployment.sandbox.exec(["sh", "-c", "until test -e /begun; do sleep 0.1; done"])
    return request, PIDS[deployment.runtime._api_url.split("/")[2]]


async def main() -> None:
    held, broken, spared, cut = await asyncio.gather(deploy(), deploy(), deploy(), deploy())

    # A balancer drops one connection, and every scheduler is well.
    async with await asyncio.start_server(lambda _, to: to.close(), "127.0.0.1") as balancer:
        urls = f"http://127.0.0.1:{balancer.sockets[0].getsockname()[1]}", cut.runtime._api_url
        with patch.object(PortRoute, "url", side_effect=urls), raises(SandboxLost, "broke a"):
            await cut.runtime.execute(TRUE)

    request, scheduler = await begin(held)
    os.kill(scheduler, signal.SIGSTOP)
    async with asyncio.timeout(60):
        while held._trial._waited_s < 1:  # noqa: ASYNC110
            await asyncio.sleep(0.1)
    request.cancel()  # as a framework's timer does
    await asyncio.wait([request])
    os.kill(scheduler, signal.SIGCONT)
    await held.sandbox.exec(["touch", "/go"])
    with raises(SandboxLost, "waited for the platform"):
        await held.runtime.execute(TRUE)
    with raises(SandboxLost, "waited for the platform"):
        await held.runtime.upload(UploadRequest(source_path=sys.executable, target_path="/up"))

    request, scheduler = await begin(broken)
    os.kill(scheduler, signal.SIGKILL)
    with raises(SandboxLost, "broke a request"):
        await request
    for _ in PIDS:
        assert await spared.is_alive()
        assert (await spared.runtime.execute(TRUE)).exit_code == 0

    for command in Command(command="kill -9 $PPID", shell=True), TRUE:  # which spoils nothing
        with raises(aiohttp.ClientResponseError, "40[49]"):
            await spared.runtime.execute(command)
    with raises(aiohttp.ClientError, ""):
        await spared.runtime.upload(UploadRequest(source_path=sys.executable, target_path="/up"))

    await spared.sandbox.kill()
    commands = (await spared.sandbox.result()).commands
    judged = [c.exit.exit_code for c in commands if c.exit and "read -r code" in c.command[-1]]
    assert judged == [0, 0, 1, 1, 1], "the worker must see each request's outcome"
    await asyncio.gather(held.stop(), broken.stop(), spared.stop(), cut.stop())


asyncio.run(main())
