"""No fault. A `client.start()` of a job with a key is cancelled while its answer is on the way. Then the client is closed.
Promise (sdk/python/README.md): "you leave the `with` block, even by cancellation ... live sandboxes are killed".
--control gives the job no key."""
import asyncio
from rig import *
from swarmbox import AsyncClient, Job

c = Cluster()


async def rollout(client):
    async with await client.start(Job(["sleep", "600"], key="" if CONTROL else "k"), run="rollouts"):
        need(False, "the answer came before the cancel")


async def main():
    async with AsyncClient(Proxy(c.url, delay_s=0.5).url) as client:
        await client.read_feed("rollouts")  # so that it is connected
        task = asyncio.create_task(rollout(client))
        await asyncio.sleep(0.2)
        task.cancel()
        await asyncio.wait([task])


asyncio.run(main())
time.sleep(5)
left = c.running("rollouts")
verdict(left, f"5 s after the client was closed, {left} sandbox is running")
