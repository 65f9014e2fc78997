"""Small images, served by the independent check's registry."""

import json
import platform
import shutil
import subprocess
import sys
from pathlib import Path

from .script import need

sys.path.append(str(Path(__file__).parents[2] / "independent"))
from registry import MANIFEST, Registry, pack

CONFIG = "application/vnd.oci.image.config.v1+json"
LAYER = "application/vnd.oci.image.layer.v1.tar+gzip"


def serve_image(files=None):
    """Serves an image of one layer, with busybox and these files' bytes. Returns its name."""
    return _push(Registry(("127.0.0.1", 5000)), "task", files or {})


def serve_images(count):
    """Serves so many that share no layer."""
    registry = Registry(("127.0.0.1", 5000))
    return [_push(registry, f"task{n}", {"number": b"%d" % n}) for n in range(count)]


def _push(registry, name, files):
    busybox = need(shutil.which("busybox"), "it needs busybox-static")
    commands = subprocess.check_output([busybox, "--list"], text=True).split()
    entries = {f"bin/{command}": "busybox" for command in commands}
    entries["bin/busybox"] = Path(busybox).read_bytes()
    layer, unzipped_digest = pack((entries | files).items())
    config = {
        "os": "linux",
        "architecture": {"x86_64": "amd64", "aarch64": "arm64"}[platform.machine()],
        "config": {},
        "rootfs": {"type": "layers", "diff_ids": [unzipped_digest]},
    }
    manifest = {
        "schemaVersion": 2,
        "mediaType": MANIFEST,
        "config": registry.add(json.dumps(config).encode(), CONFIG),
        "layers": [registry.add(layer, LAYER)],
    }
    registry.tags[name] = registry.add(json.dumps(manifest).encode(), MANIFEST)["digest"]
    return f"{registry.host}/{name}:latest"
