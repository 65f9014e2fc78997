"""Tokens, certificates and Docker's logins, as people save them."""

import json
import os
from pathlib import Path

import pytest

from swarmbox._logins import auth_for
from swarmbox._saved import read_certificates, read_token

from .cluster import eventually

PEM = "-----BEGIN CERTIFICATE-----\r\nAAAA\r\n-----END CERTIFICATE-----\r\n"


@pytest.mark.parametrize("encoding", ["utf-8", "utf-16-le", "utf-16-be"])
def test_a_byte_order_mark_changes_nothing(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, encoding: str
) -> None:
    (tmp_path / "ca.pem").write_bytes(f"\ufeff{PEM}".encode(encoding))
    assert read_certificates(tmp_path / "ca.pem") == PEM.encode()
    as_a_shell_reads_it = "\ufeffsesame\r\n".encode(encoding).replace(b"\0", b"")
    monkeypatch.setenv("SWARMBOX_TOKEN", os.fsdecode(as_a_shell_reads_it))
    assert read_token() == "sesame"


@pytest.mark.parametrize(
    ("content", "why"), [(PEM.encode("utf-16-le"), "UTF-16"), (b"token", "no certificate")]
)
def test_a_file_that_is_no_pem_says_why(tmp_path: Path, content: bytes, why: str) -> None:
    (tmp_path / "ca.pem").write_bytes(content)
    with pytest.raises(ValueError, match=why):
        read_certificates(tmp_path / "ca.pem")


def test_a_token_that_was_misread_says_why() -> None:
    with pytest.raises(ValueError, match="byte order mark"):
        read_token("\ufeffsesame".encode().decode("cp1252"))


def login_for(image: str) -> tuple[str, str] | None:
    auth = auth_for(image)
    assert auth is None or auth.if_needed
    return (auth.username, auth.password) if auth else None


def test_each_registry_gets_only_its_own_login(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, caplog: pytest.LogCaptureFixture
) -> None:
    config = {
        "auths": {
            "https://index.docker.io/v1/": {"auth": "aHViOnNlc2FtZQ=="},
            "azure.example": {"identitytoken": "refresh"},
        },
        "credHelpers": {"broken.example": "missing"},
    }
    (tmp_path / "config.json").write_text(json.dumps(config), "utf-8-sig")
    monkeypatch.setenv("DOCKER_CONFIG", str(tmp_path))
    for image in "python:3.13", "acme/tasks", "docker.io/acme/tasks":
        assert login_for(image) == ("hub", "sesame")
    assert login_for("azure.example/tasks") == ("<token>", "refresh")
    for image in "other.example/a", "build:tag", "snapshot:sb-1", *["broken.example/a"] * 3:
        assert login_for(image) is None
    assert caplog.text.count("broken.example cannot be read") == 1


def test_a_helper_that_hangs_is_waited_for_once_and_costs_no_login(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    helper, answer = tmp_path / "docker-credential-slow", tmp_path / "answer"
    helper.write_text(f"#!/bin/sh\nexec cat {answer}\n")
    helper.chmod(0o755)
    (tmp_path / "config.json").write_text('{"credsStore": "slow"}')
    monkeypatch.setenv("DOCKER_CONFIG", str(tmp_path))
    monkeypatch.setenv("PATH", str(tmp_path), prepend=":")
    monkeypatch.setattr("swarmbox._logins._KEEP_S", 0)
    answer.write_text('{"Secret": "first"}')
    assert login_for("tasks") == ("", "first")
    answer.unlink()
    os.mkfifo(answer)
    for timeout_s in 0.1, 3600:
        monkeypatch.setattr("swarmbox._logins._HELPER_TIMEOUT_S", timeout_s)
        assert login_for("tasks") == ("", "first")
    monkeypatch.setattr("swarmbox._logins._KEEP_S", 60)
    answer.write_text('{"Secret": "second"}')  # the last helper is waiting for it
    eventually(lambda: login_for("tasks") == ("", "second"))
