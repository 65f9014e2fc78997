"""One setting gives sandboxes a kernel of their own."""

import json
import urllib.request

import pytest

import swarmbox
from swarmbox import Job

from .cluster import Cluster, proxied


def test_a_job_names_its_isolation_or_has_the_environments(
    client: swarmbox.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    def has_gvisor(job: Job) -> bool:
        with client.start(job) as box:
            return b"gVisor" in box.exec(["dmesg"]).stdout

    plain = Job([], idle=True)
    assert has_gvisor(Job([], idle=True, isolation="gvisor")) and not has_gvisor(plain)
    monkeypatch.setenv("SWARMBOX_ISOLATION", "gvisor")
    assert has_gvisor(plain)


def test_a_proxy_gives_it_to_every_program(cluster: Cluster) -> None:
    program = {"code": "import os; os.system('dmesg')", "language": "python"}
    with proxied("--dir", str(cluster.directory), "--isolation", "gvisor") as variables:
        request = urllib.request.Request(
            variables["SANDBOX_FUSION_URL"],
            json.dumps(program).encode(),
            {"Content-Type": "application/json"},
        )
        with urllib.request.urlopen(request) as answer:
            assert "gVisor" in json.load(answer)["run_result"]["stdout"]
