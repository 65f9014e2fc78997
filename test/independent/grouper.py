"""A client whose sandboxes are groups of services. Each serves its own group's word, so an answer from another group shows."""
import asyncio, base64, contextlib, sys
from prober import Prober

RULE = "group-true"
SERVE = "echo $WORD $0 >/index.html; echo serving $0; exec busybox httpd -f -p 80 -h /"
FETCH = "busybox wget -qO- http://%s/"


class Grouper(Prober):
    def group(self, word: str, setup: str, idle: bool = False) -> dict:
        """Once `setup` has written to the volume, `api` starts, and the main service once that is healthy. Only `api` is on the network of `db`."""
        def service(name: str, script: str, **more) -> dict:
            return {"name": name, "image": self.control["images"][0], "command": ["sh", "-c", script, name], "env": {"WORD": word}, "mounts": [{"volume": "v", "path": "/v"}]} | more
        check = {"command": ["sh", "-c", FETCH % "127.0.0.1"], "interval_s": 0.2, "retries": 300}
        main = service("main", f"cat /v/log; {FETCH % 'api'}; exit 7", depends_on=[{"service": "api", "condition": "healthy"}])
        return {"disk_mib": 16, "cpu_millis": 500, "timeout_s": 300, "idle": idle, "group": {"volumes": [{"name": "v"}], "volumes_mib": 16, "services": [
            main | {"command": [], "idle": True} if idle else main,
            service("setup", setup),
            service("api", f"echo api >>/v/log; {SERVE}", networks=["default", "back"], health_check=check, depends_on=[{"service": "setup", "condition": "succeeded"}]),
            service("db", SERVE, networks=["back"], health_check=check)]}}

    async def job(self) -> None:
        word = f"w{next(self.names)}"
        async with self.sandbox(RULE, **self.group(word, "echo $WORD >>/v/log")) as box:
            result = await self.outcome(RULE, box)
            self.expect(RULE, box, "its result", [result["reason"], result["exit_code"], result["printed"].split()], ["completed", 7, [word, "api", word, "api"]])
            self.expect(RULE, box, "its other services", [[s["name"], s["exit"]["reason"], base64.b64decode(s["stdout"]).decode()] for s in result["services"][1:]],
                        [["setup", "completed", ""], ["api", "killed", "serving api\n"], ["db", "killed", "serving db\n"]])

    async def failure(self) -> None:
        async with self.sandbox(RULE, **self.group("none", "echo no such table; exit 3")) as box:
            result = await self.outcome(RULE, box)
            self.expect(RULE, box, f"a failed setup ({result['printed']})", [result["reason"], "no such table" in result["printed"]], ["failed_to_start", True])
        await asyncio.sleep(2)

    async def agent(self) -> None:
        word = f"w{next(self.names)}"
        async with self.sandbox(RULE, **self.group(word, "echo $WORD >>/v/log", idle=True)) as box:
            for service, script, want in [("main", FETCH % "api", f"{word} api"), ("api", FETCH % "db", f"{word} db"), ("db", "cat /v/log", f"{word} api"),
                                          ("main", f"busybox timeout 2 {FETCH % 'db'} 2>/dev/null || echo apart", "apart")]:
                self.expect(RULE, box, f"`{script}` in {service}", (await self.shell(RULE, box, script, service=service))["printed"].split()[-2:], want.split())
                await asyncio.sleep(0.5)
            await self.ask(RULE, box, "POST", "/pause", {})
            file = await self.ask(RULE, box, "GET", "/file?service=db&path=/index.html")
            await self.ask(RULE, box, "POST", "/resume", {})
            logs = await self.ask(RULE, box, "GET", "/logs?service=db")
            self.expect(RULE, box, "the file and the logs of db", [base64.b64decode(text).decode() for text in (file["content"], logs["stdout"])], [f"{word} db\n", "serving db\n"])
            for _ in range(2):
                stopped = await self.ask(RULE, box, "POST", "/stop-service", {"service": "db"})
                self.expect(RULE, box, "a stop", [stopped["phase"], stopped["exit"]["reason"]], ["ended", "killed"])
            details = await self.ask(RULE, box, "GET", "/details")
            self.expect(RULE, box, "its phases", [s["phase"] for s in details["services"]], ["up", "ended", "up", "ended"])
            self.expect(RULE, box, "api, once db has stopped,", (await self.shell(RULE, box, FETCH % "api"))["printed"].split(), [word, "api"])

    async def main(self) -> None:
        await self.errands(*[self.job, self.failure, self.agent, self.agent] * self.control["groupers"])


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Grouper(*sys.argv[1:]).main())
