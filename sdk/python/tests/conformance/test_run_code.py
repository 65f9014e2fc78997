"""POST /run_code, sent as verl sends it, and judged by the fields that verl reads."""

import base64
import json
import signal
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

from ..cluster import Cluster, eventually, proxied, up


@pytest.fixture
def url(trainers_variables: dict[str, str]) -> str:
    return trainers_variables["SANDBOX_FUSION_URL"]


def post(url: str, code: str, **fields: object) -> tuple[int, Any]:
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
    request = urllib.request.Request(url, json.dumps(body).encode())
    verl_waits_s = body["compile_timeout"] + body["run_timeout"] + 10
    try:
        with urllib.request.urlopen(request, timeout=verl_waits_s) as response:
            return response.status, json.load(response)
    except urllib.error.HTTPError as error:
        return error.code, json.load(error)


@pytest.mark.parametrize(
    ("language", "code"), [("python", "print(int(input()) * 2)"), ("bash", "read n; echo $((n*2))")]
)
def test_success(url: str, language: str, code: str) -> None:
    status, answer = post(url, code, language=language, stdin="21\n")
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
def test_failure(url: str, language: str, code: str, return_code: int, stderr: str) -> None:
    status, answer = post(url, code, language=language)
    run = answer["run_result"]
    assert (status, answer["status"], run["status"]) == (200, "Failed", "Finished")
    assert run["return_code"] == return_code
    assert stderr in run["stderr"]


def test_timeout_keeps_what_was_printed(url: str) -> None:
    status, answer = post(url, "echo so far; sleep 60", language="bash", run_timeout=2)
    run = answer["run_result"]
    assert (status, answer["status"], run["status"]) == (200, "Failed", "TimeLimitExceeded")
    assert (run["return_code"], run["stdout"]) == (None, "so far\n")


@pytest.mark.parametrize(("mib", "status"), [(700, "Success"), (2100, "Success")])
def test_no_limit_that_nobody_set_is_scored(url: str, mib: int, status: str) -> None:
    answer = post(url, f"b'a' * ({mib} << 20)", memory_limit_MB=-1, run_timeout=120)[1]
    assert answer["status"] == status


def test_memory_limit(url: str) -> None:
    code = "hog = b'x' * (100 << 20)"
    assert post(url, code, memory_limit_MB=-1)[1]["status"] == "Success"
    status, answer = post(url, code, memory_limit_MB=32)
    assert (status, answer["status"]) == (200, "Failed")
    assert answer["run_result"]["return_code"] != 0


def test_files(url: str) -> None:
    content = base64.b64encode(bytes(range(256))).decode()
    _, answer = post(
        url,
        "cp data/in out",
        language="bash",
        files={"data/in": content, "ignored": None},
        fetch_files=["out", "missing", "ignored"],
    )
    assert (answer["status"], answer["files"]) == ("Success", {"out": content})


def test_output_that_is_not_text(url: str) -> None:
    _, answer = post(url, r"printf 'é\377'", language="bash")
    assert answer["run_result"]["stdout"] == "é\ufffd"


def test_another_language_is_not_worth_a_retry(url: str) -> None:
    status, answer = post(url, "int main() {}", language="cpp")
    assert (status, answer["status"]) == (422, "SandboxError")


def test_up_serves_it_and_a_scheduler_says_where_it_is(cluster: Cluster) -> None:
    assert post(f"{cluster.url}/run_code", "pass")[1]["status"] == "Success"
    status, answer = post(f"{cluster.urls[0]}/run_code", "pass")
    assert status == 400 and "swarmbox proxy" in answer["message"]


def test_a_call_outlasts_a_dead_scheduler_a_dead_worker_and_verls_own_timeout() -> None:
    """The loss and the second run take longer than the 16 s for which verl waits in silence."""
    with (
        up("--workers=4", "--slots=2", "--schedulers=2") as cluster,
        proxied("--dir", str(cluster.directory)) as variables,
        ThreadPoolExecutor() as pool,
    ):

        def running() -> Any:
            with urllib.request.urlopen(f"{cluster.url}/v1/runs/run_code/sandboxes") as listed:
                return json.load(listed)["sandboxes"]

        url, code = variables["SANDBOX_FUSION_URL"], "sleep 4; echo done"
        waiting = pool.submit(post, url, code, language="bash", compile_timeout=0, run_timeout=6)
        eventually(running)
        victim = running()[0]["worker"]
        cluster.signal("worker", int(victim.removeprefix("worker-")), signal.SIGKILL)
        cluster.signal("scheduler", 0, signal.SIGKILL)
        status, answer = waiting.result()
        assert (status, answer["status"]) == (200, "Success")
        assert answer["run_result"]["stdout"] == "done\n" and answer["executor_pod_name"] != victim


def test_input_and_output_that_fit_no_create_or_result(url: str) -> None:
    large = "1\n" * (9 << 20)
    content = base64.b64encode(large.encode()).decode()
    _, answer = post(url, "import sys; print(len(sys.stdin.read()))", stdin=large)
    assert (answer["status"], answer["run_result"]["stdout"]) == ("Success", f"{len(large)}\n")
    _, answer = post(url, f"print('1\\n' * {9 << 20}, end='')")
    assert answer["status"] == "Success" and answer["run_result"]["stdout"] == large
    files, names = {"data/in": content}, ["out", "missing"]
    _, answer = post(url, "mv data/in out", language="bash", files=files, fetch_files=names)
    assert answer["status"] == "Success" and answer["files"] == {"out": content}
    many = {f"f{n}": "" for n in range(1100)}
    _, answer = post(url, "ls f* | wc -l", language="bash", files=many)
    assert answer["run_result"]["stdout"] == "1100\n"


@pytest.mark.parametrize(
    ("code", "run_status", "message"),
    [
        ("exit(3)", "Finished", ""),
        ("import time; time.sleep(60)", "TimeLimitExceeded", ""),
        ("b'x' * (200 << 20)", "Finished", "the program ran out of memory"),
    ],
)
def test_code_with_a_large_input_still_fails(
    url: str, code: str, run_status: str, message: str
) -> None:
    _, answer = post(url, code, stdin="1" * (17 << 20), run_timeout=3, memory_limit_MB=64)
    got = answer["status"], answer["run_result"]["status"], answer["message"]
    assert got == ("Failed", run_status, message)


@pytest.mark.parametrize("file_mib", [11, 90])
def test_files_take_none_of_the_codes_memory(url: str, file_mib: int) -> None:
    files = {"f": base64.b64encode(b"x" * (file_mib << 20)).decode()}
    size = "import os; print(os.path.getsize('f') >> 20)"
    _, answer = post(url, size, files=files, memory_limit_MB=20)
    assert (answer["status"], answer["run_result"]["stdout"]) == ("Success", f"{file_mib}\n")
    _, answer = post(url, "b'x' * (60 << 20)", files=files, memory_limit_MB=20)
    assert (answer["status"], answer["message"]) == ("Failed", "the program ran out of memory")


def test_input_past_the_limit_is_told_the_limit(url: str) -> None:
    status, answer = post(url, "pass", stdin="1" * (101 << 20))
    assert status == 422 and "100 MiB" in answer["message"]
