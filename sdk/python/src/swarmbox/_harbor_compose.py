"""Makes a group of a Harbor task's Compose files, as Harbor's Docker environment composes them."""

import json
import tempfile
from collections.abc import Mapping, Sequence
from pathlib import Path

from ._client import AsyncClient
from ._group import Group

_MAIN = "main"
_LOGS = {"verifier": "VERIFIER_LOGS", "agent": "AGENT_LOGS", "artifacts": "ARTIFACTS"}


async def load(
    client: AsyncClient,
    files: Sequence[Path],
    directory: Path,
    *,
    image: str,
    env: Mapping[str, str],
    build_memory_mib: int,
) -> Group:
    """`image` is the main service's, or is empty if that is built from `directory`."""
    with tempfile.TemporaryDirectory() as temporary:
        scratch = Path(temporary)
        env = {**env, "CONTEXT_DIR": str(directory), "MAIN_IMAGE_NAME": "harbor-main"}
        # A task's other services bind Harbor's logs to share them with the main one.
        for name, variable in _LOGS.items():
            (scratch / name).mkdir()
            (scratch / name).chmod(0o777)
            env[f"HOST_{variable}_PATH"] = str(scratch / name)
            env[f"ENV_{variable}_PATH"] = f"/logs/{name}"
        if image:
            env["PREBUILT_IMAGE_NAME"] = image
        source = {"image": "${PREBUILT_IMAGE_NAME}"} if image else {"build": "${CONTEXT_DIR}"}
        first = source | {"command": ["sh", "-c", "sleep infinity"]}
        last = {"volumes": [f"{scratch / name}:/logs/{name}" for name in _LOGS]}
        for name, main in ("first", first), ("last", last):
            (scratch / name).write_text(json.dumps({"services": {_MAIN: main}}))
        group = await client.compose(
            [scratch / "first", *files, scratch / "last"],
            main=_MAIN,
            directory=directory,
            env=env,
            build_memory_mib=build_memory_mib,
            progress=False,
        )
    _drop_unshared_logs(group)
    return group


def _drop_unshared_logs(group: Group) -> None:
    """Most tasks then have no volume, and need no disk for one."""
    main, *others = group._message.services
    shared = {mount.volume for service in others for mount in service.mounts}
    for mount in list(main.mounts):
        if mount.path.removeprefix("/logs/") in _LOGS and mount.volume not in shared:
            main.mounts.remove(mount)
    used = shared | {mount.volume for mount in main.mounts}
    for volume in list(group._message.volumes):
        if volume.name not in used:
            group._message.volumes.remove(volume)
