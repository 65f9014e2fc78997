"""A client whose pauses, resumes and kills of a run race each other, come again late, or arrive after they were abandoned.
After each it starts sandboxes all over the fleet, and looks at them."""
import asyncio, contextlib, sys, time
from prober import Failed, Prober

RULE = "run-has-one-order"
VERBS = ("pause", "resume", "kill")


class Racer(Prober):
    def request(self, run: str, verb: str, key: str, abandoned: str = "") -> tuple:
        if verb == "kill":
            return "DELETE", f"/v1/runs/{run}?key={key}" + f"&abandoned_keys={abandoned}" * bool(abandoned) + f"&began_us={time.time_ns() // 1000}"
        return "POST", f"/v1/runs/{run}/{verb}", {"key": key, "abandoned_keys": [abandoned] * bool(abandoned)}

    async def after(self, seconds: float, box: dict, request: tuple) -> None:
        """A caller that is still there dates a kill again when it is told to. Its late copies keep the first date."""
        await asyncio.sleep(seconds)
        answer, reply = await self.persist(*request)
        for _ in range(20):
            if request[0] == "DELETE" and "scheduler_time_us" in reply:
                answer, reply = await self.persist("DELETE", f"{request[1].rpartition('=')[0]}={reply['scheduler_time_us']}")
        self.expect(RULE, box, f"{request[0]} {request[1]} ({reply.get('message', '')})", answer)

    async def start(self, run: str) -> dict:
        box = await self.make(RULE, run=run, idle=True)
        while (await self.ask(RULE, box, "GET", ""))["state"] == "accepted":
            await asyncio.sleep(0.2)
        return box

    async def look(self, box: dict) -> str:
        answer, details = await self.persist("GET", f"/v1/sandboxes/{box['id']}/details")
        return ("paused" if details["paused"] else "running") if answer == "ok" else "ended" if answer == "conflict" else answer

    async def race(self, run: str) -> None:
        boxes, sent = [first := await self.start(run)], []
        for turn in range(20):  # a run remembers 64 calls
            verbs, unsent = self.random.sample(VERBS, self.random.choice([1, 2, 2])), f"abandoned{turn}"
            requests = [self.request(run, verb, f"{verb}{turn}", unsent) for verb in verbs]
            await asyncio.gather(*(self.after(self.random.uniform(0, 0.008), first, request) for request in requests))
            sent += requests
            for box in boxes if "kill" in verbs else ():
                self.expect(RULE, box, f"one from before {verbs}", await self.look(box), "ended")
            for box in boxes if "kill" not in verbs else ():
                await self.persist("DELETE", f"/v1/sandboxes/{box['id']}")
            boxes = await asyncio.gather(*(self.start(run) for _ in range(5)))
            # Calls that raced may take effect in either order, but in the same one everywhere.
            may_be = ["paused" if verb == "pause" else "running" for verb in verbs]
            state = found if (found := await self.look(boxes[0])) in may_be else may_be[0]
            for box in boxes:
                self.expect(RULE, box, f"a new one, after {verbs}", await self.look(box), state)
            for request in [self.request(run, self.random.choice(VERBS), unsent), *self.some(sent, 2)]:
                await self.persist(*request)
                await asyncio.sleep(0.4)
                for box in boxes:
                    self.expect(RULE, box, f"one that was {state}, after a late {request}", await self.look(box), state)

    async def repeat(self) -> None:
        while True:
            run = f"races{next(self.names)}"
            with contextlib.suppress(Failed):
                await self.race(run)
            await self.persist("DELETE", f"/v1/runs/{run}")

    async def main(self) -> None:
        for _ in range(self.control["racers"]):
            self.spawn(self.repeat())
        await self.tick()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Racer(*sys.argv[1:]).main())
