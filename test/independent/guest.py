"""A client whose programs run under gVisor, and end in each way that a program can."""
import asyncio, contextlib, sys
from prober import Prober

RULE = "gvisor-true"
KERNEL = "busybox dmesg | busybox grep -c 'Starting gVisor'"
ENDS = [("busybox sleep 2; exit 7", {}, [7, "completed"]), ("exit 0", {}, [0, "completed"]), ("busybox sleep 60", {"timeout_s": 4}, [137, "timeout"]),
        ("x=xxxxxxxx; while :; do x=$x$x; done", {}, [137, "out_of_memory"])]


class Guest(Prober):
    async def job(self) -> None:
        script, limits, end = self.random.choice(ENDS)
        async with self.sandbox(RULE, **self.in_image() | limits, command=["sh", "-c", f"{KERNEL}; {script}"]) as box:
            result = await self.outcome(RULE, box)
            self.expect(RULE, box, f"`{script}`", [result["exit_code"], result["reason"], result["printed"][:1]], [*end, "1"])

    async def agent(self) -> None:
        """A pause loses no process, and a fork has its parent's kernel."""
        async with self.sandbox(RULE, **self.in_image(), idle=True) as box:
            await self.shell(RULE, box, "busybox setsid busybox sleep 300 >/dev/null 2>&1 & echo $! >/pid")
            for _ in range(5):
                await self.ask(RULE, box, "POST", "/pause", {})
                await asyncio.sleep(1)
                await self.ask(RULE, box, "POST", "/resume", {})
                self.expect(RULE, box, "its kernel", (await self.shell(RULE, box, f"kill -0 $(cat /pid) && {KERNEL}"))["printed"], "1\n")
                await asyncio.sleep(1)
            details, snapshot = await self.ask(RULE, box, "GET", "/details"), await self.ask(RULE, box, "POST", "/snapshots", {"key": "k"})
            self.expect(RULE, box, "its isolation and its forks'", [details["isolation"], snapshot["fork"]["isolation"]], ["gvisor"] * 2)

    async def main(self) -> None:
        await self.errands(*[self.job, self.agent] * self.control["guests"])


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Guest(*sys.argv[1:]).main())
