"""A client that changes a tree of files, ends its sandbox with a snapshot, and goes on in a fork, for many generations.
It deletes some snapshots as soon as their fork lives, and comes back to the others."""
import asyncio, contextlib, sys
from prober import Failed, Prober
from record import now

RULE = "end-true"
LIST = "cd /tree && busybox grep -r . . | busybox sort; cat /version"


class Ender(Prober):
    def change(self, tree: dict) -> str:
        """Changes the model, and returns a script that does the same."""
        steps = []
        for _ in range(4):
            folder, word = self.random.choice("abc"), f"w{next(self.names)}"
            path, old = f"{folder}/{self.random.choice('xyz')}", self.random.choice(sorted(tree) or [None])
            match self.random.choice(["write", "write", "append", "remove", "rename", "empty"]) if old else "write":
                case "write":
                    tree[path] = word
                    steps.append(f"printf {word} >{path}")
                case "append":
                    tree[old] += word
                    steps.append(f"printf {word} >>{old}")
                case "remove":
                    del tree[old]
                    steps.append(f"busybox rm {old}")
                case "rename" if old != path:
                    tree[path] = tree.pop(old)
                    steps.append(f"busybox mv {old} {path}")
                case "empty":
                    for gone in [p for p in tree if p[0] == folder]:
                        del tree[gone]
                    steps.append(f"busybox rm -r {folder} && busybox mkdir {folder}")
        return " && ".join(["busybox mkdir -p /tree/a /tree/b /tree/c && cd /tree && echo changed >/version", *steps])

    def note(self, snapshot: dict, do: str, t0: float, answer: str, got: str, **more) -> None:
        self.log("snapshot", **snapshot, **more, do=do, t0=t0, t1=now(), answer=answer, got=got if answer == "ok" else "")

    async def fork(self, snapshot: dict, image: str) -> dict:
        """A fork that is itself lost says nothing of its snapshot."""
        t0, request = now(), self.in_image(image) | {"run": self.name, "key": f"p{next(self.names)}", "idle": True}
        answer, box = await self.persist("POST", "/v1/sandboxes", request, lambda t0, answer, reply: answer == "ok" or self.note(snapshot, "fork", t0, answer, "", said=reply.get("message")))
        if answer != "ok":
            raise Failed
        accepted = now()
        answer, end = await self.execute(box, LIST)
        if answer != "lost":
            self.note(snapshot, "fork", t0, answer, end["printed"], accepted=accepted)
        self.expect(RULE, box | {"asked": t0, "worker": ""}, "a fork's first command", answer)  # it may be lost with its parent's worker
        return box | {"asked": t0, "worker": box["worker"] or (await self.ask(RULE, box | {"asked": t0}, "GET", ""))["worker"]}

    async def spoil(self, snapshot: dict, image: str) -> None:
        box = await self.fork(snapshot, image)
        await self.execute(box, "for file in /tree/*/*; do echo spoiled >>$file; done; busybox rm -r /tree/a")
        await self.persist("DELETE", f"/v1/sandboxes/{box['id']}")

    async def descend(self) -> None:
        box, tree = await self.make(RULE, run=self.name, idle=True, **self.in_image()), {}
        try:
            while self.control["rate"] and box["worker"]:
                await self.shell(RULE, box, self.change(tree))
                snapshot = {"id": box["id"], "worker": box["worker"], "want": "".join(f"./{path}:{text}\n" for path, text in sorted(tree.items())) + "changed\n"}
                take = lambda: self.persist("POST", f"/v1/sandboxes/{box['id']}/snapshots", {"key": "key", "end": True},
                                            lambda t0, answer, reply: self.note(snapshot, "take", t0, answer, reply.get("image")))
                (answer, reply), _ = await asyncio.gather(take(), take())
                self.expect(RULE, box, "a snapshot that ends it", answer)
                self.expect(RULE, box, "a command after that", (await self.execute(box, "echo late >/tree/a/late"))[0], "conflict")
                self.spawn(self.ended(box))
                box = await self.fork(snapshot, reply["image"])
                if self.random.random() < 0.4:
                    self.spawn(self.persist("POST", "/v1/images:remove", {"image": reply["image"]}))
                else:
                    self.taken.append((snapshot, reply["image"]))
                    if self.random.random() < 0.5:
                        await self.spoil(snapshot, reply["image"])
                await asyncio.sleep(self.random.uniform(0.2, 2))
        finally:
            self.spawn(self.persist("DELETE", f"/v1/sandboxes/{box['id']}"))

    async def ended(self, box: dict) -> None:
        with contextlib.suppress(Failed):
            while (status := await self.ask(RULE, box, "GET", "/wait?wait_s=5"))["state"] not in ("exited", "lost"):
                await asyncio.sleep(0.1)
            self.expect(RULE, box, "its end", status["reason"] if status["state"] == "exited" else "lost", "killed")

    async def revisit(self) -> None:
        for snapshot, image in self.some(self.taken, 1):
            await self.persist("GET", f"/v1/snapshots/{image}", None, lambda t0, answer, reply: self.note(snapshot, "get", t0, answer, reply.get("state")))
            await self.spoil(snapshot, image)

    async def main(self) -> None:
        self.taken = []
        await self.errands(*[self.descend] * self.control["enders"], self.revisit, self.revisit)


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Ender(*sys.argv[1:]).main())
