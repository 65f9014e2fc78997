import asyncio

from nemo_gym.sandbox import AsyncSandbox, SandboxSpec

from .common import IMAGE


async def main() -> None:
    offline = {"swarmbox": {"allow_network": list[str]()}}
    async with await AsyncSandbox(offline, SandboxSpec(image=IMAGE)).start() as box:
        assert (await box.exec("echo up")).stdout == "up\n"


asyncio.run(main())
