"""Commands that outlive their calls: keys, stdin, signals and terminals; and the network."""

import asyncio
import contextlib
import hashlib
import http.server
import os
import secrets
import signal
import ssl
import threading
import urllib.request
from collections.abc import Iterator
from typing import Any

import pytest

import swarmbox
from swarmbox import Exit, Job, Output, Reason
from swarmbox._loop import wait

from .cluster import Cluster, eventually, up


def test_a_key_gives_one_execution(client: swarmbox.Client) -> None:
    command = ["sh", "-c", "echo ran >>log; cat log"]
    with client.start() as box:
        assert [box.exec(command, key="k").stdout for _ in range(2)] == [b"ran\n"] * 2
        found = client.attach(box.id).command("k")
        assert list(found.output(offset=1)) == [Output(b"an\n", b""), Exit(0, Reason.COMPLETED)]
        with pytest.raises(swarmbox.Conflict):
            box.exec(["true"], key="k")
        with pytest.raises(swarmbox.NotFound):
            box.command("another").wait()


def test_stdin_from_one_writer_and_then_another(client: swarmbox.Client) -> None:
    first, second = os.urandom(3 << 20), os.urandom(10)
    with client.start() as box:
        command = box.spawn(["sha256sum"], open_stdin=True)
        command.write(first)
        box.command(command.key).write(second, close=True)
        assert command.wait().stdout.decode().startswith(hashlib.sha256(first + second).hexdigest())


def test_a_command_that_is_slow_to_read_gets_all_its_input(client: swarmbox.Client) -> None:
    with client.start() as box:
        command = box.spawn(["sh", "-c", "sleep 6; wc -c"], open_stdin=True, timeout_s=120)
        command.write(bytes(3 << 20), close=True)
        assert int(command.wait().stdout) == 3 << 20


def test_a_spawn_that_is_repeated_does_not_repeat_its_input(client: swarmbox.Client) -> None:
    with client.start() as box:
        first = box.spawn(["cat"], open_stdin=True, key="k")
        first.write("one ")
        with pytest.raises(swarmbox.BadRequest):
            box.spawn(["cat"], open_stdin=True, key="k").write("one ")
        box.command("k").write("two ")
        first.write("three", close=True)
        assert first.wait().stdout == b"one two three"


@pytest.mark.anyio
async def test_a_local_error_spoils_no_other_exec(cluster: Cluster) -> None:
    async with swarmbox.AsyncClient(cluster.urls) as client, await client.start() as box:
        bad = box.exec(["echo", "1"], max_output_bytes=1e6)  # type: ignore[arg-type]
        both = asyncio.gather(bad, box.exec(["echo", "2"]), return_exceptions=True)
        failed, done = await asyncio.wait_for(both, 60)
        assert isinstance(failed, TypeError)
        assert isinstance(done, swarmbox.ExecResult) and done.stdout == b"2\n"


def test_signals(client: swarmbox.Client) -> None:
    with client.start() as box:
        command = box.spawn(["sh", "-c", "trap 'exit 7' INT; echo ready; sleep 600 & wait"])
        next(command.output())
        command.signal(signal.SIGINT)
        assert command.wait().exit_code == 7
        endless = box.spawn(["sleep", "600"])
        endless.kill()
        assert endless.wait().reason is Reason.KILLED
        box.exec(["sh", "-c", "kill -9 -1"])
        assert box.exec(["true"]).ok, "an idle sandbox has nothing to kill"


def test_a_terminal(client: swarmbox.Client) -> None:
    with client.start() as box:
        shell = box.spawn(["sh"], terminal=(24, 80))
        shell.resize(30, 100)
        shell.write("stty size; exit 5\n")
        done = shell.wait()
        assert done.exit_code == 5 and b"30 100" in done.stdout


def test_a_timeout_can_be_moved(client: swarmbox.Client) -> None:
    box = client.start()
    box.set_timeout(0.1)
    assert box.result().reason is Reason.TIMEOUT


def test_an_unreadable_output_file_is_not_absent(client: swarmbox.Client) -> None:
    job = Job(["sh", "-c", "echo 1 >hidden; chmod 0 hidden"], output_files=["hidden", "absent"])
    result = client.start(job).result()
    assert (result.files, list(result.unread_files)) == ({}, ["hidden"])


@pytest.mark.anyio
@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
async def test_commands_run_once_and_lose_no_output_as_schedulers_fail(
    fault: signal.Signals,
) -> None:
    script = "echo >>starts; seq 1000; until [ -e go ]; do sleep 0.05; done; seq 1001 2000"
    numbers = "".join(f"{n + 1}\n" for n in range(2000)).encode()

    async def streamed() -> bytes:
        events = box.stream(["sh", "-c", script])
        return b"".join([event.stdout async for event in events if isinstance(event, Output)])

    async def batched(delay_s: float) -> bytes:
        await asyncio.sleep(delay_s)  # so that each scheduler gets some
        return (await box.exec(["sh", "-c", script])).stdout

    async def typed() -> bytes:
        command = await box.spawn(["sh", "-c", "echo >>starts; cat"], open_stdin=True)
        for line in numbers.splitlines(keepends=True)[:400]:
            await command.write(line)
        await command.write(numbers[numbers.index(b"401\n") :], close=True)
        return (await command.wait()).stdout

    with up("--workers=1", "--schedulers=3") as cluster:
        async with swarmbox.AsyncClient(cluster.urls) as client, await client.start() as box:
            work = [*(streamed() for _ in range(3)), *(batched(n // 2 / 50) for n in range(12))]
            outputs = asyncio.gather(*work, typed())
            all_started = '[ "$(cat starts | wc -l)" = 16 ]'
            await box.exec(["sh", "-c", f"until {all_started}; do sleep 0.01; done"])
            for index in 0, 1:
                cluster.signal("scheduler", index, fault)
            await box.exec(["touch", "go"])
            assert await outputs == [numbers] * 16
            assert (await box.exec(["sh", "-c", all_started])).ok, "one ran twice"
        if fault is signal.SIGSTOP:
            for index in 0, 1:
                cluster.signal("scheduler", index, signal.SIGCONT)


def test_a_port_inside_is_reached_and_sees_no_token() -> None:
    server = """import http.server as h
class Echo(h.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200); self.end_headers()
        self.wfile.write(f"{self.path} {self.headers}".encode())
server = h.HTTPServer(("", 8000), Echo); print(flush=True); server.serve_forever()"""
    with up("--workers=1", "--tls") as cluster:
        ca_file = cluster.directory / "credentials/client/ca.pem"
        token = ca_file.with_name("token").read_text().strip()
        headers = dict.fromkeys(["X-API-Key", "X-Access-Token"], token)
        headers |= {"Authorization": f"Bearer {token}", "Cookie": "its=own"}
        tls = ssl.create_default_context(cafile=ca_file)
        tls.check_hostname = False  # the URL has an address, and the certificate a name
        client = swarmbox.Client(
            cluster.urls, ca_file=ca_file, token=token + "\n"
        )  # as in its file
        with client, client.start() as box:
            next(box.spawn(["python3", "-c", server]).output())
            request = urllib.request.Request(box.url(8000) + "a?b", headers=headers)
            with urllib.request.urlopen(request, context=tls) as response:
                seen = response.read().decode()
    assert seen.startswith("/a?b ") and "its=own" in seen and token not in seen


def test_only_named_destinations_are_reached() -> None:
    with http.server.HTTPServer(("127.0.0.1", 0), http.server.SimpleHTTPRequestHandler) as model:
        threading.Thread(target=model.serve_forever, daemon=True).start()
        address = f"localhost:{model.server_port}"
        fetch = ["python3", "-c", f"import urllib.request as u; u.urlopen('http://{address}')"]
        with (
            up("--workers=1", f"--permit-network={address}") as cluster,
            swarmbox.Client(cluster.urls) as client,
        ):
            assert client.start(Job(fetch, allow_network=[address])).result().ok
            assert not client.start(Job(fetch)).result().ok
            with pytest.raises(swarmbox.Forbidden):
                client.start(Job(fetch, allow_network=["localhost:1"]))
            with client.start() as box:
                box.set_network([address])
                assert box.exec(fetch).ok
                box.set_network([])
                assert not box.exec(fetch).ok
                assert not box.exec(["getent", "hosts", "mirror.test"]).ok
                assert box.refused_destinations() == ["mirror.test"]
            assert box.result().refused_destinations == ("mirror.test",)
        model.shutdown()


@pytest.mark.anyio
async def test_closing_a_client_kills_its_commands_in_a_sandbox_that_runs_on(
    cluster: Cluster,
) -> None:
    async with swarmbox.AsyncClient(cluster.urls) as owner, await owner.start() as box:
        async with swarmbox.AsyncClient(cluster.urls) as closing:
            guest = closing.attach(box.id)
            calls = asyncio.gather(
                guest.exec(["sleep", "600"]),
                anext(guest.stream(["sleep", "600"])),
                guest.exec(["sleep", "600"], key="kept"),
                return_exceptions=True,
            )
            while len((await box._inspect()).commands) < 3:
                pass
        assert [type(outcome) for outcome in await calls] == [swarmbox.Unavailable] * 3
        async with asyncio.timeout(60):
            while [command.key for command in (await box._inspect()).commands] != ["kept"]:
                pass


@contextlib.contextmanager
def interrupted_as_it_returns() -> Iterator[None]:
    """The blocking call inside gets Ctrl-C as its thread wakes, when its work has been done."""

    class Interrupted(asyncio.Task[Any]):
        def result(self) -> Any:
            if threading.current_thread() is caller:
                raise KeyboardInterrupt
            return super().result()

    def start(call: Any) -> None:
        call.task = Interrupted(call._awaitable)
        call.task.add_done_callback(lambda _: call.running.release())

    caller = threading.current_thread()
    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr("swarmbox._loop._Call.start", start)
        yield


def test_a_spawn_that_is_interrupted_as_it_returns_runs_on_only_if_it_has_a_key(
    client: swarmbox.Client,
) -> None:
    def running() -> list[str]:
        return [command.key for command in wait(box._twin._inspect()).commands]

    with client.start() as box:
        for key in "", "findable":
            with interrupted_as_it_returns():
                box.spawn(["sleep", "600"], key=key)
        eventually(lambda: running() == ["findable"])


def test_a_start_that_is_interrupted_as_it_returns_runs_on_only_if_it_has_a_key(
    client: swarmbox.Client,
) -> None:
    keyed, run = Job([], idle=True, key="findable"), secrets.token_hex(8)
    with interrupted_as_it_returns():
        client.start(keyed, run=run)
    with interrupted_as_it_returns():
        client.start(run=run)
    eventually(lambda: len(client.read_feed(run).results) == 1)
    with client.start(keyed, run=run) as box:
        assert box.exec(["true"]).exit_code == 0
