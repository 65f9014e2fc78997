"""Calls that are delayed, cut, sent twice or given up on never change an answer."""

import asyncio
import contextlib
import random
import struct
from collections.abc import Coroutine

import pytest

import swarmbox

from .cluster import Cluster, eventually, up
from .proxy import Proxy, proxy_to
from .test_run import counts

pytestmark = pytest.mark.anyio


async def hold(
    proxy: Proxy, marker: bytes, call: Coroutine[None, None, object], *, give_up: bool
) -> None:
    """Have a call's first attempt held. The SDK then sends it again, or its caller gives up."""
    proxy.marker = marker
    proxy.holding.clear()
    task = asyncio.create_task(call)
    await proxy.holding.wait()
    if give_up:
        task.cancel()
    await asyncio.wait([task])


@pytest.mark.parametrize("give_up", [False, True])
async def test_a_held_call_never_lands_after_a_later_one(cluster: Cluster, give_up: bool) -> None:
    async with (
        proxy_to(cluster.urls[0]) as proxy,
        swarmbox.AsyncClient(proxy.url) as client,
        await client.start() as box,
    ):
        shell = await box.spawn(["cat"], open_stdin=True)
        await hold(proxy, b"old draft", box.write_file("a", "old draft"), give_up=give_up)
        await box.exec(["sh", "-c", "printf final >a"])
        await hold(proxy, b"rm -r", shell.write("echo rm -r build\n"), give_up=give_up)
        await shell.write("date\n")
        script = ["sh", "-c", "printf started >b"]
        await hold(proxy, b"started", box.spawn(script, key="k"), give_up=give_up)
        with contextlib.suppress(swarmbox.NotFound):
            await box.command("k").wait()
        await box.write_file("b", "final")
        await hold(proxy, struct.pack("<d", 77.25), box.set_timeout(77.25), give_up=give_up)
        await box.set_timeout(3000)
        deadline_us = (await box._inspect()).deadline_us

        await proxy.release()
        await shell.write("", close=True)
        assert (await shell.wait()).stdout in (b"date\n", b"echo rm -r build\ndate\n")
        assert [await box.read_file(name) for name in "ab"] == [b"final"] * 2
        assert (await box._inspect()).deadline_us == deadline_us


@pytest.mark.parametrize("seed", [1, 2])
async def test_every_answer_is_right_on_a_bad_network(cluster: Cluster, seed: int) -> None:
    choices = random.Random(seed)
    async with (
        proxy_to(cluster.urls[0], seed=seed) as proxy,
        swarmbox.AsyncClient(proxy.url) as client,
        await client.start() as box,
    ):
        shell, typed = await box.spawn(["cat"], open_stdin=True), ""
        proxy.fault_share = 0.04
        for turn in range(1, 16):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(choices.uniform(0, 0.01)):
                    await box.write_file("file", "given up on")
            await box.write_file("file", f"turn {turn}")
            await choices.choice([shell, box.command(shell.key)]).write(f"line {turn}\n")
            typed += f"line {turn}\n"
            counted = await box.exec(["sh", "-c", "echo >>runs; wc -l <runs"])
            await proxy.release()
            assert int(counted.stdout) == turn
            assert await box.read_file("file") == f"turn {turn}".encode()
        await shell.write("", close=True)
        assert (await shell.wait()).stdout.decode() == typed


async def test_a_cancelled_spawn_leaves_no_command(cluster: Cluster) -> None:
    async with (
        proxy_to(cluster.urls[0]) as proxy,
        swarmbox.AsyncClient(proxy.url) as client,
        await client.start() as box,
    ):
        await hold(proxy, b"600.5", box.spawn(["sleep", "600.5"]), give_up=True)
        await box.exec(["true"])
        await proxy.release()
        assert not (await box._inspect()).commands


async def test_a_cancelled_start_leaves_no_sandbox(cluster: Cluster) -> None:
    job = swarmbox.Job(["sleep", "600.25"])
    async with proxy_to(cluster.urls[0]) as proxy:
        async with swarmbox.AsyncClient(proxy.url) as client:
            await hold(proxy, b"600.25", client.start(job, run="cancelled"), give_up=True)
        await proxy.release()
    await asyncio.to_thread(eventually, lambda: counts(cluster, "cancelled").get("exited") == 1)
    assert counts(cluster, "cancelled")["running"] == 0


async def test_what_is_cancelled_on_a_full_fleet_never_starts() -> None:
    with up("--workers=1", "--schedulers=1", "--slots=1") as full:
        async with proxy_to(full.urls[0]) as proxy, swarmbox.AsyncClient(full.urls) as other:
            async with await other.start(), swarmbox.AsyncClient(proxy.url) as client:
                for key in "", "k":
                    job = swarmbox.Job(["sleep", "600.25"], key=key)
                    await hold(proxy, b"600.25", client.start(job, run="late"), give_up=True)
                run = client.run("late")
                await run.submit([swarmbox.Job(["sleep", "600.5"]) for _ in range(300)])
                proxy.marker = b"600.5"
                proxy.holding.clear()
                await proxy.holding.wait()
                await run.cancel()
            async with await other.start():  # the scheduler has heard of the room
                pass
            await proxy.release()
            async with await other.start():
                assert counts(full, "late")["running"] == 0
                assert counts(full, "late")["exited"] > 2


async def test_a_cancelled_start_with_a_key_kills_only_what_it_made_and_nobody_took(
    cluster: Cluster,
) -> None:
    jobs = {key: swarmbox.Job([], idle=True, key=key) for key in ("made", "found", "taken")}
    async with proxy_to(cluster.urls[0]) as proxy, swarmbox.AsyncClient(cluster.urls) as other:
        found = await other.start(jobs["found"], run="keyed")
        async with swarmbox.AsyncClient(proxy.url) as client:
            await client.read_feed("keyed")  # so that it is connected
            proxy.passing_answers.clear()
            starts = [asyncio.create_task(client.start(job, run="keyed")) for job in jobs.values()]
            await asyncio.to_thread(
                eventually, lambda: counts(cluster, "keyed").get("running") == 3
            )
            for start in starts:
                start.cancel()
            await asyncio.wait(starts)
            proxy.passing_answers.set()
            taken = await client.start(jobs["taken"], run="keyed")
        async with found, other.attach(taken.id) as taken:
            assert (await found.exec(["true"])).ok and (await taken.exec(["true"])).ok
            made = await other.start(jobs["made"], run="keyed")
            assert (await made.result()).reason is swarmbox.Reason.KILLED


async def test_closing_a_client_leaves_the_blocks_that_are_open(cluster: Cluster) -> None:
    async with contextlib.AsyncExitStack() as blocks:
        async with swarmbox.AsyncClient(cluster.urls) as client:
            await blocks.enter_async_context(await client.start(run="closed"))
            run = await blocks.enter_async_context(client.run("closed-run"))
            await run.submit([swarmbox.Job(["sleep", "600"])])
            await run.flush()
        with pytest.raises(swarmbox.Unavailable):
            await anext(run.results())
    await asyncio.to_thread(eventually, lambda: counts(cluster, "closed").get("exited") == 1)
    await asyncio.to_thread(eventually, lambda: counts(cluster, "closed-run").get("exited") == 1)


async def test_a_small_sandbox_loses_no_output_with_its_scheduler(cluster: Cluster) -> None:
    size, count, job = 40_000_000, 0, swarmbox.Job([], idle=True, memory_mib=64)
    async with (
        proxy_to(cluster.urls[0]) as proxy,
        swarmbox.AsyncClient(proxy.url) as client,
        await client.start(job) as box,
    ):
        async for event in box.stream(["head", "-c", str(size), "/dev/zero"]):
            before = count
            count += len(event.stdout) if isinstance(event, swarmbox.Output) else 0
            if before < size / 2 <= count:
                await asyncio.sleep(1)  # for the window to fill
                proxy.cut_all()
                await asyncio.sleep(0.5)  # for gRPC to drop what it holds
    assert count == size
