"""E2B's own Python and JavaScript SDKs, unmodified, as a trainer under `swarmbox proxy`."""

import asyncio
import contextlib
import datetime
import io
import json
import os
import re
import signal
import subprocess
import time
import uuid
from collections.abc import Callable, Coroutine, Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import e2b
import httpx
import pytest

from ..cluster import REPOSITORY, Cluster, eventually, proxied, up
from ..proxy import proxy_to

JAVASCRIPT = Path(__file__).with_name("e2b.test.mjs")


def e2b_environment(cluster: Cluster) -> dict[str, str]:
    key = "e2b_" + "0" * 40
    return {"E2B_API_URL": cluster.url, "E2B_SANDBOX_URL": cluster.url, "E2B_API_KEY": key}


@pytest.fixture(autouse=True)
def point_at_proxy(trainers_variables: dict[str, str], monkeypatch: pytest.MonkeyPatch) -> None:
    for name, value in trainers_variables.items():
        monkeypatch.setenv(name, value)


@contextlib.contextmanager
def sandbox_through(*schedulers: str) -> Iterator[e2b.Sandbox]:
    with proxied("--url", ",".join(schedulers), "--retry-for=3s") as variables:
        url = variables["E2B_API_URL"]
        yield e2b.Sandbox.create(api_url=url, sandbox_url=url)


@pytest.fixture
def box() -> Iterator[e2b.Sandbox]:
    with e2b.Sandbox.create() as sandbox:
        yield sandbox


def test_create_connect_and_kill() -> None:
    box = e2b.Sandbox.create(metadata={"swarmbox.memory_mib": "256"}, envs={"WORD": "hi"})
    again = e2b.Sandbox.connect(box.sandbox_id)
    assert again.commands.run("echo $WORD").stdout == "hi\n"
    info = again.get_info()
    assert (info.template_id, info.memory_mb, info.state) == ("base", 256, e2b.SandboxState.RUNNING)
    assert box.kill() and not box.is_running()
    assert not box.kill() and not e2b.Sandbox.kill("never-was")
    with pytest.raises(e2b.SandboxNotFoundException):
        e2b.Sandbox.connect(box.sandbox_id)
    with pytest.raises(e2b.SandboxNotRunningException):
        box.commands.run("true")
    with pytest.raises(e2b.SandboxNotRunningException):
        box.files.read("anything")


def test_an_idempotency_key_gives_one_sandbox() -> None:
    key = str(uuid.uuid4())
    with e2b.Sandbox.create(idempotency_key=key) as first:
        assert e2b.Sandbox.create(idempotency_key=key).sandbox_id == first.sandbox_id


def test_list_filters_and_pages_newest_first() -> None:
    metadata = {"a b&c": f"{uuid.uuid4()} 100%+"}

    def listed() -> list[list[str]]:
        pages, paginator = [], e2b.Sandbox.list(e2b.SandboxQuery(metadata=metadata), limit=2)
        while paginator.has_next:
            pages.append([info.sandbox_id for info in paginator.next_items()])
        return pages

    boxes = [e2b.Sandbox.create(metadata=metadata) for _ in range(3)]
    with e2b.Sandbox.create(), boxes[0], boxes[1], boxes[2]:
        first, second, third = (box.sandbox_id for box in boxes)
        assert listed() == [[third, second], [first]]
    assert listed() == [[]]


def test_timeouts_move_both_ways(box: e2b.Sandbox) -> None:
    before = box.get_info().end_at
    e2b.Sandbox.connect(box.sandbox_id, timeout=10)
    assert box.get_info().end_at == before
    box.set_timeout(1000)
    assert box.get_info().end_at > before
    box.set_timeout(1)
    eventually(lambda: not box.is_running())


def test_commands(box: e2b.Sandbox) -> None:
    seen: list[str] = []
    done = box.commands.run("seq 200000; pwd", cwd="/tmp", on_stdout=seen.append)
    assert "".join(seen) == done.stdout == "".join(f"{n + 1}\n" for n in range(200000)) + "/tmp\n"
    with pytest.raises(e2b.CommandExitException) as failed:
        box.commands.run("echo $WORD >&2; exit 3", envs={"WORD": "oops"})
    assert (failed.value.exit_code, failed.value.stderr) == (3, "oops\n")
    with pytest.raises(e2b.InvalidArgumentException, match="could not start"):
        box.commands.run("true", cwd="/nowhere")
    with pytest.raises(e2b.TimeoutException):
        box.commands.run("sleep 600", timeout=5)
    eventually(lambda: not box.commands.list())


def test_a_background_command_outlives_its_connection(box: e2b.Sandbox) -> None:
    started = box.commands.run("tr a-z A-Z", background=True, stdin=True)
    started.disconnect()
    assert [(p.pid, p.args[-1]) for p in box.commands.list()] == [(started.pid, "tr a-z A-Z")]
    again = box.commands.connect(started.pid)
    box.commands.send_stdin(started.pid, "hi")
    box.commands.close_stdin(started.pid)
    assert again.wait().stdout == "HI"


def test_output_is_kept_for_the_slower_follower() -> None:
    size = 40 << 20
    with e2b.Sandbox.create(metadata={"swarmbox.memory_mib": "64"}) as box:
        script = f"read; head -c {size} /dev/zero"
        slow = box.commands.run(script, background=True, stdin=True, timeout=0)
        fast, gone = (box.commands.connect(slow.pid, timeout=0) for _ in range(2))
        gone.disconnect()
        with ThreadPoolExecutor() as pool:
            ahead = pool.submit(fast.wait)
            box.commands.send_stdin(slow.pid, "\n")
            wait([ahead], timeout=3)
            assert len(slow.wait().stdout) == len(ahead.result().stdout) == size


def test_a_handle_that_nobody_reads_holds_up_no_other() -> None:
    size = 40 << 20
    with e2b.Sandbox.create(metadata={"swarmbox.memory_mib": "64"}) as box:
        script = f"read; head -c {size} /dev/zero"
        unread = box.commands.run(script, background=True, stdin=True, timeout=0)
        second = box.commands.connect(unread.pid, timeout=0)
        box.commands.send_stdin(unread.pid, "\n")
        assert len(second.wait().stdout) == len(unread.wait().stdout) == size


def test_killing_a_command(box: e2b.Sandbox) -> None:
    command = box.commands.run("sleep 600", background=True)
    assert command.kill()
    with pytest.raises(e2b.CommandExitException):
        command.wait()
    assert not command.kill()


@pytest.mark.parametrize("end", ["kill", "timeout"])
def test_a_command_whose_sandbox_is_ended_gets_no_exit_code(box: e2b.Sandbox, end: str) -> None:
    command = box.commands.run("sleep 600", background=True)
    if end == "kill":
        box.kill()
    else:
        box.set_timeout(1)
    with pytest.raises(e2b.SandboxException) as raised:
        command.wait()
    assert not isinstance(raised.value, e2b.CommandExitException)
    assert end == "timeout" or type(raised.value) is e2b.SandboxException


def test_a_terminal(box: e2b.Sandbox) -> None:
    terminal, shown = box.pty.create(e2b.PtySize(rows=24, cols=80)), bytearray()
    box.pty.resize(terminal.pid, e2b.PtySize(rows=30, cols=100))
    box.pty.send_stdin(terminal.pid, b"stty size; exit\n")
    assert terminal.wait(on_pty=shown.extend).exit_code == 0
    assert b"30 100" in shown


def test_files_of_any_bytes(box: e2b.Sandbox) -> None:
    content = os.urandom(3 << 20)
    assert box.files.write("deep/er/file", content).path == "/work/deep/er/file"
    box.files.write("streamed", io.BytesIO(content))
    box.files.write("~/zipped", content, gzip=True)
    box.files.write_files([{"path": "/tmp/a/b", "data": content}, {"path": "empty", "data": ""}])
    for path in "deep/er/file", "streamed", "~/zipped", "/tmp/a/b":
        assert box.files.read(path, format="bytes") == content
    assert box.files.read("empty") == ""
    with pytest.raises(e2b.FileNotFoundException):
        box.files.read("missing")


def test_dots_after_a_link_lead_where_they_do_for_a_command(box: e2b.Sandbox) -> None:
    box.commands.run("mkdir -p real/1; ln -s real/1 link; printf other >f")
    written = box.files.write("link/../f", "new")
    assert box.files.read("real/f") == box.files.read(written.path) == "new"
    assert box.files.get_info("/work/link/../f").size == 3
    box.files.rename("link/../f", "link/../g")
    _, moved = box.files.list("link/..")
    assert (moved.name, box.files.read(moved.path)) == ("g", "new")
    box.files.remove("link/../f")
    assert box.files.read("f") == "other"


def test_no_file_is_written_under_another_name(box: e2b.Sandbox) -> None:
    plain, ambiguous = ["a\\(1)", "b\\\\", "c%20d"], ['say "hi"', "say %22hi%22", "a\nb", "a\tb"]
    box.files.write_files([{"path": name, "data": name} for name in plain])
    for name in ambiguous:
        with pytest.raises(e2b.InvalidArgumentException, match="a call of its own"):
            box.files.write_files([{"path": name, "data": ""}, {"path": "next", "data": ""}])
        box.files.write(name, name)
    found = {entry.name: box.files.read(entry.path) for entry in box.files.list(".")}
    assert found == {name: name for name in plain + ambiguous}


def test_many_files_in_one_call(box: e2b.Sandbox) -> None:
    box.files.write_files([{"path": f"repo/{n // 2}", "data": f"{n}\n"} for n in range(1100)])
    kept = box.commands.run("sort -n repo/*").stdout.split()
    assert kept == [str(n) for n in range(1, 1100, 2)], "a path's last content wins"


def test_large_writes_take_turns() -> None:
    content = os.urandom(1 << 20) * 30

    def write(_: int) -> int:
        with e2b.Sandbox.create(metadata={"swarmbox.cpu_millis": "250"}) as box:
            box.files.write("large", content)
            return int(box.files.get_info("large").size)

    with ThreadPoolExecutor(12) as pool:
        assert list(pool.map(write, range(12))) == [len(content)] * 12


@pytest.mark.parametrize("name", ["plain", "-rf", "two words", "\nnew\nline", "é'\"$(true)*"])
def test_directories_with_any_names(box: e2b.Sandbox, name: str) -> None:
    assert box.files.make_dir(name) and not box.files.make_dir(name)
    box.files.write(f"{name}/sub/{name}", "12345")
    box.commands.run('ln -s sub "./$NAME/link"', envs={"NAME": name})
    top = f"/work/{name}"
    assert [(e.path, e.type, e.symlink_target) for e in box.files.list(name, depth=2)] == [
        (f"{top}/link", e2b.FileType.DIR, f"{top}/sub"),
        (f"{top}/sub", e2b.FileType.DIR, None),
        (f"{top}/sub/{name}", e2b.FileType.FILE, None),
    ]
    moved = box.files.rename(f"{name}/sub/{name}", "new/place")
    assert (moved.name, moved.size, moved.permissions) == ("place", 5, "-rw-r--r--")
    box.files.remove(name)
    assert not box.files.exists(name) and box.files.exists("new/place")
    with pytest.raises(e2b.FileNotFoundException):
        box.files.list(name)


def test_an_image_is_the_template(registry: str) -> None:
    with e2b.Sandbox.create(f"{registry}/debian:test") as box:
        assert box.commands.run("whoami").stdout == "root\n"
        assert box.commands.run("whoami", user="agent").stdout == "agent\n"
        assert box.files.write("~/note", "hi", user="agent").path == "/home/agent/note"
        assert box.files.get_info("/home/agent/note").owner == "agent"
        with pytest.raises(e2b.SandboxException, match="denied"):
            box.files.write("/etc/note", "hi", user="agent")
    with pytest.raises(e2b.SandboxException, match=r"400: .*missing"):
        e2b.Sandbox.create(f"{registry}/missing:test")


@pytest.mark.parametrize("path", ["/closed/file", "/link/file"])
def test_a_file_that_may_not_be_looked_at_is_not_called_absent(registry: str, path: str) -> None:
    with e2b.Sandbox.create(f"{registry}/debian:test") as box:
        box.commands.run("mkdir -m 700 /closed; touch /closed/file; ln -s /closed/. /link")
        with pytest.raises(e2b.InvalidArgumentException, match="Permission denied"):
            box.files.exists(path, user="agent")
        assert box.files.exists(path) and box.files.exists("/link", user="agent")
        assert not box.files.exists(f"{path}/below") and not box.files.exists("/a: b")


def test_slime_names_an_image_in_the_metadata(registry: str) -> None:
    metadata = {os.environ["SLIME_AGENT_SANDBOX_IMAGE_METADATA_KEY"]: f"{registry}/debian:test"}
    with e2b.Sandbox.create(metadata=metadata) as box:
        assert box.commands.run("whoami", user="agent").stdout == "agent\n"


def test_snapshots_and_forks_copy_files(registry: str) -> None:
    with e2b.Sandbox.create(f"{registry}/debian:test", envs={"A": "b"}) as box:
        box.files.write("/note", "hi")
        with e2b.Sandbox.create(box.create_snapshot().snapshot_id) as copy:
            assert copy.files.read("/note") == "hi"
        first, second = box.fork(count=2)
        for fork in first, second:
            assert isinstance(fork, e2b.Sandbox)
            with fork:
                assert fork.commands.run("cat /note; echo $A; rm /note").stdout == "hib\n"


def test_a_snapshot_keeps_its_sandboxs_size_and_variables(registry: str) -> None:
    size, envs = {"swarmbox.cpu_millis": "1100", "swarmbox.memory_mib": "96"}, {"A": "a", "B": "b"}
    with e2b.Sandbox.create(f"{registry}/debian:test", metadata=size, envs=envs) as box:
        snapshot = box.create_snapshot().snapshot_id
    for metadata, memory_mib in ({}, 96), ({"swarmbox.memory_mib": "64"}, 64):
        with e2b.Sandbox.create(snapshot, metadata=metadata, envs={"B": "new"}) as copy:
            info = copy.get_info()
            assert (info.cpu_count, info.memory_mb) == (2, memory_mib)
            assert copy.commands.run("echo $A $B").stdout == "a new\n"


def test_snapshots_are_listed_and_deleted(registry: str) -> None:
    with e2b.Sandbox.create(f"{registry}/busybox:test") as box:
        first, second = sorted(box.create_snapshot().snapshot_id for _ in range(2))
        pages = box.list_snapshots(limit=1)
        assert [pages.next_items()[0].snapshot_id for _ in range(2)] == [first, second]
        assert not pages.has_next
        assert e2b.Sandbox.delete_snapshot(first) and not e2b.Sandbox.delete_snapshot(first)
        assert [found.snapshot_id for found in box.list_snapshots().next_items()] == [second]


def test_templates_are_built(registry: str, tmp_path: Path) -> None:
    (tmp_path / "some dir").mkdir()
    (tmp_path / "some dir/it's").write_text("copied")
    name = f"template-{uuid.uuid4()}"
    template = (
        e2b.Template(file_context_path=tmp_path)
        .from_image(f"{registry}/debian:test")
        .run_cmd("echo $(whoami) $PWD $(sudo whoami) >/tmp/log")
        .set_envs({"A": 'say "a"', "B": "$A!"})
        .set_user("guest")
        .copy("some dir", "here", mode=0o700)
        .run_cmd("whoami >/root-ran", user="root")
    )
    assert not e2b.Template.exists(name)
    built = e2b.Template.build(template, name, cpu_count=1, memory_mb=128)
    with e2b.Sandbox.create(built.template_id) as box:
        script = "echo $(cat /tmp/log /root-ran here/*) $B $PWD $(stat -c '%U %a' here/*)"
        expected = 'user /home/user root root copied say "a"! /home/guest guest 700\n'
        assert (box.commands.run(script).stdout, box.get_info().memory_mb) == (expected, 128)
        with e2b.Sandbox.create(box.create_snapshot().snapshot_id) as copy:
            assert copy.get_info().memory_mb == 128

    with pytest.raises(e2b.BuildException, match=r"code 3.*\nwhy"):
        failing = e2b.Template().from_template(name).run_cmd("echo why; exit 3")
        e2b.Template.build(failing, name, memory_mb=128)
    with pytest.raises(e2b.BuildException, match="not served by Swarmbox"):
        e2b.Template.build(e2b.Template().from_template(name).set_start_cmd("a", "b"), name)
    again = e2b.Template().from_template(name).run_cmd("whoami >again")
    e2b.Template.build(again, name, cpu_count=1, memory_mb=128)
    with e2b.Sandbox.create(name) as box:
        assert box.files.read("again") == "guest\n"
    assert e2b.Sandbox.delete_snapshot(name) and not e2b.Template.exists(name)


def test_a_template_copies_just_what_its_sdk_has_selected(registry: str, tmp_path: Path) -> None:
    for path in "dev/a.py", "dev/b.py", "dev/p/c.py", "$id":
        (tmp_path / path).parent.mkdir(exist_ok=True)
        (tmp_path / path).touch()
    os.chown(tmp_path / "$id", 100_000, 100_000)
    (tmp_path / "link").symlink_to("$id")
    template = e2b.Template(file_context_path=tmp_path).from_image(f"{registry}/debian:test")
    template.copy("dev/*.py", "/o/flat").copy("dev/**/*.py", "/o/deep/").copy(".", "/o/all")
    template.copy(["$id", "link"], "/o/odd/").copy("dev/a.py", "~/home.py")
    built = e2b.Template.build(template, f"template-{uuid.uuid4()}", cpu_count=1, memory_mb=128)
    with e2b.Sandbox.create(built.template_id) as box:
        found = box.commands.run("ls ~/*.py; cd /o; find * ! -type d -o -empty; readlink odd/link")
    assert set(found.stdout.split()) == {
        *("/home/user/home.py", "flat/a.py", "flat/b.py", "odd/$id", "odd/link", "$id"),
        *(f"{top}/{name}.py" for top in ("deep", "all/dev") for name in ("a", "b", "p/c")),
        *("all/$id", "all/link"),
    }


def test_a_copys_source_may_have_brackets_in_its_name(registry: str, tmp_path: Path) -> None:
    for path in "app/[id]/page", "app/[id]/[x].ts", "app/i/other", "a[b", "(g)/{{n}}", "s*r", "sir":
        (tmp_path / path).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / path).touch()
    template = e2b.Template(file_context_path=tmp_path).from_image(f"{registry}/debian:test")
    template.copy("app/[[]id]", "/o/dir").copy(r"app/\[id\]/*.ts", "/o/flat").copy("a[b", "/o/open")
    template.copy("app/[[]id]/[[]x].ts", "/o/named").copy("app/[id]", "/o/class")
    template.copy("(g)/{{n}}", "/o/braces").copy("s[*]r", "/o/star")
    built = e2b.Template.build(template, f"template-{uuid.uuid4()}", cpu_count=1, memory_mb=128)
    with e2b.Sandbox.create(built.template_id) as box:
        found = box.commands.run("cd /o; find * ! -type d -o -empty")
    assert set(found.stdout.split()) == {
        *("dir/page", "dir/[x].ts", "flat/[x].ts", "open", "named"),
        *("class/i/other", "braces", "star"),
    }


def test_a_copys_mode_is_not_for_the_directories_above_it(registry: str, tmp_path: Path) -> None:
    (tmp_path / "key").touch()
    template = e2b.Template(file_context_path=tmp_path).from_image(f"{registry}/debian:test")
    template.copy("key", "/a/b/key", mode=0o600).copy("key", "c/", mode=0o600)
    built = e2b.Template.build(template, f"template-{uuid.uuid4()}", cpu_count=1, memory_mb=128)
    with e2b.Sandbox.create(built.template_id) as box:
        found = box.commands.run("stat -c %U:%a /a /a/b c /a/b/key c/key").stdout.split()
    assert found == ["user:755"] * 3 + ["user:600"] * 2


def test_a_copys_destination_may_have_a_variable(registry: str, tmp_path: Path) -> None:
    (tmp_path / "key").touch()
    template = e2b.Template(file_context_path=tmp_path).from_image(f"{registry}/debian:test")
    template.set_envs({"W": "/w w"}).copy("key", "$W/k/key", mode=0o644)
    built = e2b.Template.build(template, f"template-{uuid.uuid4()}", cpu_count=1, memory_mb=128)
    with e2b.Sandbox.create(built.template_id) as box:
        assert box.commands.run('stat -c %a "$W/k" "$W/k/key"; ls').stdout == "755\n644\n"


def test_files_with_only_busybox(registry: str) -> None:
    with e2b.Sandbox.create(f"{registry}/busybox:test") as box:
        box.files.write("/a/b", "hi")
        assert box.files.rename("/a/b", "/a/c/d").size == 2
        assert not box.files.exists("/a/b")
        assert [entry.path for entry in box.files.list("/a", depth=2)] == ["/a/c", "/a/c/d"]
        assert "/a" in [entry.path for entry in box.files.list("/")]


@pytest.mark.anyio
async def test_asyncio() -> None:
    async with await e2b.AsyncSandbox.create() as box:
        await box.files.write("note", "hi")
        assert (await box.commands.run("cat note")).stdout == "hi"


def test_pause_and_resume(box: e2b.Sandbox) -> None:
    def listed(state: e2b.SandboxState) -> list[str]:
        found = e2b.Sandbox.list(e2b.SandboxQuery(state=[state])).next_items()
        return [info.sandbox_id for info in found]

    server = box.commands.run("sleep 1000", background=True)
    server.disconnect()
    assert box.pause() and not box.pause()
    assert box.get_info().state == e2b.SandboxState.PAUSED and not box.is_running()
    assert box.sandbox_id in listed(e2b.SandboxState.PAUSED)
    assert box.sandbox_id not in listed(e2b.SandboxState.RUNNING)
    resumed = e2b.Sandbox.connect(box.sandbox_id)
    assert resumed.is_running() and resumed.commands.run(f"kill -0 {server.pid}").exit_code == 0


def test_metrics_are_those_of_the_present(box: e2b.Sandbox) -> None:
    spin = "held = b'x' * (100 << 20); open('/tmp/held', 'w')\nwhile True: pass"
    box.commands.run(f'python3 -c "{spin}"', background=True)
    box.commands.run("until [ -e /tmp/held ]; do sleep 0.02; done")
    [now] = box.get_metrics()
    assert (now.cpu_count, now.mem_total) == (1, 512 << 20)
    assert 100 << 20 < now.mem_used < 150 << 20 and 0 < now.cpu_used_pct <= 100
    assert box.get_metrics(end=now.timestamp - datetime.timedelta(minutes=1)) == []


def test_what_is_not_served_says_so(box: e2b.Sandbox) -> None:
    for call in (
        lambda: box.pause(keep_memory=False),
        lambda: box.create_snapshot("named"),
        lambda: box.files.watch_dir("."),
        lambda: e2b.Sandbox.create(lifecycle={"on_timeout": "pause"}),
    ):
        with pytest.raises(e2b.SandboxException, match="not served by Swarmbox"):
            call()


def test_with_tls_up_takes_the_clusters_token_and_gives_each_sandbox_its_own() -> None:
    with up("--workers=1", "--tls") as cluster:
        credentials = cluster.directory / "credentials/client"
        token, port = (credentials / "token").read_text().strip(), cluster.url.split(":")[-1]

        def call(path: str, *headers: str, method: str = "GET") -> str:
            curl = ["curl", "-s", "-w%{http_code}", "--noproxy", "*", "-X", method]
            curl += ["--cacert", str(credentials / "ca.pem"), *(f"-H{h}" for h in headers)]
            curl += ["--resolve", f"scheduler.swarmbox:{port}:127.0.0.1"]
            url = f"https://scheduler.swarmbox:{port}{path}"
            return subprocess.check_output([*curl, url], text=True)

        created = json.loads(call("/sandboxes", f"X-API-Key: {token}", method="POST")[:-3])
        access, box = f"X-Access-Token: {created['envdAccessToken']}", created["sandboxID"]
        assert token not in access
        assert call("/health", access, f"E2b-Sandbox-Id: {box}") == "204"
        assert call("/v1/runs", f"Authorization: Bearer {token}").endswith("200")
        for refused in (
            call("/health", access, "E2b-Sandbox-Id: another"),
            call("/v2/sandboxes", access, f"E2b-Sandbox-Id: {box}"),
            call("/v2/sandboxes", "X-API-Key: wrong"),
            call("/run_code", access, f"E2b-Sandbox-Id: {box}", method="POST"),
            call("/v1/runs"),
        ):
            assert refused.endswith("401")


@pytest.mark.parametrize("name", re.findall(r'^test\("([\w ]+)"', JAVASCRIPT.read_text(), re.M))
def test_javascript(name: str, request: pytest.FixtureRequest) -> None:
    env = {**os.environ, "NODE_PATH": str(REPOSITORY / ".tools/e2b-js/node_modules")}
    if "image" in name:
        env["IMAGE"] = request.getfixturevalue("registry") + "/debian:test"
    command = ["node", "--test-reporter=tap", f"--test-name-pattern=^{name}$", str(JAVASCRIPT)]
    done = subprocess.run(command, env=env, capture_output=True, text=True)
    assert done.returncode == 0 and "# pass 1\n" in done.stdout, done.stdout + done.stderr


@pytest.mark.anyio
@pytest.mark.parametrize("call", ["write", "command", "input"])
async def test_a_call_that_was_given_up_on_does_not_undo_a_later_one(
    cluster: Cluster, call: str
) -> None:
    async with proxy_to(cluster.urls[0]) as network, contextlib.AsyncExitStack() as stack:
        variables = await asyncio.to_thread(stack.enter_context, proxied("--url", network.url))
        url = variables["E2B_API_URL"]
        async with await e2b.AsyncSandbox.create(api_url=url, sandbox_url=url) as box:
            shell = await box.commands.run("sh", background=True, stdin=True)
            late, network.marker, network.repeats = "touch a # old draft\n", b"old draft", True
            calls: dict[str, Callable[[], Coroutine[None, None, object]]] = {
                "write": lambda: box.files.write("/work/a", late),
                "command": lambda: box.commands.run(late),
                "input": lambda: box.commands.send_stdin(shell.pid, late),
            }
            held = asyncio.create_task(calls[call]())
            await network.holding.wait()
            held.cancel()
            await asyncio.gather(held, return_exceptions=True)
            await box.commands.run("rm -f a")
            await network.release()
            assert not await box.files.exists("a")


@pytest.mark.parametrize("stop", [signal.SIGKILL, signal.SIGTERM])
def test_a_command_outlasts_its_scheduler_and_never_times_out_for_lack_of_one(
    stop: signal.Signals,
) -> None:
    with up("--workers=1", "--schedulers=2") as cluster:
        cluster.signal("scheduler", 1, signal.SIGSTOP)  # so the command goes through the first
        with sandbox_through(*cluster.urls) as box:
            script = "echo once >>runs; seq 3; until [ -e go ]; do sleep 0.05; done; cat runs"
            command = box.commands.run(script, background=True)
            cluster.signal("scheduler", 1, signal.SIGCONT)
            cluster.signal("scheduler", 0, stop)
            box.files.write("go", "")
            assert command.wait().stdout == "1\n2\n3\nonce\n"

            command = box.commands.run("sleep 600", background=True)
            cluster.signal("scheduler", 1, stop)
            with pytest.raises(e2b.SandboxException) as raised:
                command.wait()
            assert type(raised.value) is e2b.SandboxException


def test_silence_just_before_a_deadline_is_no_timeout() -> None:
    with up("--workers=1") as cluster, sandbox_through(*cluster.urls) as box:
        began = time.monotonic()
        command = box.commands.run("sleep 2.7", background=True, timeout=3)
        time.sleep(max(0, began + 2.4 - time.monotonic()))
        cluster.signal("worker", 0, signal.SIGSTOP)
        with pytest.raises(e2b.SandboxException) as raised:
            command.wait()
        assert type(raised.value) is e2b.SandboxException


def test_writes_through_a_link_keep_their_order(box: e2b.Sandbox) -> None:
    box.commands.run("mkdir /tmp/real; ln -s real /tmp/link")
    for _ in range(5):
        box.files.write_files(
            [
                {"path": "/tmp/real/file", "data": "a" * 3_000_000},
                {"path": "/tmp/link/file", "data": "b"},
            ]
        )
        assert len(box.files.read("/tmp/real/file")) == 1


def test_a_server_outlives_the_command_that_started_it(box: e2b.Sandbox) -> None:
    starter = box.commands.run("nohup sleep 601 >/dev/null & echo $! >pid; wait", background=True)
    box.commands.run("until [ -s pid ]; do sleep 0.05; done")
    starter.kill()
    eventually(lambda: not box.commands.list())
    box.commands.run("kill -0 $(cat pid)")


def test_a_full_cluster_says_so_once() -> None:
    with (
        up("--workers=1", "--slots=1") as cluster,
        proxied("--dir", str(cluster.directory), "--retry-for=3s") as variables,
    ):
        url = variables["E2B_API_URL"]
        e2b.Sandbox.create(api_url=url, sandbox_url=url)
        with pytest.raises(e2b.RateLimitException, match="room"):
            e2b.Sandbox.create(api_url=url, sandbox_url=url, request_timeout=30, retries=1000)


def test_the_code_interpreter_is_told_that_it_is_not_served(box: e2b.Sandbox) -> None:
    headers = {"E2b-Sandbox-Id": box.sandbox_id, "E2b-Sandbox-Port": "49999"}
    answer = httpx.post(f"{os.environ['E2B_SANDBOX_URL']}/execute", headers=headers)
    assert answer.status_code == 501 and "not served" in answer.text


def test_a_packed_cluster_holds_more_sandboxes_than_cores(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("SWARMBOX_PACK", "4")
    with up("--workers=1", "--cpu-millis=1200") as cluster, ThreadPoolExecutor(4) as pool:
        url = cluster.url
        boxes = [e2b.Sandbox.create(api_url=url, sandbox_url=url) for _ in range(4)]
        spans = pool.map(
            lambda b: b.commands.run("date +%s%N; sleep 0.1; date +%s%N").stdout, boxes
        )
        times = "".join(sorted(spans)).split()
    assert len(times) == 8
    assert times == sorted(times)


def test_a_delayed_command_that_exits_with_0_is_not_scored(box: e2b.Sandbox) -> None:
    runner = box.commands.run("mkfifo go; read -r _ <go; exit 0", background=True)
    box.commands.run("until [ -p go ]; do sleep 0.01; done")
    box.pause()
    time.sleep(0.15)
    e2b.Sandbox.connect(box.sandbox_id).commands.run("echo >go")
    with pytest.raises(e2b.SandboxException, match="says nothing about it"):
        runner.wait()
