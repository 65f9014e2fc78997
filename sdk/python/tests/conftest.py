import json
from collections import Counter, defaultdict
from collections.abc import Iterator
from pathlib import Path, PurePath

import pytest

import swarmbox

from .cluster import Cluster, proxied, up
from .registry import serve

_CONFORMANCE = {
    "test_inspect": "Inspect",
    "test_inspect_no_image": "Inspect with no image",
    "test_inspect_tasks": "Inspect's tasks",
    "test_e2b": "e2b",
    "frameworks": "verifiers, NeMo Gym and SWE-ReX",
    "test_harbor": "Harbor",
    "test_mini_swe_agent": "mini-swe-agent",
    "test_run_code": "run_code",
    "test_humaneval": "HumanEval",
}


@pytest.fixture(scope="session")
def cluster() -> Iterator[Cluster]:
    """For tests that break nothing and leave nothing running. The others start their own."""
    with up("--workers=3", "--slots=16", "--schedulers=2") as started:
        yield started


@pytest.fixture(scope="session")
def trainers_variables(cluster: Cluster) -> Iterator[dict[str, str]]:
    """Those of a `swarmbox proxy` in front of the shared cluster."""
    with proxied("--dir", str(cluster.directory)) as variables:
        yield variables


@pytest.fixture(scope="session")
def registry() -> Iterator[str]:
    """The HOST:PORT of a registry that has debian:test and busybox:test."""
    with serve() as host:
        yield host


@pytest.fixture
def private_image(registry: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> str:
    """Only one of Docker's credential helpers has its password."""
    helper = tmp_path / "docker-credential-test"
    helper.write_text("""#!/bin/sh\necho '{"Username": "tester", "Secret": "sesame"}'\n""")
    helper.chmod(0o755)
    (tmp_path / "config.json").write_text(json.dumps({"credHelpers": {registry: "test"}}))
    monkeypatch.setenv("DOCKER_CONFIG", str(tmp_path))
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    return f"{registry}/private:test"


@pytest.fixture
def client(cluster: Cluster) -> Iterator[swarmbox.Client]:
    with swarmbox.Client(cluster.urls) as opened:
        yield opened


@pytest.fixture
def anyio_backend() -> str:
    return "asyncio"


def pytest_unconfigure(config: pytest.Config) -> None:
    """Print the counts of each suite, last of all."""
    reporter = config.pluginmanager.get_plugin("terminalreporter")
    if reporter is None or hasattr(config, "workerinput"):
        return
    counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
    for status in "passed", "failed", "error", "xfailed":
        for report in reporter.stats.get(status, []):
            suite = _CONFORMANCE.get(PurePath(report.fspath).stem, "SDK")
            counts[suite][status] += 1
            if status == "xfailed":
                print(f"{suite} cannot pass {report.head_line}: {report.wasxfail}")
            for name, text in getattr(report, "user_properties", []):
                print(f"{suite} {name}: {text}")
    for suite, count in sorted(counts.items()):
        known = f", {count['xfailed']} unsupported" if count["xfailed"] else ""
        print(
            f"{suite}: {count['passed']} passed, {count['failed'] + count['error']} failed{known}"
        )
