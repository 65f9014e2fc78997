"""A client whose sandboxes read and hash parts of large images. It records how long each took, from its create."""
import asyncio, contextlib, sys
from prober import Prober
from record import now
from registry import DATA_FILES

RULE = "layers-true"


class Fetcher(Prober):
    async def fetch(self) -> None:
        image, folders = self.random.choice(self.control["images"]), self.some(range(DATA_FILES), 40)
        line = {"image": image, "t0": now(), "done": False}
        try:
            async with self.sandbox(RULE, **self.in_image(image), idle=True) as box:
                words = (await self.shell(RULE, box, "busybox sha256sum " + " ".join(f"/data/{n}/*" for n in folders)))["printed"].split()
                self.expect(RULE, box, "how many files have their own hash", sum(path.endswith(hash) for hash, path in zip(words[::2], words[1::2])), len(folders))
                line["done"] = True
        finally:
            self.log("fetch", **line, t1=now())

    async def main(self) -> None:
        await self.errands(*[self.fetch] * self.control["fetchers"])


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Fetcher(*sys.argv[1:]).main())
