"""The fleet is full. A `start` is held up on its way, and is cancelled. The client closes with no error.
Then there is room, and the create arrives. --control never lets it arrive."""
import asyncio
from rig import *
from swarmbox import AsyncClient, Job

c = Cluster(slots=1)
proxy = Proxy(c.url)
occupant = c.create()


async def main():
    async with AsyncClient(proxy.url, patience_s=3) as client:  # which shortens its 20 s of tries
        proxy.trap(b"600.25")
        task = asyncio.create_task(client.start(Job(["sleep", "600.25"]), run="late"))
        await asyncio.to_thread(proxy.cut)
        task.cancel()
        await asyncio.wait([task])


asyncio.run(main())
c.call("DELETE", f"/v1/sandboxes/{occupant}")
c.await_state(occupant, "exited")
time.sleep(1.5)  # for the scheduler to hear of the room
if not CONTROL:
    proxy.release()
time.sleep(4)
left = c.running("late")
verdict(left, f"the client closed with no error, and later {left} sandbox of its cancelled start is running")
