"""Copies a trial's files in and out, so that nothing an agent does to them spoils the trial."""

import contextlib
import errno
import logging
from collections.abc import AsyncIterator, Collection
from pathlib import Path
from typing import TYPE_CHECKING

from . import _file_by_file
from ._directories import CLASHES
from ._errors import spoiled
from ._sandbox import AsyncSandbox
from ._transfers import CopyFailed, download_file, room_for_download, upload_file, write_into
from ._trial_job import DISK_WITH_NO_LIMIT_MIB

if TYPE_CHECKING:
    from ._trial import Trial

_MAX_DOWNLOAD_BYTES = DISK_WITH_NO_LIMIT_MIB << 20
# A trainer that has no room for a download of this size is at fault. A larger one is the agent's.
_PROMISED_DOWNLOAD_BYTES = 1 << 30
_NO_ROOM = errno.ENOSPC, errno.EDQUOT


class TrialFiles:
    def __init__(self, trial: "Trial") -> None:
        self._trial = trial
        self._downloaded_files: set[Path] = set()
        self._downloaded_directories: set[Path] = set()

    async def upload_file(self, source: Path, target: str) -> None:
        self._check_is_whole(source)
        async with self._trial.changing() as sandbox:
            try:
                await upload_file(sandbox, source, target, "root")
            except CopyFailed:
                await write_into(sandbox, source, target, "root")

    async def upload_directory(self, source: Path, target: str) -> None:
        self._check_is_whole(source)
        async with self._trial.changing() as sandbox:
            try:
                await sandbox.upload(source, target, user="root")
            except OSError as error:  # an agent that has broken tar must still be graded
                if not isinstance(error, CopyFailed) and error.errno not in _NO_ROOM:
                    raise
                await _file_by_file.upload(sandbox, source, target, "root")

    async def download_file(self, source: str, target: Path, service: str = "") -> None:
        async with self._downloading(source, target, service) as sandbox:
            limit = min(
                max(room_for_download(target), _PROMISED_DOWNLOAD_BYTES), _MAX_DOWNLOAD_BYTES
            )
            await download_file(sandbox, source, target, "root", limit)
            self._downloaded_files.add(target)

    async def download_directory(
        self, source: str, target: Path, needed: Collection[str] = (), service: str = ""
    ) -> None:
        """No number of other files crowds out a small one that is `needed`, such as a reward."""
        async with self._downloading(source, target, service) as sandbox:
            limit = min(room_for_download(target), _MAX_DOWNLOAD_BYTES)
            try:
                left_out, was_cut = await _download(sandbox, source, target, limit, needed)
            except OSError as error:
                if error.errno not in _NO_ROOM:
                    raise
                limit = 0  # others have taken the room meanwhile
                left_out, was_cut = await _download(sandbox, source, target, limit, needed)
            if was_cut and limit < _PROMISED_DOWNLOAD_BYTES:
                self._trial.mark.cut_short[target] = self._trial.sandbox_id
            self._downloaded_directories.add(target)
        if left_out:
            logging.getLogger("swarmbox").warning(
                "the download of %s left out %d entries, such as %.200r, that are links "
                "to outside it, special files, unreadable, too large or too many",
                source,
                len(left_out),
                left_out[0],
            )

    def _check_is_whole(self, source: Path) -> None:
        """A grader's sandbox must not lack an agent's files for this machine's want of room."""
        for path, sandbox_id in self._trial.mark.cut_short.items():
            if sandbox_id != self._trial.sandbox_id and (
                source.is_relative_to(path) or path.is_relative_to(source)
            ):
                self._spoil(f"this machine had too little room for all of {path}")

    @contextlib.asynccontextmanager
    async def _downloading(
        self, source: str, target: Path, service: str
    ) -> AsyncIterator[AsyncSandbox]:
        """Frameworks take a failed download for a file that the agent did not make."""
        async with self._trial.calling(service) as sandbox:
            try:
                yield sandbox
            except OSError as error:
                if error.errno in CLASHES and self._has_shaped(target):
                    raise CopyFailed(f"an earlier download is in the way: {error}") from error
                if not isinstance(error, CopyFailed):
                    self._spoil(f"{source} could not be copied out of the sandbox: {error}")
                raise

    def _spoil(self, why: str) -> None:
        self._trial.mark.spoil(spoiled("download", why))

    def _has_shaped(self, path: Path) -> bool:
        """Whether the sandbox has chosen what kind of file is at a local path, or above it."""
        above = self._downloaded_directories
        return path in self._downloaded_files or any(map(path.is_relative_to, above))


async def _download(
    sandbox: AsyncSandbox, source: str, target: Path, max_bytes: int, needed: Collection[str]
) -> tuple[list[str], bool]:
    """Return the names that were left out, and whether any was for want of room."""
    if not await _file_by_file.is_too_large(sandbox, source, "root", max_bytes):
        with contextlib.suppress(CopyFailed):
            tree = source.rstrip("/") + "/"  # and not a file that has taken its place
            return await sandbox.download(tree, target, user="root", max_bytes=max_bytes), False
    return await _file_by_file.download(sandbox, source, target, "root", max_bytes, needed)
