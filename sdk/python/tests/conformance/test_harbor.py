"""Harbor's own command line runs trials of a task, with this SDK as its environment.

With SWARMBOX_ISOLATION=gvisor they all run under gVisor, which refuses only those of Compose.
"""

import json
import os
import re
import shutil
import subprocess
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest

import swarmbox

from ..cluster import REPOSITORY, Cluster, eventually, up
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


def trials(
    cluster: Cluster,
    directory: Path,
    agent: str,
    image: str,
    settings: str = SMALL,
    test: str = "",
    more: dict[str, str] | None = None,
    flags: Sequence[str] = (),
) -> list[Any]:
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
        *flags,
    ]
    env = {"SWARMBOX_URL": ",".join(cluster.urls), "HOME": str(directory)}
    env |= {"HARBOR_TELEMETRY": "0", "LITELLM_LOCAL_MODEL_COST_MAP": "True"}
    subprocess.run(command, cwd=directory, env=os.environ | env, check=True)
    return [json.loads(result.read_text()) for result in directory.glob("jobs/*/*/result.json")]


def trial(cluster: Cluster, directory: Path, *arguments: Any, **options: Any) -> Any:
    """gVisor hands each system call to another thread, so a host whose CPUs are stolen starves it
    far sooner. Such a trial has no score to compare, and is run again."""
    for _ in range(10 if os.environ.get("SWARMBOX_ISOLATION") else 1):
        shutil.rmtree(directory / "jobs", ignore_errors=True)
        [result] = trials(cluster, directory, *arguments, **options)
        if not re.search("was starved|platform froze", json.dumps(result["exception_info"])):
            break
    return result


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


@pytest.mark.parametrize(("agent", "reward"), [("oracle", 1), ("nop", 0)])
def test_a_trial_scores_the_same_under_gvisor(
    cluster: Cluster,
    registry: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    agent: str,
    reward: int,
) -> None:
    monkeypatch.setenv("SWARMBOX_ISOLATION", "gvisor")
    image, test = f"{registry}/debian:test", "dmesg | grep -q gVisor"
    assert verdict(trial(cluster, tmp_path, agent, image, test=test)) == reward


@pytest.mark.parametrize("hog", ["solution/solve.sh", "tests/test.sh"])
def test_a_trial_that_runs_out_of_memory_under_gvisor_is_scored(
    cluster: Cluster, registry: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, hog: str
) -> None:
    monkeypatch.setenv("SWARMBOX_ISOLATION", "gvisor")
    files = {hog: "#!/bin/bash\ndd if=/dev/zero of=/dev/null bs=700M count=1\n"}
    result = trial(cluster, tmp_path, "oracle", f"{registry}/debian:test", more=files)
    assert verdict(result) == 0 and result["reward_valid"]


def test_it_is_scored_too_if_its_logs_are_filtered(
    cluster: Cluster, registry: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SWARMBOX_ISOLATION", "gvisor")
    image, hog = f"{registry}/debian:test", "dd if=/dev/zero of=/dev/null bs=700M count=1"
    flags = ["--verifier-include-logs=*.txt"]
    assert verdict(trial(cluster, tmp_path, "oracle", image, test=hog, flags=flags)) == 0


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


def test_a_spoiled_trial_keeps_its_logs_but_no_reward(
    cluster: Cluster, registry: str, tmp_path: Path
) -> None:
    test = "{ echo 1 >/logs/verifier/reward.txt; echo why; tail /dev/zero; }"
    flags = ["--environment-kwarg=spare_memory_mib=64"]
    image = f"{registry}/debian:test"
    assert not trial(cluster, tmp_path, "oracle", image, OFFLINE, test, flags=flags)["reward_valid"]
    [kept] = tmp_path.glob("jobs/*/*/spoiled/sb-*")
    assert "needed over 64 MiB" in (kept / "why.txt").read_text()
    assert (kept / "logs/verifier/test-stdout.txt").read_text().startswith("why\n")
    assert not list(tmp_path.glob("jobs/**/reward.txt"))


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


@pytest.mark.parametrize(
    ("test", "expected"),
    [
        ("true", "1"),
        ("false", "the command was starved"),
        ("""echo '{"reward": 0}' >/logs/verifier/reward.json""", "the command was starved"),
        ("dd if=/dev/zero of=/dev/null bs=700M count=1", "the task names no memory_mb"),
    ],
)
def test_a_starved_verifier_is_scored_only_if_it_passes(
    cluster: Cluster,
    registry: str,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
    test: str,
    expected: str,
) -> None:
    monkeypatch.setenv("PYTHONPATH", str(Path(__file__).parent))
    flags = ["--env=trainers.starved_harbor:SwarmboxEnvironment"]
    flags += ["--environment-kwarg=spare_memory_mib=128"]
    result = trial(cluster, tmp_path, "oracle", f"{registry}/debian:test", OFFLINE, test, {}, flags)
    assert str(verdict(result)).startswith(expected)


def test_a_task_that_asks_for_the_internet_is_refused_unless_that_is_permitted(
    cluster: Cluster, registry: str, tmp_path: Path
) -> None:
    result = trial(cluster, tmp_path, "oracle", f"{registry}/debian:test", settings="")
    assert "may not reach public" in str(verdict(result))


@pytest.mark.parametrize(
    ("flags", "expected"),
    [
        ("--memory=request", "1"),
        ("--memory=request --environment-kwarg=spare_memory_mib=9999999", "1"),
        ("--memory=request --environment-kwarg=spare_memory_mib=128", "the task names no memory"),
        ("--memory=limit", "0"),
    ],
)
def test_a_request_is_no_limit(
    cluster: Cluster, registry: str, tmp_path: Path, flags: str, expected: str
) -> None:
    image, test = f"{registry}/debian:test", "dd if=/dev/zero of=/dev/null bs=700M count=1"
    result = trial(cluster, tmp_path, "oracle", image, test=test, flags=flags.split())
    assert str(verdict(result)).startswith(expected)


@pytest.mark.parametrize(
    ("settings", "more", "why"),
    [
        (
            SMALL,
            {"environment/docker-compose.yaml": "services: {main: {privileged: true}}"},
            "privil",
        ),
        (SMALL + "gpus = 1\n", {}, "GPU"),
        ('network_mode = "allowlist"\nallowed_hosts = ["2001:db8::1"]\n', {}, "IPv6"),
    ],
)
def test_a_task_that_cannot_be_served_ends_only_its_trial(
    cluster: Cluster, registry: str, tmp_path: Path, settings: str, more: dict[str, str], why: str
) -> None:
    result = trial(cluster, tmp_path, "oracle", f"{registry}/debian:test", settings, more=more)
    assert why in str(verdict(result)) and not result["reward_valid"]


def with_server(registry: str, check: str, retries: int) -> dict[str, str]:
    """The server has the numbers, and writes to the verifier's logs."""
    return {
        "environment/server/Dockerfile": f"FROM {registry}/busybox:test\nRUN echo built >/built",
        "environment/docker-compose.yaml": f"""
services:
  main: {{depends_on: {{server: {{condition: service_healthy}}}}}}
  server:
    build: ./server
    command: sh -c 'echo serving; echo $WORD >/logs/verifier/word; httpd -f -h /www'
    volumes:
      - ${{CONTEXT_DIR}}/numbers.txt:/www/numbers:ro
      - ${{HOST_VERIFIER_LOGS_PATH}}:${{ENV_VERIFIER_LOGS_PATH}}
    healthcheck: {{test: {check}, interval: 100ms, retries: {retries}}}
""",
        "solution/solve.sh": """#!/bin/bash
exec 3<>/dev/tcp/server/80; printf 'GET /numbers HTTP/1.0\\r\\n\\r\\n' >&3
tail -n 3 <&3 | awk '{ n += $1 } END { print n }' >sum.txt
pkill sleep; true
""",
    }


def test_a_compose_task(cluster: Cluster, registry: str, tmp_path: Path) -> None:
    files = with_server(registry, "wget -qO- localhost/numbers", 10_000)
    image, test = f"{registry}/debian:test", "grep hello /logs/verifier/word"
    assert verdict(trial(cluster, tmp_path, "oracle", image, test=test, more=files)) == 1


def test_a_services_files_are_collected_once_main_has_stopped(
    cluster: Cluster, registry: str, tmp_path: Path
) -> None:
    image = f"{registry}/debian:test"
    files = with_server(registry, "wget -qO- localhost/numbers", 10_000)
    files |= with_separate_grader(image)
    artifacts = '"/app/sum.txt", { source = "/built", service = "server" }'
    files["task.toml"] = files["task.toml"].replace('"/app/sum.txt"', artifacts)
    result = trial(cluster, tmp_path, "oracle", image, test="grep built /built", more=files)
    assert verdict(result) == 1


def test_an_agent_that_kills_the_main_services_program_is_scored(
    cluster: Cluster, registry: str, tmp_path: Path
) -> None:
    files = {
        "environment/docker-compose.yaml": "services: {main: {command: sleep 9999}}",
        "solution/solve.sh": "#!/bin/bash\npkill -9 sleep; exec sleep 600",
    }
    result = trial(cluster, tmp_path, "oracle", f"{registry}/debian:test", more=files)
    assert verdict(result) == 0 and result["reward_valid"]


def test_a_service_that_is_never_healthy_is_no_reward(
    cluster: Cluster, registry: str, tmp_path: Path
) -> None:
    files = with_server(registry, "until wget -qO- localhost/numbers; do true; done; false", 2)
    result = trial(cluster, tmp_path, "oracle", f"{registry}/debian:test", more=files)
    assert "server never turned healthy" in str(verdict(result)) and not result["reward_valid"]
    assert str(verdict(result)).endswith("serving")


def test_a_build_that_fails_is_not_counted(cluster: Cluster, registry: str, tmp_path: Path) -> None:
    result = trial(cluster, tmp_path, "oracle", f"FROM {registry}/debian:test\nRUN false")
    assert result["exception_info"]["exception_type"] == "SandboxBuildFailedError"
    assert not result["reward_valid"]


def test_a_private_image(cluster: Cluster, private_image: str, tmp_path: Path) -> None:
    assert verdict(trial(cluster, tmp_path, "oracle", private_image)) == 1


def test_an_agents_servers_outlive_its_timeout(
    cluster: Cluster, registry: str, tmp_path: Path
) -> None:
    image = f"{registry}/debian:test"
    agent = "setsid sleep 601 & echo $! >/pids; nohup sleep 602 & echo $! >>/pids; sleep 600"
    files = {
        "solution/solve.sh": TASK["solution/solve.sh"] + agent,
        "task.toml": f"""[agent]\ntimeout_sec = 10
[environment]\ndocker_image = "{image}"\nworkdir = "/app"\n{SMALL}""",
    }
    test = "[ $(for pid in $(cat /pids); do cat /proc/$pid/cmdline; done | grep -zc sleep) = 2 ]"
    result = trial(cluster, tmp_path, "oracle", image, test=test, more=files)
    assert result["exception_info"]["exception_type"] == "AgentTimeoutError"
    assert result["verifier_result"]["rewards"] == {"reward": 1}


def test_trials_that_name_only_limits_are_packed(registry: str, tmp_path: Path) -> None:
    """Four trials live on one core, and their verifiers have it in turn."""
    image, flags = f"{registry}/debian:test", ["--cpus=limit", "-k4", "-n4"]
    test = "date +%s%N >/logs/verifier/span; sleep 0.3; date +%s%N >>/logs/verifier/span"
    with up("--workers=1", "--cpu-millis=1100") as cluster:
        results = trials(
            cluster, tmp_path, "oracle", image, SMALL + "cpus = 1\n", test, flags=flags
        )
    assert list(map(verdict, results)) == [1] * 4
    spans = sorted(span.read_text() for span in tmp_path.glob("jobs/*/*/verifier/span"))
    times = "".join(spans).split()
    assert len(times) == 8
    assert times == sorted(times)
