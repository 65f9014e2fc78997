"""examples/mini_swe_agent.py, in an image that has a real repository."""

import os
import subprocess
import sys
import tarfile
from pathlib import Path

import pytest

from swarmbox import SandboxLost

from ..cluster import REPOSITORY, Cluster, up
from ..registry import extend_debian


def test_the_model_is_shown_only_a_memory_limit_that_was_named(
    cluster: Cluster, registry: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
    monkeypatch.setenv("MSWEA_GLOBAL_CONFIG_DIR", str(tmp_path))  # which the import makes
    from swarmbox.mini_swe_agent import SwarmboxEnvironment

    def code_of_taking(mib: int, limit_mib: int = 0) -> object:
        box = SwarmboxEnvironment(image=f"{registry}/debian:test", memory_mib=limit_mib)
        try:
            done = box.execute({"command": f"dd if=/dev/zero of=/dev/null bs={mib}M count=1"})
            return done["returncode"]
        finally:
            box.cleanup()

    assert (code_of_taking(700), code_of_taking(700, limit_mib=256)) == (0, 137)
    with pytest.raises(SandboxLost, match="names no memory_mib"):
        code_of_taking(2100)


def test_dockers_settings_are_served_or_refused(
    cluster: Cluster, registry: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("SWARMBOX_URL", ",".join(cluster.urls))
    monkeypatch.setenv("MSWEA_GLOBAL_CONFIG_DIR", str(tmp_path))
    monkeypatch.setenv("DATA", "small")
    from swarmbox.mini_swe_agent import SwarmboxEnvironment

    image = f"{registry}/debian:test"
    box = SwarmboxEnvironment(image=image, cwd="/new", forward_env=["DATA"], run_args=["--rm"])
    try:
        assert box.execute({"command": "echo $DATA $PWD"})["output"] == "small /new\n"
    finally:
        box.cleanup()
    for setting in {"run_args": ["--gpus=all"]}, {"volumes": ["/a"]}:
        with pytest.raises(ValueError, match=next(iter(setting))):
            SwarmboxEnvironment(image=image, **setting)


def test_it_fixes_the_bug_though_schedulers_are_killed(registry: str, tmp_path: Path) -> None:
    download = ["download", "-q", "--no-deps", "--no-binary=cachetools", "cachetools==4.2.0"]
    subprocess.check_call([sys.executable, "-m", "pip", *download, "-d", tmp_path])
    with tarfile.open(tmp_path / "cachetools-4.2.0.tar.gz") as source:
        files = {
            member.name.replace("cachetools-4.2.0", "testbed", 1): file.read()
            for member in source
            if (file := source.extractfile(member))
        }
    image = extend_debian(registry, "cachetools", files)

    with up("--workers=1", "--schedulers=3") as cluster:
        example = [sys.executable, str(REPOSITORY / "examples/mini_swe_agent.py"), image]
        env = {"SWARMBOX_DIR": str(cluster.directory), "MSWEA_GLOBAL_CONFIG_DIR": str(tmp_path)}
        said = subprocess.check_output(
            [*example, "--kill-schedulers"], env=os.environ | env, text=True
        )
    assert "before: FAILED" in said and said.endswith("Submitted, and after: OK\n")
    assert said.count("killed scheduler") == 2
    assert (said.count("editing\n"), said.count("if key in self:")) == (1, 3), "it ran twice"
