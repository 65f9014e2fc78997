"""A client that runs Python programs with preload, on the public HTTP API."""
import asyncio, contextlib, sys
from prober import Failed, Prober
from record import now

PROGRAM = """import os, sys
warm = "swarmbox-template" in open("/proc/self/maps").read()
import numpy
print(warm, numpy.random.rand())
print(os.environ["SWARMBOX_ID"], sys.argv[1], getattr(numpy, "left", "-"), os.listdir("/tmp"))
numpy.left = sys.argv[1]
os.mkdir("/tmp/left")
sys.exit("failed")"""


class Scorer(Prober):
    async def score(self) -> None:
        while True:
            await asyncio.sleep(0.1)
            key = f"s{next(self.names)}"
            with contextlib.suppress(Failed):
                box = await self.make("preload-true", run="rewards", command=["python3", "-c", PROGRAM, key], preload=["numpy"], cpu_millis=1000, memory_mib=128)
                result = await self.outcome("preload-true", box)
                first, _, rest = result["printed"].partition("\n")
                warm, _, draw = first.partition(" ")
                self.log("reward", id=box["id"], at=now(), warm=warm == "True", draw=draw, cold_reason=result["cold_reason"],
                         want=[1, f"{box['id']} {key} - []\nfailed\n"], got=[result["exit_code"], rest])

    async def main(self) -> None:
        for _ in range(self.control["scorers"]):
            self.spawn(self.score())
        await self.tick()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Scorer(*sys.argv[1:]).main())
