"""A client that takes snapshots and forks them, on the public HTTP API. Each fork becomes the next parent."""
import asyncio, base64, contextlib, sys
from prober import Prober
from record import now


class Forker(Prober):
    def noting(self, snapshot: dict, do: str, got):
        return lambda t0, answer, reply: self.log("snapshot", **snapshot, do=do, t0=t0, t1=now(), answer=answer, got=got(reply) if answer == "ok" else "")

    async def start(self, image: str, note=lambda *_: None) -> dict | None:
        request = {"run": "forks", "key": f"f{next(self.names)}", "image": image, "idle": True, "cpu_millis": 100, "memory_mib": 32, "disk_mib": 16, "timeout_s": 120}
        answer, box = await self.persist("POST", "/v1/sandboxes", request, lambda t0, answer, reply: answer == "ok" or note(t0, answer, reply))
        return box if answer == "ok" else None

    async def write(self, box: dict, number: int, text: str) -> bool:
        path = f"/v1/sandboxes/{box['id']}/file?call.session=forker&call.number={number}"
        return (await self.persist("PUT", path, {"path": "/state", "content": base64.b64encode(text.encode()).decode()}))[0] == "ok"

    def end(self, box: dict | None) -> None:
        if box:
            self.spawn(self.persist("DELETE", f"/v1/sandboxes/{box['id']}"))

    def look(self, snapshot: dict, image: str) -> None:
        self.spawn(self.persist("GET", f"/v1/snapshots/{image}", None, self.noting(snapshot, "get", lambda reply: reply["state"])))

    async def fork(self, snapshot: dict, image: str) -> dict | None:
        """Looks at a snapshot's state and at its files, and spoils the fork's copy. A fork that is itself lost says nothing."""
        self.look(snapshot, image)
        snapshot = dict(snapshot)
        t0, note = now(), self.noting(snapshot, "fork", lambda file: base64.b64decode(file["content"]).decode())
        if box := await self.start(image, note):
            snapshot["accepted"] = now()
            answer, file = await self.persist("GET", f"/v1/sandboxes/{box['id']}/file?path=/state")
            if answer != "lost":
                note(t0, answer, file)
            await self.write(box, 1, "spoiled by a fork")
        return box

    async def descend(self) -> None:
        box = None
        while True:
            await asyncio.sleep(self.random.uniform(0.2, 1))
            if not self.control["forking"]:
                continue
            parent, box = box or await self.start(self.control["images"][0]), None
            if parent and parent["worker"] and await self.write(parent, 2, parent["id"]):
                snapshot = {"id": parent["id"], "worker": parent["worker"], "want": parent["id"]}
                note = self.noting(snapshot, "take", lambda reply: f"{reply['image']} {reply['digest']}")
                take = lambda: self.persist("POST", f"/v1/sandboxes/{parent['id']}/snapshots", {"key": "key"}, note)
                (answer, reply), _ = await asyncio.gather(take(), take())
                if answer == "ok":
                    self.taken.append((snapshot, reply["image"]))
                    await self.write(parent, 3, "spoiled by its parent")
                    await take()
                    box = await self.fork(snapshot, reply["image"])
            self.end(parent)

    async def revisit(self) -> None:
        if self.control["forking"]:
            for snapshot, image in self.some(self.taken, 1):
                self.end(await self.fork(snapshot, image))
        else:
            for snapshot, image in self.some(self.taken[-20:], 1):
                self.look(snapshot, image)

    async def main(self) -> None:
        self.taken = []
        for _ in range(self.control["forkers"]):
            self.spawn(self.descend())
        self.spawn(self.every(0.15, self.revisit))
        await self.tick()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Forker(*sys.argv[1:]).main())
