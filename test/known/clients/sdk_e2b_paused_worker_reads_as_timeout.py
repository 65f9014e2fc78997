# Known issue (Verdicts): E2B's SDKs raise `TimeoutException` if a stall keeps a command from starting for all of a `request_timeout`
# that was set below 50 s. They do not tell the proxy that timeout. The default of 60 s is safe.

"""E2B's async SDK runs `true`, with `timeout=60` and `request_timeout=2`, while the worker is stopped.

Promise (docs/e2b.md): "`TimeoutException` means that the command itself ran too long." --control
stops nothing.
"""

import asyncio

import e2b
from _e2b import sandbox_behind_proxy
from rig import CONTROL, Cluster, host, verdict


async def outcome():
    box = await e2b.AsyncSandbox.connect(created.sandbox_id)
    try:
        with host.stopped([] if CONTROL else [cluster.worker.process.pid]):
            return await box.commands.run("true", timeout=60, request_timeout=2)
    except e2b.SandboxException as error:
        return error


cluster = Cluster(gomaxprocs=4).up()
created, _ = sandbox_behind_proxy(cluster)
end = asyncio.run(outcome())
verdict(isinstance(end, e2b.TimeoutException), f"the command gave {type(end).__name__}")
