"""Starts a registry on loopback, and adds images to it."""

import contextlib
import gzip
import hashlib
import io
import json
import subprocess
import tarfile
import urllib.request
from collections.abc import Iterator, Mapping
from typing import Any

from .cluster import REPOSITORY


@contextlib.contextmanager
def serve() -> Iterator[str]:
    """Yield the HOST:PORT of a registry that has debian:test and busybox:test."""
    command, pipe = ["go", "run", "./internal/lab/imagetest/serve"], subprocess.PIPE
    with subprocess.Popen(command, cwd=REPOSITORY, stdin=pipe, stdout=pipe, text=True) as server:
        assert server.stdout
        host = server.stdout.readline().strip()
        assert host, "the registry did not start"
        yield host


def extend_debian(
    host: str, tag: str, files: Mapping[str, bytes | None], *, owner: int = 0, **config: object
) -> str:
    """Push debian:test with one more layer, and return its name. None is `owner`'s directory."""

    def call(method: str, path: str, body: bytes | None = None, media_type: str = "") -> Any:
        url = f"http://{host}/v2/debian/{path}"
        request = urllib.request.Request(url, body, {"Content-Type": media_type}, method=method)
        with urllib.request.urlopen(request) as response:
            return json.loads(response.read() or "null")

    def push(blob: bytes) -> dict[str, object]:
        call("POST", f"blobs/uploads/?digest={_digest(blob)}", blob, "application/octet-stream")
        return {"digest": _digest(blob), "size": len(blob)}

    layer = io.BytesIO()
    with tarfile.open(fileobj=layer, mode="w") as tar:
        for path, content in files.items():
            entry = tarfile.TarInfo(path)
            if "bin" in path.split("/"):
                entry.mode = 0o755
            if content is None:
                entry.type, entry.mode, entry.uid, entry.gid = tarfile.DIRTYPE, 0o755, owner, owner
            entry.size = len(content or b"")
            tar.addfile(entry, io.BytesIO(content or b""))
    manifest = call("GET", "manifests/test")
    image = call("GET", f"blobs/{manifest['config']['digest']}")
    image["config"] |= config
    image["rootfs"]["diff_ids"].append(_digest(layer.getvalue()))
    manifest["layers"].append(manifest["layers"][0] | push(gzip.compress(layer.getvalue())))
    manifest["config"] |= push(json.dumps(image).encode())
    call("PUT", f"manifests/{tag}", json.dumps(manifest).encode(), manifest["mediaType"])
    return f"{host}/debian:{tag}"


def e2b_base(host: str) -> str:
    """Push an image that is laid out as E2B's default template is."""
    users = {
        "etc/passwd": b"root:x:0:0::/root:/bin/bash\nuser:x:1000:1000::/home/user:/bin/bash\n",
        "etc/group": b"root:x:0:\nuser:x:1000:\n",
        "etc/sudoers": b"user ALL=(ALL) NOPASSWD: ALL\n",
        "etc/shadow": b"root:*:1::::::\nuser:*:1::::::\n",
        "home/user": None,
    }
    return extend_debian(host, "e2b", users, owner=1000, User="user", WorkingDir="/home/user")


def _digest(blob: bytes) -> str:
    return "sha256:" + hashlib.sha256(blob).hexdigest()
