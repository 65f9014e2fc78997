"""Starts a real cluster with `swarmbox up`, for the tests and the benchmark."""

import contextlib
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[3]
os.environ["SWARMBOX_COMPOSE_PARSER"] = str(REPOSITORY / "bin/swarmbox-compose")


class Cluster:
    def __init__(self, directory: Path, url: str) -> None:
        self.directory = directory
        self.url = url
        """What `up` prints. It serves E2B's API and /run_code too."""
        self.file = directory / "cluster.json"
        self._nodes = json.loads(self.file.read_text())["nodes"]
        self.urls: list[str] = [node["url"] for node in self.nodes("scheduler")]

    def nodes(self, role: str) -> list[dict[str, Any]]:
        return [node for node in self._nodes if node["role"] == role]

    def signal(self, role: str, index: int, number: signal.Signals) -> None:
        """A stop is in place when this returns."""
        pid = self.nodes(role)[index]["pid"]
        os.kill(pid, number)
        if number is signal.SIGSTOP:
            states = ["ps", "-Lo", "state=", str(pid)]
            eventually(lambda: set(subprocess.check_output(states).split()) == {b"T"})


@contextlib.contextmanager
def up(*flags: str, credentials: Path | None = None) -> Iterator[Cluster]:
    with tempfile.TemporaryDirectory(prefix="swarmbox-python-") as directory:
        if credentials:
            shutil.copytree(credentials, Path(directory, "credentials"))
        # Their sandboxes use little, so the machine's size must not decide how many may run.
        flags = ("--scratch-mib=1000000000", "--cpu-millis=1000000", *flags)
        command = [str(REPOSITORY / "bin/swarmbox"), "up", "--dir", directory, *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout
                ready = re.match(r"ready.* at (\S+),", process.stdout.readline())
                assert ready, "up failed"
                yield Cluster(Path(directory), ready[1])
            finally:
                process.terminate()
                process.communicate()


@contextlib.contextmanager
def proxied(*flags: str) -> Iterator[dict[str, str]]:
    """Run `swarmbox proxy`, and give the variables that it sets for a trainer."""
    trainer = "env | grep -E '^(E2B|SANDBOX_FUSION|SLIME)_' | xargs; cat"
    command = [str(REPOSITORY / "bin/swarmbox"), "proxy", *flags, "--", "sh", "-c", trainer]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as run:
        assert run.stdout
        yield dict(pair.split("=") for pair in run.stdout.readline().split())


def eventually(holds: Callable[[], bool], within_s: float = 60) -> None:
    give_up_at = time.monotonic() + within_s
    while not holds():
        assert time.monotonic() < give_up_at, "it never came true"
        time.sleep(0.05)
