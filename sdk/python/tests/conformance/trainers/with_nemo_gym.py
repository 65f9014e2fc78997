import asyncio
from pathlib import Path
from unittest import TestCase

from nemo_gym.sandbox import AsyncSandbox, SandboxSpec
from nemo_gym.sandbox.providers.base import SandboxCreateError

from swarmbox import SandboxLost

from .common import IMAGE, kill_worker

raises = TestCase().assertRaisesRegex
OFFLINE = {"swarmbox": {"allow_network": list[str]()}}


async def main() -> None:
    spec = SandboxSpec(image=IMAGE, workdir="/app", env={"WANT": "42"}, files={"/app/n": "41"})
    with raises(SandboxCreateError, "may not reach public"):
        await AsyncSandbox({"swarmbox": {}}, spec).start()
    with raises(SandboxCreateError, "GPUs"):
        await AsyncSandbox(OFFLINE, SandboxSpec(image=IMAGE, resources={"gpu": 1})).start()
    async with await AsyncSandbox(OFFLINE, spec).start() as box:
        grade = 'test "$(cat n)" = "$WANT"'
        assert (await box.exec(grade)).return_code == 1
        await box.exec("echo 42 >n")
        assert (await box.exec(grade)).return_code == 0
        assert (await box.exec("source /dev/null")).return_code == 0
        await box.download("/app/n", "out/n")
        assert await asyncio.to_thread(Path("out/n").read_text) == "42\n"
        assert (await box.exec("whoami", user="agent")).stdout == "agent\n"
        assert (await box.exec("sleep 99", timeout_s=0.2)).error_type == "timeout"
        kill_worker()
        with raises(SandboxLost, "lost"):
            await box.exec(grade)
        assert await box.status() == "error"


asyncio.run(main())
