import asyncio
from unittest import TestCase

from swerex.exceptions import CommandTimeoutError
from swerex.runtime.abstract import BashAction, Command, CreateBashSessionRequest

from swarmbox import Job, SandboxLost
from swarmbox.swe_rex import SwarmboxDeployment

from .common import IMAGE, freeze_worker, kill_worker

raises = TestCase().assertRaisesRegex
JOB = Job([], image=IMAGE, env={"PYTHONPATH": "/rex"}, timeout_s=600)


async def deploy() -> SwarmboxDeployment:
    deployment = SwarmboxDeployment(JOB, server=("python3", "-m", "swerex.server"))
    await deployment.start()
    return deployment


async def main() -> None:
    with raises(OSError, "swerex-remote: not found"):
        await SwarmboxDeployment(JOB).start()

    first, second = await asyncio.gather(deploy(), deploy())
    runtime = first.runtime
    await runtime.create_session(CreateBashSessionRequest(startup_timeout=30))
    grade = Command(command=["test", "-e", "/tmp/done"])
    assert (await runtime.execute(grade)).exit_code == 1
    await runtime.run_in_session(BashAction(command="cd /tmp"))
    await runtime.run_in_session(BashAction(command="touch done"))
    assert (await runtime.execute(grade)).exit_code == 0
    with raises(CommandTimeoutError, "Timeout"):
        await runtime.execute(Command(command=["sleep", "99"], timeout=0.2))

    wait = Command(command="touch /begun; until test -e /go; do sleep 0.1; done", shell=True)
    waiting = asyncio.create_task(runtime.execute(wait))
    await first.sandbox.exec(["sh", "-c", "until test -e /begun; do sleep 0.1; done"])
    freeze_worker()
    await first.sandbox.exec(["touch", "/go"])
    with raises(SandboxLost, "froze"):
        await waiting
    with raises(SandboxLost, "froze"):
        await runtime.execute(grade)
    await first.stop()

    kill_worker()
    with raises(SandboxLost, "lost"):
        await second.runtime.execute(grade)
    await second.stop()


if __name__ == "__main__":
    asyncio.run(main())
