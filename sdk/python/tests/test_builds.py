"""Builds from Dockerfiles."""

import io
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

import swarmbox

from .cluster import REPOSITORY, Cluster, up


def output(client: swarmbox.Client, image: str, script: str) -> bytes:
    job = swarmbox.Job(["sh", "-c", script], image=image, disk_mib=64)
    return client.start(job).result().stdout


def test_only_what_is_copied_is_read(
    client: swarmbox.Client, registry: str, tmp_path: Path
) -> None:
    (tmp_path / "a/b").mkdir(parents=True)
    (tmp_path / "a/b/large").write_bytes(os.urandom(5 << 20))
    (tmp_path / "a/b/large").chmod(0o750)
    (tmp_path / "a/link").symlink_to("/etc/passwd")
    (tmp_path / os.fsdecode(b"a/\xff")).touch()
    with (tmp_path / "a/ignored").open("wb") as endless:
        endless.truncate(1 << 40)
    (tmp_path / "Other.dockerignore").write_text("a/ignored")
    (tmp_path / "Other").write_text(
        f"FROM {registry}/busybox:test\nCOPY a /a\nARG WORD\nRUN echo said $WORD"
    )
    log = io.StringIO()
    image = client.build(
        tmp_path, dockerfile="Other", build_args={"WORD": "é"}, memory_mib=64, progress=log
    )
    assert {"[line 4] RUN echo said $WORD", "said é"} <= set(log.getvalue().splitlines())
    assert image in client.images()
    script = "cd /a; echo *; stat -c '%s %a' b/large; readlink link"
    assert output(client, image, script) == b"b link \xff\n5242880 750\n/etc/passwd\n"


def test_a_failed_step_is_not_the_platforms_failure(
    client: swarmbox.Client, registry: str, tmp_path: Path
) -> None:
    (tmp_path / "dockerfile").write_text(f"FROM {registry}/busybox:test\n\nRUN echo why; exit 7")
    with pytest.raises(swarmbox.BuildFailed) as raised:
        client.build(tmp_path, memory_mib=64)
    assert (raised.value.line, raised.value.exit_code, raised.value.output) == (3, 7, b"why\n")
    with pytest.raises(swarmbox.Forbidden):
        client.build(tmp_path, allow_network=["public"])


def test_a_build_leaves_a_scheduler_that_hangs(registry: str, tmp_path: Path) -> None:
    (tmp_path / "Dockerfile").write_text(
        f"FROM {registry}/busybox:test\nRUN seq 1 1; sleep 2; seq 2 2; echo ran >>/log"
    )
    with up("--workers=1", "--schedulers=3") as cluster, swarmbox.Client(cluster.urls) as client:

        class Log(io.StringIO):
            def write(self, text: str) -> int:
                for index in range(2 * text.startswith("1\n")):
                    cluster.signal("scheduler", index, signal.SIGSTOP)
                return super().write(text)

        log = Log()
        try:
            image = client.build(tmp_path, memory_mib=64, progress=log)
        finally:
            for index in range(2):
                cluster.signal("scheduler", index, signal.SIGCONT)
        assert list(filter(str.isdigit, log.getvalue().splitlines())) == ["1", "2"]
        assert output(client, image, "cat /log") == b"ran\n"


def test_the_example(cluster: Cluster, registry: str) -> None:
    example = REPOSITORY / "examples/dockerfile_to_rewards.py"
    command = [sys.executable, str(example), f"--base={registry}/debian:test"]
    env = os.environ | {"SWARMBOX_URL": ",".join(cluster.urls)}
    assert subprocess.check_output(command, env=env).endswith(b"\nrewards: 1 0 0 1 0 0 0 0\n")
