"""A client whose packed sandboxes crowd one worker. It records when each surely held its full request: for a command, or by a call."""
import asyncio, contextlib, sys, time
from prober import Prober
from record import now

RULE = "packing-true"
LEAST = 20


class Packer(Prober):
    async def request(self, box: dict, millis: int, number: int) -> tuple[str, dict]:
        return await self.persist("PUT", f"/v1/sandboxes/{box['id']}/cpu-request", {"cpu_request_millis": millis, "call": {"session": "s", "number": number}})

    async def set_request(self, box: dict, millis: int, number: int) -> None:
        answer, details = await self.request(box, millis, number)
        while answer == "ok" and details["awaited_cpu_request_millis"]:
            answer, details = await self.request(box, millis, number)
        self.expect(RULE, box, f"a request of {millis}", details["cpu_request_millis"] if answer == "ok" else answer, millis)

    def held(self, box: dict, asked: float, t0: float, t1: float) -> None:
        self.log("turn", id=box["id"], worker=box["worker"], millis=self.control["full_cpu"], asked=asked, t0=t0, t1=t1)

    async def pack(self) -> None:
        if not (full := self.control.get("full_cpu")):
            return
        async with self.sandbox(RULE, idle=True, cpu_millis=full, cpu_request_millis=LEAST, full_cpu_request_millis=full) as box:
            for n in range(1, 5):
                asked = now()
                began, ended, count = (await self.shell(RULE, box, "date +%s.%N; sleep 0.3; date +%s.%N; echo >>ran; wc -l <ran"))["printed"].split()
                self.expect(RULE, box, "how many commands had run", int(count), n)
                self.held(box, asked, *(float(t) - time.time() + now() for t in (began, ended)))
                if n % 2:
                    asked = now()
                    await self.set_request(box, full, 10 * n)
                    t0 = now()
                    await asyncio.sleep(0.3)
                    t1 = now()
                    await self.set_request(box, LEAST, 10 * n + 1)
                    self.held(box, asked, t0, t1)
                    self.expect(RULE, box, "a late copy of the raise", (await self.request(box, full, 10 * n))[0], "conflict")
                    self.expect(RULE, box, "more than its full request", (await self.request(box, full + 1, 10 * n + 2))[0], "bad_request")
                    self.expect(RULE, box, "its request after those", (await self.ask(RULE, box, "GET", "/details"))["cpu_request_millis"], LEAST)

    async def main(self) -> None:
        await self.errands(*[self.pack] * self.control["packers"])


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Packer(*sys.argv[1:]).main())
