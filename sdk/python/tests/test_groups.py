import urllib.request
from pathlib import Path

import pytest

import swarmbox
from swarmbox import Group, Job, Reason, Result


def small(command: list[str], group: Group, idle: bool = False, key: str | None = None) -> Job:
    return Job(command, group=group, idle=idle, key=key, memory_mib=64, disk_mib=64)


def test_a_compose_file(client: swarmbox.Client, registry: str, tmp_path: Path) -> None:
    (tmp_path / "Dockerfile").write_text(f"FROM {registry}/busybox:test\nARG A\nRUN echo $A >/a")
    (tmp_path / "compose.yaml").write_text(f"""
services:
  agent: {{image: "{registry}/busybox:test", command: sh, stdin_open: true, depends_on: [web]}}
  web:
    build: {{context: ., args: [A=$WORD]}}
    command: sh -c 'echo serving; httpd -f'
    healthcheck: {{test: wget -qO- localhost/a, interval: 10ms, retries: 100000}}
""")
    group = client.compose(tmp_path / "compose.yaml", env={"WORD": "built"})
    assert group.services == ["agent", "web"]
    with client.start(small([], group, idle=True)) as sandbox:
        web = sandbox.service("web")
        web.write_file("/b", "written")
        assert sandbox.exec(["wget", "-qO-", "web/a", "web/b"]).stdout == b"built\nwritten"
        assert web.exec(["hostname"]).stdout + web.read_file("/a") == b"web\nbuilt\n"
        assert urllib.request.urlopen(web.url(80) + "b").read() == b"written"
        assert web.stats().memory_mib == 64
        following = web.logs(follow=True)
        assert next(following).stdout == b"serving\n"
        assert sandbox.stop_service("web").stdout == b"serving\n"
        assert not list(following) and next(web.logs()).stdout == b"serving\n"
        with pytest.raises(swarmbox.BadRequest, match="web is not running"):
            web.exec(["true"])

    with client.run() as run:
        run.submit([small(["sh", "-c", "until wget -qO- web/a; do sleep 0.01; done"], group)])
        [result] = run.results()
    assert isinstance(result, Result) and result.stdout == b"built\n"
    assert result.services["web"].reason is Reason.KILLED
    assert next(client.attach(result.id).service("web").logs()).stdout == b"serving\n"


def test_each_service_gets_its_login(
    client: swarmbox.Client, registry: str, private_image: str
) -> None:
    main = {"name": "main", "image": f"{registry}/busybox:test", "idle": True}
    group = Group({"services": [main, {"name": "db", "image": private_image, "idle": True}]})
    job = small([], group, idle=True, key="logins")
    with client.start(job) as sandbox:
        assert sandbox.service("db").exec(["true"]).ok
        assert client.start(job).id == sandbox.id


def test_failures_are_named(client: swarmbox.Client, registry: str, tmp_path: Path) -> None:
    (tmp_path / "compose.yaml").write_text("services: {a: {image: x$UNSET_, devices: [/dev/kvm]}}")
    with pytest.raises(
        ValueError, match=r"^these Compose keys are not served: services.a.devices$"
    ):
        client.compose(tmp_path / "compose.yaml")
    sick = {
        "name": "db",
        "image": f"{registry}/busybox:test",
        "command": ["sh", "-c", "echo no password; exit 1"],
        "health_check": {"command": ["false"]},
    }
    with pytest.raises(swarmbox.ServiceFailed, match=r"(?s)before it was healthy.*no password"):
        client.start(small([], Group({"services": [sick]}), idle=True))
