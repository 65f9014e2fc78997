"""one_node_fails ROLE freeze|kill [--images] [--real]: no create or command waits over 1 s while one node is gone.

Through the Python SDK, a step of creates is due at one instant every 2 s, and agents run commands all the time.
The fault begins with the third step, and lasts for 4 s. Each worker is a host of its own, unless the sandboxes are real.
It judges times, so it is run by hand, on quiet cores:

    PYTHONPATH=test/known .venv/bin/python test/starved/one_node_fails.py worker freeze --images
"""

import asyncio
import signal
import sys
import time

from rig import CONTROL, Cluster, verdict
from rig.images import serve_images
from swarmbox import AsyncClient, Job

ROLE, FAULT = sys.argv[1:3]
IMAGES, REAL = "--images" in sys.argv, "--real" in sys.argv
STEP, STEPS, AGENTS = 160, 7, 16
SHAPE = {"cpu_millis": 100, "memory_mib": 32} | ({"disk_mib": 64} if IMAGES else {})

cluster = Cluster(workers=4, slots=100 if REAL else 400, collectors=2, runtime="linux" if REAL else "simulated", in_memory=True, worker_flags=("--memory-mib", 20000))
cluster.add("scheduler", cell=None)
for worker in [] if REAL else cluster.of("worker"):
    worker.flags += ["--host", worker.name]
cluster.up()
images = serve_images(20 if REAL else 100) if IMAGES else [""]
victim = cluster.of(ROLE)[-1 if ROLE == "scheduler" else 0]
creates, commands = [], []


async def start(client, number):
    return await client.start(Job([], idle=True, image=images[number % len(images)], **SHAPE), progress=False)


async def step(client, due):
    async def one(number):
        box = await start(client, number)
        creates.append((due, time.monotonic() - due))
        return box

    await asyncio.sleep(due - time.monotonic())
    boxes = await asyncio.gather(*map(one, range(STEP)))
    await asyncio.wait([asyncio.create_task(box.kill()) for box in boxes], timeout=1)


async def agent(box, until):
    while (began := time.monotonic()) < until:
        await box.exec(["true"])
        commands.append((began, time.monotonic() - began))
        await asyncio.sleep(0.05)


async def fail(at):
    await asyncio.sleep(at + (0.05 if REAL else -0.01) - time.monotonic())  # real starts are then under way
    if FAULT == "kill":
        return cluster.kill(victim)
    victim.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(4)
    victim.process.send_signal(signal.SIGCONT)


async def main():
    async with AsyncClient([node.address for node in cluster.of("scheduler")]) as client:
        for _ in range(3):
            await step(client, time.monotonic())
        boxes = [await start(client, number) for number in range(AGENTS)]
        boxes = [box for box in boxes if cluster.api.call("GET", f"/v1/sandboxes/{box.id}")[1]["worker"] != victim.name]
        await asyncio.sleep(1)
        creates.clear()
        began = time.monotonic()
        work = [step(client, began + 2 * n) for n in range(STEPS)] + [agent(box, began + 2 * STEPS) for box in boxes]
        await asyncio.gather(*work, *([] if CONTROL else [fail(began + 4)]))
        return began


began = asyncio.run(main())
for name, waits in ("creates", creates), ("commands", commands):
    worst_s = [max((took for at, took in waits if round(at - began, 3) // 2 == n), default=0) for n in range(STEPS)]
    print(f"the slowest {name} of each step:", *(f"{took:.2f}" for took in worst_s))
late = [sum(took > 1 for _, took in waits) for waits in (creates, commands)]
verdict(any(late), f"{late[0]} of {len(creates)} creates and {late[1]} of {len(commands)} commands took over 1 s")
