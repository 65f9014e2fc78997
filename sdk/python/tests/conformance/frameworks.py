"""The real packages give known rewards, and none when their worker is killed. See trainers/."""

import json
import os
import subprocess
from pathlib import Path

import pytest

from ..cluster import REPOSITORY, up
from ..registry import extend_debian

PYTHON = REPOSITORY / ".tools/frameworks/bin/python"


def train(name: str, image: str, directory: Path, *flags: str) -> None:
    if not PYTHON.exists():
        pytest.xfail("it needs Python 3.12, which this machine lacks")
    with up("--workers=1", "--permit-network=127.0.0.1:1024-65535", *flags) as cluster:
        env = {"SWARMBOX_URL": ",".join(cluster.urls), "HOME": str(directory)}
        env["PYTHONPATH"] = str(Path(__file__).parent)
        pids = {node["url"].split("/")[2]: node["pid"] for node in cluster.nodes("scheduler")}
        env["SCHEDULER_PIDS"] = json.dumps(pids)
        command = [
            str(PYTHON),
            "-m",
            f"trainers.{name}",
            image,
            str(cluster.nodes("worker")[0]["pid"]),
        ]
        subprocess.run(command, cwd=directory, env=os.environ | env, check=True)


def test_verifiers(registry: str, tmp_path: Path) -> None:
    """It installs its relay with uv, so the image has all that that needs."""
    tools = PYTHON.parents[1]
    files = {f"index/certifi/{wheel.name}": wheel.read_bytes() for wheel in tools.glob("wheels/*")}
    links = "".join(f'<a href="/{path}">{Path(path).name}</a>' for path in files)
    files["index/certifi/index.html"] = links.encode()
    files["usr/local/bin/uv"] = (tools / "bin/uv").read_bytes()
    env = ["PATH=/usr/local/bin:/usr/bin:/bin", "UV_DEFAULT_INDEX=file:///index"]
    train("with_verifiers", extend_debian(registry, "uv", files, Env=env), tmp_path)


def test_nemo_gym(registry: str, tmp_path: Path) -> None:
    train("with_nemo_gym", f"{registry}/debian:test", tmp_path)


def test_nemo_gym_in_an_image_whose_entrypoint_ends(registry: str, tmp_path: Path) -> None:
    image = extend_debian(registry, "in-bash", {}, Entrypoint=["bash"])
    train("with_nemo_gym_entrypoint", image, tmp_path)


def with_swe_rex(registry: str) -> str:
    server = REPOSITORY / ".tools/swe-rex"
    files = {
        f"rex/{p.relative_to(server)}": p.read_bytes() for p in server.rglob("*") if p.is_file()
    }
    return extend_debian(registry, "swe-rex", files)


def test_swe_rex_through_the_port_proxy(registry: str, tmp_path: Path) -> None:
    train("with_swe_rex", with_swe_rex(registry), tmp_path)


def test_swe_rex_and_its_schedulers_faults(registry: str, tmp_path: Path) -> None:
    train("with_swe_rex_schedulers", with_swe_rex(registry), tmp_path, "--schedulers=2")
