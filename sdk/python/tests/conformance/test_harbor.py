"""Harbor's own command line runs trials of a task, with this SDK as its environment."""

import json
import os
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

import swarmbox

from ..cluster import REPOSITORY, Cluster, eventually
from ..registry import extend_debian
from ..test_run import counts

HARBOR = REPOSITORY / ".tools/harbor/bin/harbor"
TASK = {
    "instruction.md": "Write the sum of the numbers in numbers.txt to sum.txt.",
    "environment/numbers.txt": "1\n2\n39\n",
    "solution/solve.sh": "#!/bin/bash\nawk '{ n += $1 } END { print n }' numbers.txt >sum.txt\n",
    "tests/test.sh": """#!/bin/bash
echo "$WORD from $(whoami) in $PWD"
if [ "$(cat sum.txt)" = 42 ]; then echo 1; else echo 0; fi >/logs/verifier/reward.txt
""",
}


OFFLINE = 'network_mode = "no-network"\n'
SMALL = OFFLINE + "memory_mb = 256\n"


def trial(
    cluster: Cluster,
    directory: Path,
    agent: str,
    image: str,
    settings: str = SMALL,
    test: str = "",
    more: dict[str, str] | None = None,
) -> Any:
    """`image` may be a Dockerfile. `test` runs before the task's own, which gives 0 if it fails."""
    if not HARBOR.exists():
        pytest.xfail("Harbor needs Python 3.12, which this machine lacks")
    is_built = image.startswith("FROM ")
    image_line = "" if is_built else f'docker_image = "{image}"\nworkdir = "/app"'
    config = f"""[environment]\n{image_line}
{settings}env = {{ WORD = "hello" }}\n"""
    files = TASK | {"task.toml": config} | ({"environment/Dockerfile": image} if is_built else {})
    files |= more or {}
    if test:
        files["tests/test.sh"] = TASK["tests/test.sh"].replace("\n", f"\n{test} || rm sum.txt\n", 1)
    for name, content in files.items():
        (directory / "task" / name).parent.mkdir(parents=True, exist_ok=True)
        (directory / "task" / name).write_text(content)
    command = [str(HARBOR), "run", "--path=task", f"--agent={agent}", "--jobs-dir=jobs", "--quiet"]
    command += [
        f"--job-name={directory.name}",
        "--env=swarmbox.harbor_provider:SwarmboxEnvironment",
    ]
    env = {"SWARMBOX_URL": ",".join(cluster.urls), "HOME": str(directory)}
    env |= {"HARBOR_TELEMETRY": "0", "LITELLM_LOCAL_MODEL_COST_MAP": "True"}
    subprocess.run(command, cwd=directory, env=os.environ | env, check=True)
    [result] = directory.glob("jobs/*/*/result.json")
    return json.loads(result.read_text())


@pytest.mark.parametrize(("agent", "reward"), [("oracle", 1), ("nop", 0)])
def test_a_trial(cluster: Cluster, registry: str, tmp_path: Path, agent: str, reward: int) -> None:
    result = trial(cluster, tmp_path, agent, f"{registry}/debian:test")
    assert (result["exception_info"], result["verifier_result"]["rewards"]) == (
        None,
        {"reward": reward},
    )
    [log] = tmp_path.glob("jobs/*/*/verifier/test-stdout.txt")
    assert log.read_text().startswith("hello from root in /app\n")
    eventually(lambda: counts(cluster, f"harbor-{tmp_path.name}")["exited"] == 1)


def verdict(result: Any) -> object:
    """The error that ended a trial, or else its reward."""
    error = result["exception_info"]
    return error["exception_message"] if error else result["verifier_result"]["rewards"]["reward"]


def test_a_tasks_dockerfile_is_built(cluster: Cluster, registry: str, tmp_path: Path) -> None:
    dockerfile = f"FROM {registry}/debian:test\nWORKDIR /w\nCOPY *.txt n\nRUN mv n numbers.txt"
    assert verdict(trial(cluster, tmp_path, "oracle", dockerfile)) == 1


def test_an_agent_that_removes_tar_is_graded(
    cluster: Cluster, registry: str, tmp_path: Path
) -> None:
    files = {"solution/solve.sh": "#!/bin/bash\nrm /usr/bin/tar\n"}
    assert verdict(trial(cluster, tmp_path, "oracle", f"{registry}/debian:test", more=files)) == 0


def with_separate_grader(image: str) -> dict[str, str]:
    return {
        "task.toml": f"""artifacts = ["/app/sum.txt"]
[environment]\ndocker_image = "{image}"\nworkdir = "/app"\n{SMALL}
[verifier.environment]\n{SMALL}""",
        "tests/Dockerfile": f"FROM {image}\nWORKDIR /app\nCOPY test.sh /tests/",
    }


@pytest.mark.parametrize(("agent", "reward"), [("oracle", 1), ("nop", 0)])
def test_a_separate_grader_gets_only_the_artifacts(
    cluster: Cluster, registry: str, tmp_path: Path, agent: str, reward: int
) -> None:
    image = f"{registry}/debian:test"
    files = with_separate_grader(image)
    result = trial(cluster, tmp_path, agent, image, test="! ls numbers.txt", more=files)
    assert verdict(result) == reward


def test_a_separate_grader_scores_no_agent_whose_sandbox_was_killed(
    cluster: Cluster, client: swarmbox.Client, registry: str, tmp_path: Path
) -> None:
    image, run = f"{registry}/debian:test", f"harbor-{tmp_path.name}"
    files = with_separate_grader(image) | {"solution/solve.sh": "#!/bin/bash\n>/began; sleep 600\n"}
    with ThreadPoolExecutor() as pool:
        result = pool.submit(trial, cluster, tmp_path, "oracle", image, more=files)
        eventually(lambda: bool(client.list(run=run)), within_s=180)
        with client.attach(client.list(run=run)[0].id) as box:
            box.exec(["sh", "-c", "until [ -e /began ]; do sleep 0.1; done"])
    assert not result.result()["reward_valid"]
    assert result.result()["exception_info"]["policy"]["should_retry"]


def test_the_entrypoint_has_run_and_a_log_grows(
    cluster: Cluster, registry: str, tmp_path: Path
) -> None:
    script = b'set -x; sleep 1; touch /ready; (sleep 1; yes) & exec "$@"'
    image = extend_debian(registry, "entry", {"start": script}, Entrypoint=["sh", "/start"])
    log = "/logs/verifier/log"
    grow = f"head -c 20M /dev/zero >{log}; (while echo; do sleep 0.002; done >>{log} 2>&1 &)"
    assert verdict(trial(cluster, tmp_path, "oracle", image, test=f"{grow}; ls /ready")) == 1


def test_an_entrypoint_that_ends_is_an_error(
    cluster: Cluster, registry: str, tmp_path: Path
) -> None:
    image = extend_debian(registry, "ends", {}, Entrypoint=["sh", "-c", "echo no key; exit 3"])
    assert "ended with code 3: no key" in str(verdict(trial(cluster, tmp_path, "oracle", image)))


@pytest.mark.parametrize(
    ("settings", "mib", "expected"),
    [(OFFLINE, 700, "1"), (OFFLINE, 2100, "the task names no memory_mb"), (SMALL, 700, "0")],
)
def test_only_the_tasks_own_memory_limit_is_scored(
    cluster: Cluster, registry: str, tmp_path: Path, settings: str, mib: int, expected: str
) -> None:
    test = f"dd if=/dev/zero of=/dev/null bs={mib}M count=1"
    result = trial(cluster, tmp_path, "oracle", f"{registry}/debian:test", settings, test)
    assert str(verdict(result)).startswith(expected)


def test_a_task_that_asks_for_the_internet_is_refused_unless_that_is_permitted(
    cluster: Cluster, registry: str, tmp_path: Path
) -> None:
    result = trial(cluster, tmp_path, "oracle", f"{registry}/debian:test", settings="")
    assert "may not reach public" in str(verdict(result))
