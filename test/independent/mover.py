"""A client that moves files in and out in pieces. Those come in any order, twice, or not at all."""
import asyncio, base64, contextlib, hashlib, sys
from prober import Prober, encoded

RULE = "pieces-true"
PIECE = 256 << 10


class Mover(Prober):
    async def stage(self, box: dict, name: str, content: bytes, offsets: list[int]) -> None:
        for at in offsets:
            await self.ask(RULE, box, "POST", "/file/pieces", {"file": {"name": name, "size": len(content)}, "offset": at, "content": encoded(content[at:at + PIECE])})

    async def write(self, box: dict, name: str, content: bytes, number: int) -> str:
        query = f"staged.name={name}&staged.size={len(content)}&call.session=s&call.number={number}"
        return (await self.persist("PUT", f"/v1/sandboxes/{box['id']}/file?{query}", {"path": "/tmp/data"}))[0]

    async def read(self, box: dict, content: bytes) -> str:
        """Returns the file's identity."""
        parts = [await self.ask(RULE, box, "GET", f"/file?path=/tmp/data&offset={at}&max_bytes={PIECE + 1}") for at in range(0, len(content), PIECE + 1)]
        got = b"".join(base64.b64decode(part["content"]) for part in parts)
        self.expect(RULE, box, "whether its parts make the file, their sizes, and how many identities they have,",
                    [got == content, sorted({int(part["size"]) for part in parts}), len({part["identity"] for part in parts})], [True, [len(content)], 1])
        return parts[0]["identity"]

    async def move(self) -> None:
        shape = self.random.choice([self.in_image(), {"memory_mib": 128, "isolation": self.control.get("isolation", "")}])
        async with self.sandbox(RULE, idle=True, **shape) as box:
            held, identities = None, []
            for number in range(10, 60, 10):
                name, content = f"f{number}", self.random.randbytes(self.random.randint(PIECE + 1, 6 * PIECE))
                last, *others = self.some(range(0, len(content), PIECE), 6)
                await self.stage(box, name, content, others + self.some(others, 1))
                self.expect(RULE, box, "a write that lacks a piece", await self.write(box, name, content, number), "conflict")
                if held:
                    self.expect(RULE, box, "the old file's identity", await self.read(box, held), identities[-1])
                await self.stage(box, name, content, [last, *others])
                for answer in await asyncio.gather(*(self.write(box, name, content, number + 1) for _ in range(2))):
                    self.expect(RULE, box, "a write that is sent twice", answer)
                await self.stage(box, name, bytes(len(content)), [last])  # a late piece must not reach the file
                identities.append(await self.read(box, held := content))
                if "image" in shape:  # a large file in memory is overwritten in place
                    self.expect(RULE, box, "how many identities its files have had", len(set(identities)), len(identities))
                end = await self.shell(RULE, box, "busybox sha256sum /tmp/data")
                self.expect(RULE, box, "its hash inside", end["printed"][:64], hashlib.sha256(content).hexdigest())
                await asyncio.sleep(1)

    async def main(self) -> None:
        await self.errands(*[self.move] * self.control["movers"])


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Mover(*sys.argv[1:]).main())
