"""A client whose agents count in a file, by writes and by commands. When one is lost it goes on from its notice's snapshot, as `recover` does."""
import asyncio, base64, contextlib, itertools, sys
from prober import Prober, encoded
from record import now

RULE = "recover-true"


class Keeper(Prober):
    async def count(self, box: dict, first: int) -> int:
        """Until the sandbox is lost. Returns the last number that was confirmed."""
        for n in itertools.count(first):
            if self.random.random() < 0.7:
                answer, _ = await self.persist("PUT", f"/v1/sandboxes/{box['id']}/file?call.session=s&call.number={n}", {"path": "/count", "content": encoded(b"%d" % n)})
            else:
                answer, end = await self.execute(box, f"busybox sleep 0.3; printf {n} >/next && busybox mv /next /count")
                if answer == "ok":
                    self.expect(RULE, box, "a command's exit", [end["exit_code"], end["reason"]], [0, "completed"])
            if answer == "lost":
                return n - 1
            self.expect(RULE, box, "a write or a command", answer)
            await asyncio.sleep(self.random.choice([0, 0.02, 0.3]))

    async def keep(self) -> None:
        request = self.in_image(self.random.choice(self.control["images"])) | {"run": self.name, "idle": True}
        box, holds = await self.make(RULE, **request), 0
        while True:
            confirmed = await self.count(box, holds + 1)
            while (status := await self.ask(RULE, box, "GET", "/wait?wait_s=5"))["state"] not in ("exited", "lost"):
                await asyncio.sleep(0.1)
            notice = status.get("notice") or {"outcome": "", "snapshot": ""}
            self.log("rescue", id=box["id"], worker=status["worker"] or box["worker"], t0=box["asked"], t1=now(), state=status["state"], outcome=notice["outcome"])
            if not (snapshot := notice["snapshot"]):
                return
            # From here on, the loss of the old worker excuses nothing.
            answer, reply = await self.persist("GET", f"/v1/snapshots/{snapshot}")
            self.expect(RULE, box | {"asked": now()}, "its notice's snapshot", f"is {reply.get('state', 'lost')}" if answer in ("ok", "lost") else answer, "is stored")
            box, twin = await self.make(RULE, **request | {"key": snapshot, "image": snapshot}), await self.make(RULE, **request | {"key": snapshot, "image": snapshot})
            self.expect(RULE, box, "a second recovery", twin["id"], box["id"])
            answer, file = await self.persist("GET", f"/v1/sandboxes/{box['id']}/file?path=/count")
            self.expect(RULE, box, "a read of its count", "ok" if answer == "not_found" else answer)
            holds = int(base64.b64decode(file["content"])) if answer == "ok" else 0
            self.expect(RULE, box, f"whether its count of {holds} is the {confirmed} that was confirmed, or the next,", holds - confirmed in (0, 1), True)

    async def main(self) -> None:
        await self.errands(*[self.keep] * self.control["keepers"])


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Keeper(*sys.argv[1:]).main())
