"""Calls that are delayed, cut, sent twice or given up on never change an answer."""

import asyncio
import contextlib
import random
import struct
from collections.abc import Coroutine

import pytest

import swarmbox

from .cluster import Cluster
from .proxy import Proxy, proxy_to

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
