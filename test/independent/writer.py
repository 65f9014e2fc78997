"""A client whose calls on a sandbox fail, come twice, come late, or reuse a number. After each it reads what the sandbox holds."""
import asyncio, base64, contextlib, itertools, sys
from load import RETRYABLE, error_of
from prober import Failed, Prober

RULE = "call-once"
TOO_LARGE = base64.b64encode(bytes(20 << 20)).decode()  # for a disk of 16 MiB, and for half of 32 MiB of memory


def encoded(text: str) -> str:
    return base64.b64encode(text.encode()).decode()


class Writer(Prober):
    async def write(self, box: dict, number: int, content: str) -> str:
        return (await self.persist("PUT", f"/v1/sandboxes/{box['id']}/file?call.session=s&call.number={number}", {"path": "data", "content": content}))[0]

    async def append(self, box: dict, number: int) -> str:
        """A keyed command that adds its number to the file."""
        request = {"key": f"c{number}", "call": {"session": "s", "number": number}, "command": ["sh", "-c", f"echo {number} >>data"]}
        for _ in range(100):
            events = {}
            answer, _ = await self.call(self.any(), "POST", f"/v1/sandboxes/{box['id']}/exec", request, timeout=6,
                                        each_line=lambda event: events.update((k, v) for k, v in event.items() if v))
            answer = "ok" if "exit" in events else error_of(events["error"], 503) if "error" in events else "none" if answer == "ok" else answer
            if answer not in RETRYABLE:
                break
            await asyncio.sleep(0.2)
        return answer

    async def work(self, box: dict) -> None:
        for number in range(10, 130, 10):
            self.expect(RULE, box, "a write", await self.write(box, number, encoded(holds := f"version {number}\n")))
            match step := self.random.choice(self.control["missteps"]):
                case "too large":
                    self.expect(RULE, box, "a write that does not fit", await self.write(box, number + 1, TOO_LARGE), "bad_request")
                case "twice":
                    for answer in await asyncio.gather(self.append(box, number + 1), self.append(box, number + 1)):
                        self.expect(RULE, box, "a command that is sent twice", answer)
                    holds += f"{number + 1}\n"
                case "late":
                    self.expect(RULE, box, "a write with a lower number", await self.write(box, number - 1, encoded("late")), "conflict")
                case "abandoned":
                    await self.ask(RULE, box, "POST", "/abandon", {"call": {"session": "s", "number": number + 1}})
                    self.expect(RULE, box, "a write that was abandoned", await self.write(box, number + 1, encoded("abandoned")), "conflict")
                case "another write":
                    self.expect(RULE, box, "another write under a used number", await self.write(box, number, encoded("another")), "conflict")
                case "a command":
                    self.expect(RULE, box, "a command under a write's number", await self.append(box, number), "conflict")
            content = base64.b64decode((await self.ask(RULE, box, "GET", "/file?path=data"))["content"])
            self.expect(RULE, box, f"the file, after the step '{step}'", content[:30].decode(errors="replace"), holds)
            await asyncio.sleep(self.random.uniform(0.5, 1.5))

    async def repeat(self, shape: dict) -> None:
        while True:
            with contextlib.suppress(Failed):
                box = await self.make(RULE, run="writes", idle=True, **shape)
                try:
                    await self.work(box)
                finally:
                    self.spawn(self.persist("DELETE", f"/v1/sandboxes/{box['id']}"))
            await asyncio.sleep(1)

    async def main(self) -> None:
        for shape in itertools.islice(itertools.cycle([{}, {"image": self.control["images"][0], "disk_mib": 16, "memory_mib": 128}]), self.control["writers"]):
            self.spawn(self.repeat(shape))
        await self.tick()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Writer(*sys.argv[1:]).main())
