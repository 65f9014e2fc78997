"""A client that builds sound Dockerfiles with the SDK, each twice at once, and then looks inside the images."""
import asyncio, contextlib, pathlib, sys, tempfile
from agent import swarmbox  # which has been kept from any proxy
from load import Client
from record import now

DOCKERFILE = """FROM {base} AS first
RUN busybox head -c 16 /dev/urandom | busybox md5sum >/log; echo {word} >>/log; busybox sleep 1
COPY word /
RUN cat /word >>/log; busybox sleep 1
FROM {base}
COPY --from=first /log /
"""
SMALL = {"cpu_millis": 100, "memory_mib": 32, "disk_mib": 16}


class Builder(Client):
    def sdk(self) -> swarmbox.AsyncClient:
        return swarmbox.AsyncClient([f"{ip}:7000" for ip in self.control["schedulers"].values()])

    async def look(self, client: swarmbox.AsyncClient, image: str) -> str:
        """A sandbox that is itself lost says nothing."""
        while True:
            box = await client.start(swarmbox.Job([], idle=True, image=image, timeout_s=120, **SMALL), run="builds", progress=False)
            with contextlib.suppress(swarmbox.SandboxLost):
                async with box:
                    return (await box.read_file("/log")).decode()

    async def build(self, client: swarmbox.AsyncClient, folder: str, word: str) -> None:
        t0, answer, text = now(), "ok", ""
        try:
            text = await self.look(client, await client.build(folder, progress=False, **SMALL))
        except (swarmbox.SwarmboxError, swarmbox.BuildFailed) as error:
            answer = repr(error)
        lot, _, got = text.partition("\n")
        self.log("build", word=word, t0=t0, t1=now(), answer=answer, lot=lot, got=got)

    async def race(self) -> None:
        async with self.sdk() as one, self.sdk() as other:
            while True:
                word = f"w{next(self.names)}"
                with tempfile.TemporaryDirectory() as folder:
                    pathlib.Path(folder, "Dockerfile").write_text(DOCKERFILE.format(base=self.control["images"][0], word=word))
                    pathlib.Path(folder, "word").write_text(word)
                    await asyncio.gather(self.build(one, folder, word), self.build(other, folder, word))

    async def main(self) -> None:
        for _ in range(self.control["builders"]):
            self.spawn(self.race())
        await self.tick()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Builder(*sys.argv[1:]).main())
