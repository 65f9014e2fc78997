"""A client that pauses and resumes sandboxes and runs, on the public HTTP API. After each call it sends an earlier one again."""
import asyncio, base64, contextlib, itertools, sys
from prober import Failed, Prober
from record import now

ANSWERS, LENDS = "pause-answers", "pause-lends"
TICK = "until [ -e end$0 ]; do echo >>ticks; sleep 0.05; done"


class Pauser(Prober):
    async def create(self, run: str) -> dict:
        return await self.make(ANSWERS, run=run, idle=True, files=[{"path": "ticks"}])

    async def ticks(self, box: dict) -> int:
        return len(base64.b64decode((await self.ask(ANSWERS, box, "GET", "/file?path=ticks"))["content"]))

    async def is_paused(self, box: dict) -> bool:
        return (await self.ask(ANSWERS, box, "GET", "/details"))["paused"]

    async def command(self, box: dict, turn: int, until: str) -> dict:
        """Starts a turn's command, or finds it, and returns the first event that has this field."""
        found, request = [], {"key": f"c{turn}", "command": ["sh", "-c", TICK, str(turn)]}

        def take(line: dict) -> bool:
            found.extend(filter(None, [line.get("result", line).get(until)]))
            return bool(found)
        for _ in range(50):
            answer, _ = await self.call(self.any(), "POST", f"/v1/sandboxes/{box['id']}/exec", request, timeout=6, each_line=take)
            if found or answer in ("lost", "conflict"):
                break
            await asyncio.sleep(0.2)
        self.expect(ANSWERS, box, "a command", until if found else answer, until)
        return found[0]

    async def is_refused(self, rule: str, box: dict, method: str, path: str, body: dict) -> None:
        answer, _ = await self.call(self.any(), method, f"/v1/sandboxes/{box['id']}{path}", body, timeout=6, each_line=lambda _: False)
        self.expect(rule, box, f"{method} {path}, while it is paused", answer, "refused")

    async def pause_once(self, run: str, box: dict, by_run: bool, turn: int) -> None:
        send = lambda verb, turn: self.ask(ANSWERS, box, "POST", f"/v1/runs/{run}/{verb}" if by_run else f"/{verb}", {"key": f"{verb}{turn}"})
        await self.command(box, turn, "attached")
        racer, _ = await asyncio.gather(self.create(run) if by_run else asyncio.sleep(0, box), send("pause", turn))
        t0, before = now(), await self.ticks(box)
        if turn:
            await send("resume", self.random.randrange(max(0, turn - 8), turn))
        await self.is_refused(ANSWERS, box, *self.random.choice([("POST", "/exec", {"command": ["true"]}), ("PUT", "/file", {"path": "x"}), ("POST", "/timeout", {"timeout_s": 999})]))
        await asyncio.sleep(self.random.uniform(0.2, 1.5))
        paused = [await self.is_paused(box), await self.is_paused(racer)]
        after, t1 = await self.ticks(box), now()
        await send("resume", turn)
        await send("pause", turn)
        paused.append(await self.is_paused(box))
        ending = {"reason": "stuck", "usage": {"frozen_s": 0}}
        if not paused[-1]:
            await self.ask(ANSWERS, box, "PUT", "/file", {"path": f"end{turn}"})
            ending = await self.command(box, turn, "exit")
        self.log("pause", id=box["id"], t0=t0, t1=t1, ticks=[before, after], paused=paused, reason=ending["reason"], frozen_s=ending["usage"]["frozen_s"])
        if by_run:
            await self.ask(ANSWERS, racer, "DELETE", "")

    async def pause_for_ever(self, run: str, by_run: bool) -> None:
        box = await self.create(run)
        for turn in itertools.count():
            await self.pause_once(run, box, by_run, turn)

    async def outlast_timeout(self, run: str) -> None:
        box = await self.make(LENDS, run=run, command=["sleep", "999"], timeout_s=3)
        await self.persist("POST", f"/v1/sandboxes/{box['id']}/pause", {"key": "pause"})
        if now() < box["asked"] + 1:
            await asyncio.sleep(4)
            resumed = now()
            await self.ask(LENDS, box, "POST", "/resume", {"key": "resume"})
            result = await self.outcome(LENDS, box)
            self.expect(LENDS, box, "its reason, and whether it had 2 s left", [result["reason"], now() >= resumed + 2], ["timeout", True])

    async def lend(self, run: str) -> None:
        """Only one worker has the CPU for either sandbox, and it has too little for both."""
        large = {"run": run, "idle": True, "cpu_millis": self.control["lent_cpu"]}
        first = await self.make(LENDS, **large)
        await self.ask(LENDS, first, "POST", "/pause", {"key": "pause"})
        second = await self.make(LENDS, **large)
        await self.is_refused(LENDS, first, "POST", "/resume", {"key": "resume"})
        await self.ask(LENDS, second, "DELETE", "")
        await self.ask(LENDS, first, "POST", "/resume", {"key": "resume"})
        self.expect(LENDS, first, "whether it is paused, after the retry of a refused resume", await self.is_paused(first), False)

    async def repeat(self, act, *args) -> None:
        while True:
            run = f"pauses{next(self.names)}"
            with contextlib.suppress(Failed):
                await act(run, *args)
            await self.persist("DELETE", f"/v1/runs/{run}")

    async def main(self) -> None:
        for n in range(self.control["pausers"]):
            self.spawn(self.repeat(self.pause_for_ever, n % 2 == 0))
            self.spawn(self.repeat(self.outlast_timeout))
        self.spawn(self.tick())
        while "lent_cpu" not in self.control:
            await asyncio.sleep(0.2)
        await self.repeat(self.lend)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Pauser(*sys.argv[1:]).main())
