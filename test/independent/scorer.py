"""A client that runs Python programs with preload, on the public HTTP API."""
import asyncio, base64, contextlib, sys
from forker import Forker
from record import now

PROGRAM = """import os, sys
warm = "numpy" in sys.modules
import numpy
print(warm, numpy.random.rand())
print(os.environ["SWARMBOX_ID"], sys.argv[1], getattr(numpy, "left", "-"), os.listdir("/tmp"))
numpy.left = sys.argv[1]
os.mkdir("/tmp/left")
sys.exit("failed")"""


class Scorer(Forker):
    async def score(self) -> None:
        while True:
            await asyncio.sleep(0.1)
            key = f"s{next(self.names)}"
            request = {"run": "rewards", "key": key, "command": ["python3", "-c", PROGRAM, key], "preload": ["numpy"], "memory_mib": 128}
            answer, box = await self.persist("POST", "/v1/sandboxes", request)
            if answer == "ok":
                answer, result = await self.persist("GET", f"/v1/sandboxes/{box['id']}/result?wait_s=5")
            if answer == "ok":
                first, _, rest = (base64.b64decode(result["stdout"]) + base64.b64decode(result["stderr"])).decode().partition("\n")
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
