"""A client that pauses and resumes sandboxes and runs, on the public HTTP API. After each call it sends an earlier one again."""
import asyncio, base64, contextlib, itertools, sys
from forker import Forker
from record import now

TICK = "until [ -e end$0 ]; do echo >>ticks; sleep 0.05; done"


class Failed(Exception):
    """The sandbox was lost, or a fault outlasted a call. What was seen of that pause says nothing."""


class Pauser(Forker):
    async def must(self, method: str, path: str, body: dict | None = None) -> dict:
        answer, reply = await self.persist(method, path, body)
        if answer != "ok":
            raise Failed
        return reply

    async def create(self, run: str) -> str:
        request = {"run": run, "key": f"p{next(self.names)}", "idle": True, "cpu_millis": 100, "memory_mib": 32, "files": [{"path": "ticks"}]}
        return "/v1/sandboxes/" + (await self.must("POST", "/v1/sandboxes", request))["id"]

    async def ticks(self, box: str) -> int:
        return len(base64.b64decode((await self.must("GET", f"{box}/file?path=ticks"))["content"]))

    async def is_paused(self, box: str) -> bool:
        return (await self.must("GET", f"{box}/details"))["paused"]

    async def command(self, box: str, turn: int, until: str) -> dict:
        """Starts a turn's command, or finds it, and returns the first event that has this field."""
        found, request = [], {"key": f"c{turn}", "command": ["sh", "-c", TICK, str(turn)]}

        def take(line: dict) -> bool:
            found.extend(filter(None, [line.get("result", line).get(until)]))
            return bool(found)
        for _ in range(50):
            answer, _ = await self.call(self.any(), "POST", f"{box}/exec", request, timeout=6, each_line=take)
            if found:
                return found[0]
            if answer in ("lost", "conflict"):
                break
            await asyncio.sleep(0.2)
        raise Failed

    async def pause_once(self, run: str, box: str, by_run: bool, turn: int) -> None:
        send = lambda verb, turn: self.must("POST", f"/v1/runs/{run}/{verb}" if by_run else f"{box}/{verb}", {"key": f"{verb}{turn}"})
        await self.command(box, turn, "attached")
        racer, _ = await asyncio.gather(self.create(run) if by_run else asyncio.sleep(0, box), send("pause", turn))
        t0, before = now(), await self.ticks(box)
        if turn:
            await send("resume", self.random.randrange(max(0, turn - 8), turn))
        await asyncio.sleep(self.random.uniform(0.2, 1.5))
        paused = [await self.is_paused(box), await self.is_paused(racer)]
        after, t1 = await self.ticks(box), now()
        await send("resume", turn)
        await send("pause", turn)
        paused.append(await self.is_paused(box))
        ending = {"reason": "stuck", "usage": {"frozen_s": 0}}
        if not paused[-1]:
            await self.must("PUT", f"{box}/file", {"path": f"end{turn}"})
            ending = await self.command(box, turn, "exit")
        self.log("pause", id=box.split("/")[-1], t0=t0, t1=t1, ticks=[before, after], paused=paused, reason=ending["reason"], frozen_s=ending["usage"]["frozen_s"])
        if by_run:
            await self.must("DELETE", racer)

    async def pause_for_ever(self, by_run: bool) -> None:
        while True:
            run = f"pauses{next(self.names)}"
            with contextlib.suppress(Failed):
                box = await self.create(run)
                for turn in itertools.count():
                    await self.pause_once(run, box, by_run, turn)
            await self.persist("DELETE", f"/v1/runs/{run}")

    async def main(self) -> None:
        for n in range(self.control["pausers"]):
            self.spawn(self.pause_for_ever(n % 2 == 0))
        await self.tick()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Pauser(*sys.argv[1:]).main())
