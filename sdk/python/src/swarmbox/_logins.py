"""Finds the credentials that `docker login` has saved, in Docker's config.json or its helpers."""

import json
import logging
import os
import subprocess
import threading
import time
from pathlib import Path
from typing import Any

from ._proto import api_pb2 as pb
from ._saved import read_text

_KEEP_S = 60  # which spares each job a helper's process. Helpers' tokens last for longer.
_HELPER_TIMEOUT_S = 10  # it may wait for a locked keyring, or for a network that is down
_HELPER_HAS_NONE = b"credentials not found in native keychain"
_DOCKER_HUB = "index.docker.io"
_IDENTITY_TOKEN_USER = "<token>"


class _Login:
    """If it cannot be read, the last that could is used, and nobody waits for the next try.

    So a helper that hangs delays public images only once.
    """

    def __init__(self, registry: str, directory: str) -> None:
        self._registry, self._directory = registry, directory
        self._lock = threading.Lock()
        self._auth: pb.RegistryAuth | None = None
        self._kept_until, self._has_failed = 0.0, False

    def get(self) -> pb.RegistryAuth | None:
        with self._lock:
            if time.monotonic() < self._kept_until:
                pass
            elif self._has_failed:
                self._kept_until = time.monotonic() + _HELPER_TIMEOUT_S + _KEEP_S
                threading.Thread(target=self._renew, daemon=True).start()
            else:
                self._renew()
            return self._auth

    def _renew(self) -> None:
        try:
            self._auth = _read(self._registry, Path(os.path.expanduser(self._directory)))
            self._has_failed = False
        except Exception as error:  # whatever is wrong with it, public images must still run
            self._has_failed = True
            logging.getLogger("swarmbox").warning(
                "Docker's credentials for %s cannot be read: %s", self._registry, error
            )
        self._kept_until = time.monotonic() + _KEEP_S


_known: dict[tuple[str, str], _Login] = {}


def registry_of(image: str) -> str:
    """A snapshot and a built image have none."""
    first, slash, _ = image.partition("/")
    if slash and ("." in first or ":" in first or first == "localhost"):
        return first
    is_ours = not slash and image.startswith(("build:", "snapshot:sb-"))
    return _DOCKER_HUB if image and not is_ours else ""


def auth_for(image: str, given: tuple[str, str] | None = None) -> pb.RegistryAuth | None:
    """Return the given credentials, or else the saved ones. This may wait for a helper."""
    if given:
        return pb.RegistryAuth(username=given[0], password=given[1])
    registry = registry_of(image)
    return login_at(registry) if registry else None


def login_at(registry: str) -> pb.RegistryAuth | None:
    key = registry, os.environ.get("DOCKER_CONFIG") or "~/.docker"
    return (_known.get(key) or _known.setdefault(key, _Login(*key))).get()


def _read(registry: str, directory: Path) -> pb.RegistryAuth | None:
    path = directory / "config.json"
    saved = json.loads(read_text(path).strip() or "{}") if path.exists() else None
    if not saved:
        return None
    from docker import auth  # which takes longer than all of the SDK's other imports

    config, name = auth.load_config(config_dict=saved), auth.resolve_index_name(registry)
    if helper := config.get_credential_store(name):
        found = _ask_helper(helper, auth.INDEX_URL if name == auth.INDEX_NAME else name)
        username, password = found.get("Username"), found.get("Secret")
    else:
        found = config.resolve_authconfig(name) or {}
        username, password = found.get("username"), found.get("password")
        if token := found.get("IdentityToken"):
            username, password = _IDENTITY_TOKEN_USER, token
    if not password:
        return None
    return pb.RegistryAuth(username=username, password=password, if_needed=True)


def _ask_helper(helper: str, registry: str) -> Any:
    """Docker's library would wait for ever."""
    done = subprocess.run(
        [f"docker-credential-{helper}", "get"],
        input=registry.encode(),
        stdout=subprocess.PIPE,
        timeout=_HELPER_TIMEOUT_S,
    )
    if done.stdout.strip() == _HELPER_HAS_NONE:
        return {}
    done.check_returncode()
    return json.loads(done.stdout)
