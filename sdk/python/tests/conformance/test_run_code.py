"""POST /run_code, sent as verl sends it, and judged by the fields that verl reads."""

import base64
import json
import signal
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

import swarmbox

from ..cluster import Cluster, eventually, up


def post(cluster: Cluster, code: str, **fields: object) -> tuple[int, Any]:
    body: dict[str, Any] = {
        "code": code,
        "language": "python",
        "stdin": None,
        "compile_timeout": 10,
        "run_timeout": 10,
        "memory_limit_MB": 1024,
        "files": {},
        "fetch_files": [],
        **fields,
    }
    request = urllib.request.Request(f"{cluster.urls[0]}/run_code", json.dumps(body).encode())
    verl_waits_s = body["compile_timeout"] + body["run_timeout"] + 10
    try:
        with urllib.request.urlopen(request, timeout=verl_waits_s) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


@pytest.mark.parametrize(
    ("language", "code"), [("python", "print(int(input()) * 2)"), ("bash", "read n; echo $((n*2))")]
)
def test_success(cluster: Cluster, language: str, code: str) -> None:
    status, answer = post(cluster, code, language=language, stdin="21\n")
    assert (status, answer["status"], answer["compile_result"]) == (200, "Success", None)
    assert answer["run_result"].pop("execution_time") > 0
    expected = {"status": "Finished", "return_code": 0, "stdout": "42\n", "stderr": ""}
    assert answer["run_result"] == expected


@pytest.mark.parametrize(
    ("language", "code", "return_code", "stderr"),
    [
        ("python", "assert 1 == 2", 1, "AssertionError"),
        ("python", "def (", 1, "SyntaxError"),
        ("bash", "echo oops >&2; exit 3", 3, "oops"),
    ],
)
def test_failure(cluster: Cluster, language: str, code: str, return_code: int, stderr: str) -> None:
    status, answer = post(cluster, code, language=language)
    run = answer["run_result"]
    assert (status, answer["status"], run["status"]) == (200, "Failed", "Finished")
    assert run["return_code"] == return_code
    assert stderr in run["stderr"]


def test_timeout_keeps_what_was_printed(cluster: Cluster) -> None:
    status, answer = post(cluster, "echo so far; sleep 60", language="bash", run_timeout=2)
    run = answer["run_result"]
    assert (status, answer["status"], run["status"]) == (200, "Failed", "TimeLimitExceeded")
    assert (run["return_code"], run["stdout"]) == (None, "so far\n")


def test_memory_limit(cluster: Cluster) -> None:
    code = "hog = b'x' * (100 << 20)"
    assert post(cluster, code, memory_limit_MB=-1)[1]["status"] == "Success"
    status, answer = post(cluster, code, memory_limit_MB=32)
    assert (status, answer["status"]) == (200, "Failed")
    assert answer["run_result"]["return_code"] != 0


def test_files(cluster: Cluster) -> None:
    content = base64.b64encode(bytes(range(256))).decode()
    _, answer = post(
        cluster,
        "cp data/in out",
        language="bash",
        files={"data/in": content, "ignored": None},
        fetch_files=["out", "missing", "ignored"],
    )
    assert (answer["status"], answer["files"]) == ("Success", {"out": content})


def test_output_that_is_not_text(cluster: Cluster) -> None:
    _, answer = post(cluster, r"printf 'é\377'", language="bash")
    assert answer["run_result"]["stdout"] == "é\ufffd"


def test_another_language_is_not_worth_a_retry(cluster: Cluster) -> None:
    status, answer = post(cluster, "int main() {}", language="cpp")
    assert (status, answer["status"]) == (422, "SandboxError")


def test_a_refusal_and_a_loss_are_504() -> None:
    with up("--workers=1", "--slots=2") as cluster, swarmbox.Client(cluster.urls) as client:
        with client.start() as occupant:
            assert post(cluster, "pass")[0] == 504
        occupant.result()

        def running() -> bool:
            with urllib.request.urlopen(f"{cluster.urls[0]}/v1/runs/run_code/sandboxes") as listed:
                return bool(json.load(listed)["sandboxes"])

        with ThreadPoolExecutor() as pool:
            waiting = pool.submit(
                post, cluster, "sleep 60", language="bash", memory_limit_MB=64, run_timeout=60
            )
            eventually(running)
            cluster.signal("worker", 0, signal.SIGKILL)
            status, answer = waiting.result()
        assert (status, answer["status"]) == (504, "SandboxError")
        assert "lost" in answer["message"]
