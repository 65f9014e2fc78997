"""What the clients of single features share: calls that are retried, and findings that are recorded beside what the documents promise."""
import asyncio, base64
from facts import STORED
from load import RETRYABLE, Client
from record import now


class Failed(Exception):
    """A finding was not what was promised, so the steps after it would say nothing. The judge decides whether a fault excuses it."""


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
