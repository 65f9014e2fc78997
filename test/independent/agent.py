"""A client that uses the Python SDK, as a trainer and its agents do: batches of jobs, commands and their input, files, and images.

It needs a Python that has the SDK. Like the other clients it only records, and judges nothing.
"""
import asyncio, contextlib, os, re, sys
from load import Client, usage_row
from record import EXEC_CODE, GREETER_PORT, HUB, JOB_SCRIPT, digest, job_input, now
from registry import DATA_FILES

for variable in [name for name in os.environ if name.lower().endswith("_proxy")]:
    del os.environ[variable]
os.environ["GRPC_VERBOSITY"] = "NONE"
import swarmbox

PATIENCE_S, HANG_S = 20, 50  # how long the SDK retries, and how long we wait for one of its calls
HELD_S = 0.7
HOLD = re.compile(rb"HOLD-\w+-\d+[;.]")
COMMAND_SCRIPT = f'sleep 1; seq -f "$1 %.0f" $2; exit {EXEC_CODE}'
# It leaves behind a process that holds a lock for as long as its connection lasts.
PROBE_SCRIPT = f"$0 || flock -w 20 held true || echo held; exec 3<>/dev/tcp/{HUB}/{GREETER_PORT} && read -u 3 && echo reached && {{ flock -s 4; cat <&3 & }} 4>held &>/dev/null"
UNPACK_SCRIPT = "/opt/tar -xzf /tree.tar.gz && cat /version"
READ_SCRIPT = 'cd /data/%d && test "$(cat * | busybox sha256sum)" = "$(echo *)  -" && cat /version'


class BadLink:
    """Proxies in front of the schedulers. They never alter or reorder a connection's bytes. They can delay answers,
    and they hold back the first request with each HOLD mark: its caller's connection breaks, and it arrives HELD_S later."""

    def __init__(self, agent, delay):
        self.agent, self.delay, self.held, self.servers = agent, delay, set(), []

    async def __aenter__(self):
        for ip in self.agent.control["schedulers"].values():
            self.servers.append(await asyncio.start_server(lambda *ends, ip=ip: self.agent.spawn(self.serve(ip, *ends)), "127.0.0.1", 0))
        return [f"127.0.0.1:{server.sockets[0].getsockname()[1]}" for server in self.servers]

    async def __aexit__(self, *_):
        for server in self.servers:
            server.close()

    async def serve(self, ip, from_client, to_client):
        with contextlib.suppress(OSError):
            from_server, to_server = await asyncio.open_connection(ip, 7000)
            self.agent.spawn(self.answers(from_server, to_client))
            with contextlib.closing(to_server):
                await self.requests(from_client, to_server, to_client)
        to_client.transport.abort()

    async def requests(self, from_client, to_server, to_client):
        while data := await from_client.read(1 << 20):
            marks = set(HOLD.findall(data)) - self.held
            if marks:
                self.held |= marks
                await asyncio.sleep(0.02)  # for the rest of the request
                to_client.transport.abort()
                data += await from_client.read()
                await asyncio.sleep(HELD_S)
            to_server.write(data)
            await to_server.drain()
            if marks:
                await asyncio.sleep(1)  # the scheduler does not hear at once that the caller has gone

    async def answers(self, from_server, to_client):
        with contextlib.suppress(OSError):
            while data := await from_server.read(1 << 20):
                await asyncio.sleep(self.delay)
                if not to_client.is_closing():
                    to_client.write(data)
        to_client.transport.abort()


class Agent(Client):
    def new_key(self):
        return f"g{next(self.names)}"

    @contextlib.asynccontextmanager
    async def client_on_bad_link(self, delay=0):
        async with BadLink(self, delay) as addresses, swarmbox.AsyncClient(addresses, patience_s=PATIENCE_S) as client:
            yield client

    async def attempt(self, what, call, box=None, cancel_after=None, describe=lambda value: {}, **more):
        """Records one call of the SDK. Returns "ok", "cancelled", "hung" or the exception's name, and the value."""
        t0, value, said = now(), None, None
        try:
            async with asyncio.timeout(cancel_after or HANG_S) as limit:
                value = await call
            answer = "ok"
            more |= describe(value)
        except Exception as error:
            answer = type(error).__name__ if not limit.expired() else "cancelled" if cancel_after else "hung"
            said = str(error)[:300]
        self.log("sdk", what=what, id=box and box.id, t0=t0, t1=now(), answer=answer, said=said, **more)
        if box and answer == "SandboxLost":  # that reports a loss, so the rules about statuses hold for it
            self.log("status", how="sdk", via=None, t0=t0, t1=now(), rows=[[box.id, "lost", "e", None, None]])
        return answer, value

    async def rollout(self):
        """A live sandbox, which nobody kills and whose time is not up until its last call has ended."""
        bad_link = self.random.random() < 0.4
        async with self.client_on_bad_link() if bad_link else contextlib.nullcontext(self.sdk) as client:
            _, box = await self.attempt("start", client.start(swarmbox.Job([], idle=True, cpu_millis=500, memory_mib=256, timeout_s=900), run="agents"))
            if box:
                for act in self.random.sample([self.run_command] * 3 + [self.feed_command, self.edit_file], 5) + [self.change_network]:
                    await act(box, bad_link)
                await self.attempt("kill", box.kill(), box)

    async def run_command(self, box, _):
        """It needs little over 1 s of its 4."""
        key, lines = self.new_key(), self.random.choice([10, 10, 100_000])
        await self.attempt("exec", box.exec(["sh", "-c", COMMAND_SCRIPT, "check-exec", key, str(lines)], timeout_s=4), box, key=key, lines=lines,
                           describe=lambda done: dict(exit=[done.exit_code, done.reason], output=digest(done.stdout + done.stderr)))

    async def feed_command(self, box, bad_link):
        """Writes to `cat`, which may be slow to begin, in turn through one handle or two. The n-th write is all of the n-th letter."""
        key, r = self.new_key(), self.random
        _, first = await self.attempt("spawn", box.spawn(["sh", "-c", f"sleep {r.choice([0, 0, 0, 7])}; cat"], open_stdin=True, key=key), box)
        if not first:
            return
        handles, writes = [first, box.command(key)][:r.choice([1, 1, 2])], []
        for n in range(5):
            held = bad_link and n == 1
            size = 40 if held else r.choice([5, 5, 300, 70_000, 1_500_000])
            data = bytes([ord("a") + n]) * size + f"HOLD-{key}-{n};".encode() * held
            answer, _ = await self.attempt("write", r.choice(handles).write(data, close=n == 4), box, cancel_after=held and r.choice([0.01, None]))
            writes.append([size, answer])
            if bad_link and n == 3:
                await asyncio.sleep(HELD_S + 0.3)
        if answer != "ok":
            await self.attempt("signal", first.kill(), box)
        _, done = await self.attempt("wait", first.wait(), box)
        if done:
            read = re.sub(rb"H[^;]{0,20};", b"", done.stdout)
            runs = [[piece[0][0] - ord("a"), len(piece[0])] for piece in re.finditer(rb"a+|b+|c+|d+|e+|[^a-e]+", read)]
            self.log("stdin", id=box.id, key=key, at=now(), writes=writes, read=runs[:20], exit=[done.exit_code, done.reason])

    async def edit_file(self, box, bad_link):
        """Writes versions of one file in turn, and reads it. A read is recorded as the version that it equals, or None."""
        key, r, versions, steps = self.new_key(), self.random, [], []
        for n in range(4):
            held = bad_link and n == 1
            versions.append(f"HOLD-{key}-{n};".encode() if held else f"{n}\n".encode() * r.choice([1, 100, 200_000]))
            answer, _ = await self.attempt("write_file", box.write_file(key, versions[n]), box, cancel_after=held and r.choice([0.01, None]))
            steps.append(["write", n, answer])
            if n != 1 and any(step[2] == "ok" for step in steps):
                await asyncio.sleep(HELD_S + 0.3 if n else 0)
                answer, content = await self.attempt("read_file", box.read_file(key), box)
                steps.append(["read", versions.index(content) if content in versions else None, answer])
        self.log("file", id=box.id, key=key, at=now(), steps=steps)

    async def change_network(self, box, bad_link):
        """Opens and closes the way to a server, and probes it after each change. On a bad link one opening is held back."""
        key, steps = self.new_key(), []
        for n, allowed in enumerate([True, False, True, False]):
            held = bad_link and n == 2
            rules = [f"{HUB}:{GREETER_PORT}"] * allowed + [f"HOLD-{key}-{n}.test:1"] * held
            answer, _ = await self.attempt("set_network", box.set_network(rules), box, cancel_after=held and self.random.choice([0.01, None]))
            if answer == "ok" and not held:
                await asyncio.sleep(HELD_S + 0.3 if bad_link and n == 3 else 0)
                _, done = await self.attempt("probe", box.exec(["bash", "-c", PROBE_SCRIPT, str(allowed).lower()]), box)
                if done and done.reason == "completed":
                    steps.append([allowed, done.stdout.decode().split()])
        self.log("network", id=box.id, key=key, at=now(), steps=steps)

    def sdk_job(self, key, seconds):
        return swarmbox.Job(["sh", "-c", JOB_SCRIPT, "check-job", key, str(seconds)], key=key, stdin=job_input(key, "stdin"), files={"in": job_input(key, "file")},
                            output_files=["out"], cpu_millis=100, memory_mib=32)

    async def batch(self):
        """Jobs with input and an output file. Now and then one that can never run is among them."""
        jobs, outcomes = [self.sdk_job(self.new_key(), self.random.choice([0.3, 1, 4])) for _ in range(8)], []
        run, gave = self.sdk.run(), []
        bad = [swarmbox.Job(["true"] + ["x"] * 300_000, key="bad")] * (self.random.random() < 0.2)

        async def submit_and_read():
            async with run:
                await run.submit(jobs + bad)
                while True:
                    try:
                        async for o in run.results(progress=False):
                            gave.extend([o.id] * isinstance(o, swarmbox.Result))
                            outcomes.append([o.key, "lost"] if isinstance(o, swarmbox.Lost) else [o.key, "result", o.exit_code, o.reason, digest(o.stdout), digest(o.files.get("out", b""))])
                        return
                    except swarmbox.SwarmboxError as error:
                        if error.key is None:
                            raise
                        outcomes.append([error.key, type(error).__name__])
        t0 = now()
        answer, _ = await self.attempt("batch", submit_and_read())
        self.log("batch", t0=t0, t1=now(), answer=answer, jobs=[job.key for job in jobs + bad], outcomes=outcomes)
        await self.read_tries(run.name, gave)

    async def read_tries(self, run, gave):
        """Reads a run's feed without the SDK, which hides the results of the tries that it has run again."""
        cursor, page = "", {}
        while not page.get("caught_up"):
            _, page = await self.call(self.any(), "GET", f"/v1/runs/{run}/results?catch_up=true&cursor={cursor}")
            self.log("tries", at=now(), gave=gave, results={r["id"]: [r["exit_code"], r["reason"], usage_row(r)] for r in page.get("results", [])},
                     frozen=[r["id"] for r in page.get("results", []) if r.get("unscorable") == "frozen"])
            cursor = page.get("cursor") or cursor
            await asyncio.sleep(1)

    async def leave(self):
        """Cancels a run or a start, before or after its answer has come, and closes the client. Its program would run for 20 s."""
        key, how = self.new_key(), self.random.choice(["run", "start"])

        async def begin_and_cancel():
            async with self.client_on_bad_link(delay=0.15) as client:
                await client.read_feed("agents", partitions=1000)  # so that it is connected
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(self.random.choice([0.05, 0.1, 1])):
                        async with client.run() if how == "run" else await client.start(self.sdk_job(key, 20), run="agents") as entered:
                            if how == "run":
                                await entered.submit([self.sdk_job(key, 20)])
                            await asyncio.sleep(2)
        await self.attempt("leave", begin_and_cancel(), key=key, how=how)

    async def use_image(self, unpack=False):
        """Names a tag, or a digest that a pull has given. The program prints its image's version."""
        name = self.random.choice(self.control["images"] + self.pulled[-2:])
        script = UNPACK_SCRIPT if unpack else READ_SCRIPT % self.random.randrange(DATA_FILES) if "/large" in name else "cat /version"
        job = swarmbox.Job(["sh", "-c", script], image=name, cpu_millis=1000, memory_mib=64, disk_mib=256)
        t0 = now()
        answer, box = await self.attempt("start_image", self.sdk.start(job, run="images", progress=False), image=name)
        t1 = now()
        _, result = await self.attempt("result", box.result()) if box else (None, None)
        if result:
            self.log("image", id=box.id, image=name, t0=t0, t1=t1, exit=[result.exit_code, result.reason], digest=result.image_digest,
                     stdout=result.stdout[:100].decode(errors="replace"), stderr=result.stderr[:200].decode(errors="replace"))

    async def pull(self):
        """Only the first tag is pulled, so that the others must follow a push by themselves."""
        name = self.control["images"][0]
        _, pulled = await self.attempt("pull", self.sdk.pull(name, progress=False), image=name, describe=lambda pulled: {"digest": pulled})
        by_digest = f"{name.rpartition(':')[0]}@{pulled}"
        if pulled and by_digest not in self.pulled:
            self.pulled.append(by_digest)

    async def greet(self, reader, writer):
        with contextlib.closing(writer), contextlib.suppress(OSError):
            writer.write(b"\n")
            await reader.read()

    async def main(self):
        self.greeter = await asyncio.start_server(self.greet, HUB, GREETER_PORT, reuse_port=True)
        self.sdk, self.pulled = swarmbox.AsyncClient([f"{ip}:7000" for ip in self.control["schedulers"].values()], patience_s=PATIENCE_S), []
        if self.control["images"]:
            work = [(0.3, self.use_image), (6, lambda: self.use_image(unpack=True)), (2, self.pull)]
        else:
            work = [(0.5, self.rollout), (1, self.batch), (1, self.leave)]
        for seconds, act in work:
            self.spawn(self.every(seconds, act, True))
        await self.tick()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(Agent(*sys.argv[1:]).main())
