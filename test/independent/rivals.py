"""Tenants that compete for a small fleet. Each create is sent once."""
import asyncio, contextlib, sys
from record import RIVAL_LIFE, RIVALS, now
from tenants import Tenants


class Rivals(Tenants):
    async def offer(self, name: str) -> None:
        t0, request = now(), {"run": "rivals", "key": f"r{next(self.names)}", "command": ["sleep", str(RIVAL_LIFE)], "cpu_millis": 100, "memory_mib": 32}
        answer, reply = await self.call(self.any(), "POST", "/v1/sandboxes", request, timeout=6)
        self.log("rival", tenant=name, t0=t0, t1=now(), answer=answer, worker=reply.get("worker"), said=reply.get("message"))

    async def compete(self, name: str) -> None:
        rate, settings = RIVALS[name]
        tenant = await self.add(name, **settings)
        await self.every(lambda: self.control["rivals"] / rate, lambda: tenant.offer(name))

    async def main(self) -> None:
        for name in RIVALS:
            self.spawn(self.compete(name))
        await self.tick()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Rivals(*sys.argv[1:]).main())
