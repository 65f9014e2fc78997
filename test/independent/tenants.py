"""Two tenants that use one run's name and the same keys, and try each other's sandboxes, on the public HTTP API."""
import asyncio, contextlib, copy, hashlib, secrets, sys
from prober import Failed, Prober
from record import now

CALLS = [("GET", "", None), ("DELETE", "", None), ("GET", "/details", None), ("GET", "/result", None), ("GET", "/file?path=/etc/passwd", None), ("POST", "/timeout", {"timeout_s": 1}),
         ("POST", "/pause", {}), ("POST", "/resume", {}), ("PUT", "/file", {"path": "x"}), ("POST", "/exec/signal", {"key": "k", "signal": 9})]
OWN = "runs-apart"


class Tenants(Prober):
    async def add(self, name: str, **settings) -> "Tenants":
        token, tenant = secrets.token_hex(), copy.copy(self)
        answer, reply = await self.persist("PUT", f"/v1/tenants/{name}", {"token_sha256": hashlib.sha256(token.encode()).hexdigest()} | settings)
        assert answer == "ok", reply
        tenant.headers = f"Authorization: Bearer {token}\r\n"
        return tenant

    async def meet(self) -> None:
        request = {"run": "same", "key": f"t{next(self.names)}", "idle": True, "cpu_millis": 100, "memory_mib": 32, "timeout_s": 2}
        owner, stranger = self.random.sample(self.tenants, 2)
        t0 = now()
        answer, box = await owner.call(self.any(), "POST", "/v1/sandboxes", request, timeout=6)
        note = lambda do, answer, reached: self.log("tenant", id=box.get("id", ""), do=do, t0=t0, t1=now(), answer=answer, reached=reached)
        note("own", answer, False)
        if answer == "ok":
            for method, path, body in self.random.sample(CALLS, 4):
                t0 = now()
                answer, reply = await stranger.call(self.any(), method, f"/v1/sandboxes/{box['id']}{path}", body, timeout=6)
                note(f"{method} {path}", answer, answer == "ok" and bool(path or reply["run"]))
                await asyncio.sleep(self.random.uniform(0, 1.5))
            answer, other = await stranger.call(self.any(), "POST", "/v1/sandboxes", request, timeout=6)
            note("own", answer, other.get("id") == box["id"])

    async def share_a_name(self) -> None:
        """A stranger lists, pauses and kills its own run of the same name."""
        owner, stranger = self.random.sample(self.tenants + [self], 2)
        run = f"/v1/runs/{(name := f'n{next(self.names)}')}"
        with contextlib.suppress(Failed):
            box = await owner.make(OWN, run=name, idle=True, timeout_s=300)
            await asyncio.sleep(1)
            self.expect(OWN, box, "a stranger's list", (await stranger.ask(OWN, box, "GET", f"{run}/sandboxes"))["sandboxes"], [])
            for method, path, body in [("POST", f"{run}/pause", {"key": "k"}), ("DELETE", run, None)]:
                await stranger.ask(OWN, box, method, path, body)
                self.expect(OWN, box, "whether it is paused", (await owner.ask(OWN, box, "GET", "/details"))["paused"], False)
            await owner.ask(OWN, box, "DELETE", "")
            await owner.outcome(OWN, box)
            self.expect(OWN, box, "a stranger's feed", (await stranger.ask(OWN, box, "GET", f"{run}/results"))["results"], [])

    async def main(self) -> None:
        self.tenants = await asyncio.gather(self.add("one"), self.add("two"))
        self.spawn(self.every(0.2, self.meet, creates=True))
        self.spawn(self.every(0.5, self.share_a_name, creates=True))
        await self.tick()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Tenants(*sys.argv[1:]).main())
