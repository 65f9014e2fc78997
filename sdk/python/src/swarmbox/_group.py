"""Groups of services, and the Compose files that describe them."""

import asyncio
import json
import os
import shutil
from collections.abc import Awaitable, Callable, Mapping, Sequence
from typing import Any

from google.protobuf import json_format

from ._logins import auth_for
from ._proto import api_pb2 as pb

_PARSER = "swarmbox-compose"

ComposeFiles = str | os.PathLike[str] | Sequence[str | os.PathLike[str]]


class Group:
    """Services that run as one sandbox, for `Job.group`. `Client.compose` makes one."""

    def __init__(self, group: Mapping[str, Any]) -> None:
        """`group` is as in the HTTP API: `{"services": [{"name": ..., "image": ...}, ...]}`."""
        try:
            self._message = json_format.ParseDict(dict(group), pb.Group())
        except json_format.ParseError as error:
            raise ValueError(str(error)) from None

    @property
    def services(self) -> list[str]:
        """Their names, with the main one first."""
        return [service.name for service in self._message.services]

    def _encode(self, pulls: Mapping[str, bytes]) -> tuple[bytes, bytes]:
        """Return a create of it as it is asked for, and as it is sent: with logins and pulls."""
        asked, sent = pb.CreateRequest(group=self._message), pb.CreateRequest(group=self._message)
        for service in asked.group.services:
            service.ClearField("registry_auth")
        for service in sent.group.services:
            if not service.HasField("registry_auth") and (auth := auth_for(service.image, None)):
                service.registry_auth.CopyFrom(auth)
            if pull := pulls.get(service.image):
                service.after_pull.CopyFrom(pb.CreateRequest.FromString(pull).after_pull)
        return asked.SerializeToString(deterministic=True), sent.SerializeToString()


async def load(
    files: ComposeFiles,
    main: str,
    directory: str | os.PathLike[str],
    env: Mapping[str, str],
    build: Callable[..., Awaitable[str]],
) -> Group:
    """Docker's own parser reads the files, so that they mean here what they mean there."""
    parser = os.environ.get("SWARMBOX_COMPOSE_PARSER") or shutil.which(_PARSER)
    if not parser:
        raise FileNotFoundError(
            f"Compose files need the program {_PARSER}, which comes with swarmbox: "
            "put it on PATH, or name it in SWARMBOX_COMPOSE_PARSER"
        )
    paths = [files] if isinstance(files, str | os.PathLike) else files
    pipe = asyncio.subprocess.PIPE
    words = ["--main", main, "--project-directory", directory, "--", *paths]
    child = await asyncio.create_subprocess_exec(
        parser, *words, env={**os.environ, **env}, stdout=pipe, stderr=pipe
    )
    printed, said = await child.communicate()
    if child.returncode:
        error = ValueError if child.returncode == 1 else OSError
        lines = said.decode(errors="replace").splitlines()
        raise error("\n".join(s for s in lines if " level=warning " not in s) or f"{parser} died")
    project = json.loads(printed)
    group = Group(project["group"])

    async def make_image(service: pb.Service) -> None:
        if how := project["builds"].get(service.name):
            service.image = await build(
                how["context"],
                dockerfile=how["dockerfile"],
                build_args=how["args"],
                target=how["target"],
            )

    builds = [asyncio.ensure_future(make_image(service)) for service in group._message.services]
    try:
        await asyncio.gather(*builds)
    finally:
        for each in builds:
            each.cancel()
        await asyncio.gather(*builds, return_exceptions=True)
    return group
