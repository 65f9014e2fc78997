"""The caller's side of a build. The cluster reads the Dockerfile, and asks for what it needs."""

import asyncio
import codecs
import contextlib
import hashlib
import os
import stat
import time
from pathlib import Path
from typing import TextIO

from ._errors import BadRequest, BuildFailed, SchedulerDown
from ._logins import login_at
from ._proto import api_pb2 as pb
from ._scheduler import Manner, Scheduler
from ._transport import Transport

_EVENTS = Manner(wait_s=2, grace_s=1, bulk=True, grows=True)
_UPLOAD = Manner(wait_s=20, grace_s=1, bulk=True)
_UPLOADS_AT_ONCE = 8
_READ_BYTES = 64 << 10


class Build:
    """One build, through all of its calls."""

    def __init__(
        self, transport: Transport, context: Path, request: pb.BuildRequest, log: TextIO | None
    ) -> None:
        self._transport = transport
        self._context = context
        self._request = request
        self._log = log
        self._decoder = codecs.getincrementaldecoder("utf-8")("replace")
        self._files = {b"/": pb.ContextFile()}
        self._began = time.monotonic()

    async def run(self, dockerfile: str | os.PathLike[str]) -> str:
        await asyncio.to_thread(self._read_instructions, dockerfile)
        while True:
            last = await self._transport.retry(self._call)
            if last.image:
                return last.image
            if last.HasField("failure"):
                raise BuildFailed._of(last.failure)
            await asyncio.to_thread(self._describe, last.need)
            pieces = last.need.upload
            for first in range(0, len(pieces), _UPLOADS_AT_ONCE):
                await asyncio.gather(*map(self._upload, pieces[first : first + _UPLOADS_AT_ONCE]))

    def _read_instructions(self, name: str | os.PathLike[str]) -> None:
        dockerfile, in_lower_case = (
            self._context / (name or "Dockerfile"),
            self._context / "dockerfile",
        )
        if not name and not dockerfile.exists() and in_lower_case.exists():
            dockerfile = in_lower_case
        self._request.dockerfile = dockerfile.read_bytes()
        for ignore in self._context / ".dockerignore", Path(f"{dockerfile}.dockerignore"):
            if ignore.exists():
                self._request.dockerignore = ignore.read_bytes()

    async def _call(self, scheduler: Scheduler) -> pb.BuildEvent:
        """Return the last event. A scheduler that fails while it is working uses no patience."""
        self._request.waited_s, heard = time.monotonic() - self._began, False
        request = self._request.SerializeToString()
        try:
            with scheduler.stream("Build", request, pb.BuildEvent, _EVENTS) as events:
                while (event := await events.read()) is not None:
                    heard = True
                    if event.text:
                        self._show(event)
                    elif event.ByteSize():
                        return event
        except SchedulerDown:
            if not heard:
                raise
        return pb.BuildEvent()

    def _show(self, event: pb.BuildEvent) -> None:
        self._request.shown[event.log] = event.end
        if self._log:
            print(self._decoder.decode(event.text), end="", file=self._log, flush=True)

    def _locate(self, path: bytes) -> bytes:
        """Give the cluster nothing but what has been listed, and follow no link."""
        if path not in self._files or self._files[path].target:
            raise BadRequest(f"the cluster asked for {path!r}, which is not in the context")
        return os.fsencode(self._context) + path

    def _describe(self, need: pb.BuildNeed) -> None:
        if need.login:
            login = login_at(need.login) or pb.RegistryAuth()
            self._request.registry_auth[need.login].CopyFrom(login)
        for directory in need.list:
            self._list(directory, need)
        for path in need.hash:
            with open(self._locate(path), "rb", buffering=0) as file:
                digest = hashlib.sha256()
                while piece := file.read(_READ_BYTES):
                    digest.update(piece)
                self._files[path].sha256, self._files[path].size = digest.digest(), file.tell()

    def _list(self, directory: bytes, need: pb.BuildNeed) -> None:
        entries = [
            (entry, entry.stat(follow_symlinks=False), entry.is_symlink() and os.readlink(entry))
            for entry in list(os.scandir(self._locate(directory)))
        ]
        self._request.listed.append(directory)
        for entry, status, target in entries:
            path = directory.rstrip(b"/") + b"/" + entry.name
            self._files[path] = self._request.files.add(
                path=path,
                mode=status.st_mode,
                size=status.st_size,
                modified_ns=status.st_mtime_ns,
                target=target or b"",
            )
            has_room = len(self._files) < need.look_ahead_files
            if (
                stat.S_ISDIR(status.st_mode)
                and has_room
                and entry.name not in need.look_ahead_skips
            ):
                with contextlib.suppress(OSError):  # if it is needed, it is asked for
                    self._list(path, need)

    async def _upload(self, piece: pb.BuildPiece) -> None:
        data = await asyncio.to_thread(lambda: b"".join(map(self._read, piece.parts)))
        request = pb.UploadBuildPieceRequest(run=self._request.run, name=piece.name, data=data)
        await self._transport.call("UploadBuildPiece", request, pb.Empty, _UPLOAD)

    def _read(self, part: pb.BuildPiece.Part) -> bytes:
        """Pad a file that has shrunk. The build then says that it has changed."""
        with open(self._locate(part.path), "rb") as file:
            file.seek(part.offset)
            return file.read(part.size).ljust(part.size, b"\0")
