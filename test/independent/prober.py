"""What the clients of single features share: calls that are retried, and findings that are recorded beside what the documents promise."""
import asyncio, base64, contextlib
from facts import STORED
from load import RETRYABLE, Client, error_of
from record import now


class Failed(Exception):
    """A finding was not what was promised, so the steps after it would say nothing. The judge decides whether a fault excuses it."""


def encoded(data: bytes) -> str:
    return base64.b64encode(data).decode()


class Prober(Client):
    async def persist(self, method: str, path: str, body: dict | None = None, note=lambda *_: None) -> tuple[str, dict]:
        for _ in range(100):
            t0 = now()
            answer, reply = await self.call(self.any(), method, path, body, timeout=6)
            note(t0, answer, reply)
            if answer not in RETRYABLE:
                break
            await asyncio.sleep(0.2)
        return answer, reply

    def expect(self, rule: str, box: dict, what: str, got, want="ok") -> None:
        self.log("probe", rule=rule, id=box.get("id", ""), worker=box.get("worker", ""), t0=box["asked"], t1=now(), what=what, got=got, want=want)
        if got != want:
            raise Failed

    async def make(self, rule: str, **request) -> dict:
        box = {"asked": now()}
        answer, reply = await self.persist("POST", "/v1/sandboxes", {"key": f"p{next(self.names)}", "cpu_millis": 100, "memory_mib": 32} | request)
        self.expect(rule, box, f"a create ({reply.get('message', '')})", answer)
        return box | reply

    async def ask(self, rule: str, box: dict, method: str, path: str, body: dict | None = None) -> dict:
        """A call that must succeed. A path that does not begin with /v1 is below the sandbox's."""
        answer, reply = await self.persist(method, path if path.startswith("/v1") else f"/v1/sandboxes/{box['id']}{path}", body)
        self.expect(rule, box, f"{method} {path} ({reply.get('message', '')})", answer)
        return reply

    async def outcome(self, rule: str, box: dict) -> dict:
        """Its result, with all that it `printed`."""
        while (state := (await self.ask(rule, box, "GET", "/wait?wait_s=5"))["state"]) not in ("exited", "lost"):
            await asyncio.sleep(0.1)
        self.expect(rule, box, "its end", state, "exited")
        due = now() + STORED
        while (await self.persist("GET", f"/v1/sandboxes/{box['id']}/result?wait_s=5"))[0] == "not_found" and now() < due:
            await asyncio.sleep(0.1)
        result = await self.ask(rule, box, "GET", "/result")
        return result | {"printed": (base64.b64decode(result["stdout"]) + base64.b64decode(result["stderr"])).decode()}

    async def execute(self, box: dict, script: str, **request) -> tuple[str, dict]:
        """Follows a keyed command through any scheduler. Returns the answer, and the exit with all that it `printed`."""
        request, printed, events = {"key": f"c{next(self.names)}", "command": ["sh", "-c", script]} | request, bytearray(), {}

        def take(event: dict) -> None:
            events.update((k, v) for k, v in event.items() if v)
            printed.extend(base64.b64decode(event.get("stdout", "")) + base64.b64decode(event.get("stderr", "")))

        for _ in range(100):
            answer, _ = await self.call(self.any(), "POST", f"/v1/sandboxes/{box['id']}/exec", request | {"offset": len(printed)}, timeout=10, each_line=take)
            answer = "ok" if "exit" in events else error_of(events.pop("error"), 503) if "error" in events else "none" if answer == "ok" else answer
            if answer not in RETRYABLE:
                break
            await asyncio.sleep(0.2)
        return answer, events.get("exit", {}) | {"printed": printed.decode(errors="replace")}

    async def shell(self, rule: str, box: dict, script: str, **request) -> dict:
        """A command that must exit with 0."""
        answer, end = await self.execute(box, script, **request)
        self.expect(rule, box, f"the command `{script[:60]}`", answer)
        self.expect(rule, box, f"the exit of `{script[:60]}`, which printed {end['printed'][-200:]!r},", [end["exit_code"], end["reason"]], [0, "completed"])
        return end

    def in_image(self, image: str = "") -> dict:
        """The part of a create that puts it in the plan's image, with the plan's isolation."""
        return {"image": image or self.control["images"][0], "disk_mib": 32, "memory_mib": 128, "cpu_millis": 1000, "timeout_s": 300, "isolation": self.control.get("isolation", "")}

    @contextlib.asynccontextmanager
    async def sandbox(self, rule: str, **request):
        box = await self.make(rule, run=self.name, **request)
        try:
            yield box
        finally:
            self.spawn(self.persist("DELETE", f"/v1/sandboxes/{box['id']}"))

    async def errands(self, *errands) -> None:
        """Does each again and again, side by side, for as long as the load lasts."""
        async def repeat(errand) -> None:
            while True:
                await asyncio.sleep(self.random.uniform(0.2, 1))
                with contextlib.suppress(Failed):
                    if self.control["rate"]:
                        await errand()

        for errand in errands:
            self.spawn(repeat(errand))
        await self.tick()
