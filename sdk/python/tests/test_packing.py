import asyncio
import contextlib
from collections.abc import Iterator

import pytest

import swarmbox
from swarmbox import Job, SandboxLost
from swarmbox._packing import Packing, Timers
from swarmbox._sandbox import AsyncSandbox
from swarmbox._trial import Trial

from .cluster import up


@pytest.fixture
def room_for_one(monkeypatch: pytest.MonkeyPatch) -> Iterator[None]:
    with up("--workers=1", "--slots=16", "--cpu-millis=1500") as cluster:
        monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
        monkeypatch.setenv("SWARMBOX_PACK", "4")
        yield


async def until_queued(sandbox: AsyncSandbox, for_s: float = 0) -> None:
    while (await sandbox._inspect()).usage.queued_s <= for_s:  # noqa: ASYNC110
        await asyncio.sleep(0.02)


@pytest.mark.usefixtures("room_for_one")
def test_a_wait_for_a_turn_is_not_charged_to_the_trial() -> None:
    async def check(stack: contextlib.AsyncExitStack) -> None:
        began = asyncio.get_running_loop().time()
        grader, patient, cancelled = trials = [Trial("packed", "") for _ in range(3)]
        for trial in trials:
            stack.push_async_callback(trial.stop)
            await trial.start(Job([], cpu_millis=1000, memory_mib=64), None)

        async def run_timed() -> tuple[float, float]:
            async with asyncio.timeout(3600) as timer:
                due = timer.when() or 0
                done = await patient.exec(["true"])
                return done.usage.queued_s, (timer.when() or 0) - due

        async with grader.at_full_request():
            timed = asyncio.create_task(run_timed())
            given_up = asyncio.create_task(cancelled.exec(["true"]))
            lived_s = asyncio.get_running_loop().time() - began
            await until_queued(cancelled.sandbox, 1 + lived_s / 4)
            await until_queued(patient.sandbox)
            given_up.cancel()
            await asyncio.wait([given_up])
        queued_s, postponed_s = await timed
        assert postponed_s > 0
        assert queued_s > 0
        await patient.audit()
        with pytest.raises(SandboxLost, match="waited for the platform"):
            await cancelled.exec(["true"])

    async def main() -> None:
        async with contextlib.AsyncExitStack() as stack:
            await check(stack)

    asyncio.run(main())


def test_a_timer_that_is_nearly_due_is_postponed(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr("swarmbox._packing._LEAD_S", 3600)

    async def check() -> None:
        asked = asyncio.Event()

        async def queued_s() -> float:
            asked.set()
            return 100

        async def wait() -> None:
            async with Timers().watching(queued_s):
                await asked.wait()

        async with asyncio.timeout(3600) as timer:
            due = timer.when() or 0
            await wait()
            assert timer.when() == due + 100

    asyncio.run(check())


def test_the_setting_divides_the_requests(monkeypatch: pytest.MonkeyPatch) -> None:
    job = Job([], cpu_millis=4000, cpu_request_millis=1000, memory_mib=2048, disk_mib=10240)
    monkeypatch.delenv("SWARMBOX_PACK", raising=False)
    assert Packing.from_environment().apply(job) == job
    monkeypatch.setenv("SWARMBOX_PACK", "4\r\n")
    packed = Packing.from_environment().apply(job)
    assert (packed.cpu_request_millis, packed.full_cpu_request_millis) == (20, 1000)
    assert (packed.memory_request_mib, packed.disk_request_mib) == (512, 2560)
    monkeypatch.setenv("SWARMBOX_PACK", "yes")
    with pytest.raises(ValueError, match="whole number"):
        Packing.from_environment()


def test_a_request_is_lowered_and_raised(client: swarmbox.Client) -> None:
    with client.start(Job([], idle=True)) as sandbox:
        sandbox.set_cpu_request(10)
        assert sandbox.exec(["true"]).ok
        sandbox.set_cpu_request(1000)
        with pytest.raises(swarmbox.BadRequest, match="full_cpu_request_millis"):
            sandbox.set_cpu_request(1001)


@pytest.mark.usefixtures("room_for_one")
def test_a_delayed_command_that_exits_with_0_spoils_its_trial() -> None:
    async def check() -> None:
        async with contextlib.AsyncExitStack() as stack:
            trial = Trial("delayed", "")
            stack.push_async_callback(trial.stop)
            sandbox = await trial.start(Job([], cpu_millis=1000, memory_mib=64), None)
            runner = asyncio.create_task(
                trial.exec(["sh", "-c", "mkfifo go; read -r _ <go; exit 0"])
            )
            await sandbox.exec(["sh", "-c", "until [ -p go ]; do sleep 0.01; done"])
            await sandbox.pause()
            await asyncio.sleep(0.15)
            await sandbox.resume()
            await sandbox.exec(["sh", "-c", "echo >go"])
            with pytest.raises(SandboxLost, match="froze"):
                await runner

    asyncio.run(check())
