"""A client that gives workers much to publish. It pauses new sandboxes at once, and at each `round` pauses and resumes a herd that has many labels."""
import asyncio, contextlib, itertools, string, sys
from prober import Failed, Prober

RULE = "stall-is-harmless"
LABELS = dict.fromkeys(map("".join, itertools.islice(itertools.product(string.ascii_letters, repeat=2), 512)), "")  # the most that 1,024 bytes allow


class Herder(Prober):
    async def pause_new(self) -> None:
        with contextlib.suppress(Failed):
            box = await self.make(RULE, run="new", idle=True)
            try:
                if (await self.ask(RULE, box, "POST", "/pause", {"key": "pause"}))["state"] == "running":
                    self.expect(RULE, box, "its state, after a pause had said running", (await self.ask(RULE, box, "GET", ""))["state"], "running")
            finally:
                await self.persist("DELETE", f"/v1/sandboxes/{box['id']}")

    async def turn(self, box: dict, round: int) -> None:
        """The resume does not wait for the pause's answer, which may wait for the ledger."""
        pause = self.spawn(self.call(self.any(), "POST", f"/v1/sandboxes/{box['id']}/pause", {"key": f"pause{round}"}))
        await asyncio.sleep(2.2)
        with contextlib.suppress(Failed):
            await self.ask(RULE, box, "POST", "/resume", {"key": f"resume{round}", "abandoned_keys": [f"pause{round}"]})
            await asyncio.gather(pause, asyncio.sleep(10))  # by when a fence would have come
            self.expect(RULE, box, "whether it is paused, after its resume", (await self.ask(RULE, box, "GET", "/details"))["paused"], False)

    async def main(self) -> None:
        self.spawn(self.tick())
        self.spawn(self.every(0.3, self.pause_new, True))
        while "herd_cpu" not in self.control:
            await asyncio.sleep(0.2)
        herd = []
        for _ in range(self.control["herd"]):
            with contextlib.suppress(Failed):
                herd.append(await self.make(RULE, run="herd", idle=True, labels=LABELS, cpu_millis=self.control["herd_cpu"]))
        open(f"{self.folder}/tmp/herd-is-whole", "w").close()
        for round in itertools.count(1):
            while self.control.get("round", 0) < round:
                await asyncio.sleep(0.02)
            for box in herd:
                self.spawn(self.turn(box, round))


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Herder(*sys.argv[1:]).main())
