"""A client that looks into sandboxes: it follows logs, reads stats and histories, and sees what a command's timeout has spared."""
import asyncio, base64, contextlib, sys
from prober import Prober

LOGS, STATS, SCOPE = "logs-true", "stats-true", "kill-scope-true"
CHATTER = 'for i in 1 2 3 4 5 6 7 8; do busybox seq $i 8 $1; echo "error $i" >&2; busybox sleep 0.4; done; exit 7'
# Each child writes its file only if it has outlived its command.
FAMILY = "for how in env setsid; do busybox $how sh -c \"until [ -e /go ]; do busybox sleep 0.1; done; >/spared-$how\" >/dev/null 2>&1 & done; busybox sleep 60"
SPARED = {"session": ["/spared-setsid"], "process": ["/spared-env", "/spared-setsid"], "descendants": []}


class Looker(Prober):
    async def follow_logs(self, box: dict, whole: list[bytes]) -> list:
        """Each answer must go on from the last, even if the sandbox is lost later."""
        got, page = [b"", b""], {"ended": False}
        while not page["ended"] or page["more"]:
            page = await self.ask(LOGS, box, "GET", f"/logs?stdout_offset={len(got[0])}&stderr_offset={len(got[1])}&wait_s=2")
            got = [had + base64.b64decode(page[stream]) for had, stream in zip(got, ("stdout", "stderr"))]
            self.expect(LOGS, box, f"whether {list(map(len, got))} bytes begin its output", list(map(bytes.startswith, whole, got)), [True, True])
            await asyncio.sleep(self.random.choice([0, 0.1, 1]))
        return [*got, page["truncated"]]

    async def logs(self) -> None:
        last, most = self.random.choice([(80, 1 << 20), (40000, 1 << 20), (40000, 50000)])
        whole = [b"".join(b"%d\n" % n for i in range(1, 9) for n in range(i, last + 1, 8)), b"".join(b"error %d\n" % i for i in range(1, 9))]
        async with self.sandbox(LOGS, **self.in_image(), command=["sh", "-c", CHATTER, "chatter", str(last)], max_result_bytes=most) as box:
            live = await self.follow_logs(box, whole)
            result = await self.outcome(LOGS, box)
            kept = [base64.b64decode(result["stdout"]), base64.b64decode(result["stderr"]), result["truncated"]]
            for when, got in (("while it ran", live), ("afterwards", await self.follow_logs(box, whole))):
                self.expect(LOGS, box, f"the sizes of its logs {when}, and `truncated`,", [len(got[0]), len(got[1]), got[2]], [len(kept[0]), len(kept[1]), kept[2]])
            self.expect(LOGS, box, "whether its result is whole", [result["exit_code"], kept == [*whole, False]], [7, len(whole[0]) < most])

    async def stats(self) -> None:
        async with self.sandbox(STATS, **self.in_image(), idle=True) as box:
            least = 0
            for n in range(1, 5):
                await self.shell(STATS, box, f"busybox dd if=/dev/urandom of=/{n} bs=1M count=4 2>/dev/null; echo {n}", shown_as=[f"step {n}"])
                s = await self.ask(STATS, box, "GET", f"/stats?window_s={self.random.choice([0, 0.5])}")
                self.expect(STATS, box, "its limits", [s["cpu_millis"], s["memory_mib"], s["disk_mib"]], [1000, 128, 32])
                right = [s["cpu_s"] > least, 4 * n <= s["disk_used_mib"] < 4 * n + 2, s["memory_used_mib"] <= s["peak_memory_mib"] <= 128]
                self.expect(STATS, box, f"whether its CPU, disk and memory fit {4 * n} MiB of files: {s}", right, [True] * 3)
                least = s["cpu_s"]
                await asyncio.sleep(0.5)
            await self.ask(STATS, box, "DELETE", "")
            result = await self.outcome(STATS, box)
            self.expect(STATS, box, "its stats once it had ended", (await self.persist("GET", f"/v1/sandboxes/{box['id']}/stats"))[0], "conflict")
            history = [[c["command"], base64.b64decode(c["last_output"]).decode()] for c in result["commands"]]
            self.expect(STATS, box, "its history", history, [[[f"step {n}"], f"{n}\n"] for n in range(1, 5)])
            self.expect(STATS, box, f"whether its result's {result['usage']} has the {least} s of its stats", result["usage"]["cpu_s"] >= least - 0.001, True)

    async def scope(self) -> None:
        scope = self.random.choice(list(SPARED))
        async with self.sandbox(SCOPE, **self.in_image(), idle=True) as box:
            answer, end = await self.execute(box, FAMILY, timeout_s=2, kill_scope=scope)
            self.expect(SCOPE, box, "a command that times out", end.get("reason", answer), "timeout")
            wait = "".join(f"until [ -e {file} ]; do busybox sleep 0.1; done; " for file in SPARED[scope])
            end = await self.shell(SCOPE, box, f"busybox sleep 1; >/go; {wait}busybox sleep 0.5; busybox ls /spared-* 2>/dev/null; :", timeout_s=20)
            self.expect(SCOPE, box, f"what the scope {scope} spared", end["printed"].split(), SPARED[scope])

    async def main(self) -> None:
        await self.errands(*[self.logs, self.logs, self.stats, self.scope] * self.control["lookers"])


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Looker(*sys.argv[1:]).main())
