"""Copies data of any size to or from a file or a command in a sandbox."""

import asyncio
import contextlib
import errno
import os
import posixpath
import secrets
import shutil
import stat
import tempfile
from io import BufferedRandom
from pathlib import Path
from typing import IO, TYPE_CHECKING, Literal

from ._errors import BadRequest, Conflict, Forbidden, NotFound, mentions
from ._files import RemoteFile, Replaced
from ._types import Exit, Output

if TYPE_CHECKING:
    from ._sandbox import AsyncSandbox

_PIECE_BYTES = 8 << 20
_KEPT_ERROR_BYTES = 4096
_READS_OF_A_REPLACED_FILE = 3
# A directory takes its room twice while it is unpacked, and other downloads need some too.
_SHARE_OF_FREE_DISK = 0.25
_HOLE = bytes(4096)
# Its arguments are the target, the source's name and its mode. The rename leaves no torn file.
_RECEIVE = """
case $0 in /*) t=$0;; *) t=./$0;; esac; case $t in */) t=$t$1;; *) [ ! -d "$t" ] || t=$t/$1;; esac;
[ ! -L "$t" ] || { t=$(readlink -fn "$t" && echo .) && t=${t%.}; } || exit;
part=${t%/*}/.swarmbox-part-$$; mkdir -p "${t%/*}/" || exit;
(umask 077; cat >"$part") && chmod "$2" "$part" && mv -f "$part" "$t" || { rm -f "$part"; exit 1; }
""".replace("\n", " ")


class CopyFailed(OSError):
    """A copy has failed inside the sandbox, because of the files or the programs there."""


class TooLarge(CopyFailed):
    """A download has passed its limit."""


async def send(
    sandbox: "AsyncSandbox", content: IO[bytes], script: str, arguments: list[str], user: str
) -> None:
    """Give a file to a script as its stdin. The first argument is the upload's target."""
    argv, shown = ["sh", "-c", script, *arguments], ["(upload)", arguments[0]]
    command = await sandbox.spawn(argv, user=user, open_stdin=True, shown_as=shown)
    try:
        with contextlib.suppress(Conflict):  # it has ended, and its exit says how
            while piece := await asyncio.to_thread(content.read, _PIECE_BYTES):
                await command.write(piece)
            await command.write(b"", close=True)
        done = await command.wait(max_output_bytes=_KEPT_ERROR_BYTES)
    except BaseException:
        command.kill_soon()
        raise
    if done.exit_code:
        raise CopyFailed(f"cannot upload to {arguments[0]}: {explain(done, done.stderr)}")


async def receive(
    sandbox: "AsyncSandbox", command: list[str], user: str, into: IO[bytes], max_bytes: int
) -> tuple[Exit, bytes]:
    """Write a command's stdout to a file. Return its exit, and the end of its stderr."""
    shown = ["(download)", command[-1]]
    stderr, events = b"", sandbox.stream(command, env={"LC_ALL": "C"}, user=user, shown_as=shown)
    async with contextlib.aclosing(events):
        while isinstance(event := await anext(events), Output):
            write_sparsely(into, event.stdout)
            stderr = (stderr + event.stderr)[-_KEPT_ERROR_BYTES:]
            check_size(into.tell(), max_bytes)
    return event, stderr


async def upload_file(sandbox: "AsyncSandbox", source: Path, target: str, user: str) -> None:
    """As with `docker cp`, the target may be a directory or a link, and the mode is kept."""
    mode = stat.S_IMODE((await asyncio.to_thread(source.stat)).st_mode)
    with await asyncio.to_thread(source.open, "rb") as content:
        await send(sandbox, content, _RECEIVE, [target, source.name, f"{mode:o}"], user)


async def download_file(
    sandbox: "AsyncSandbox", source: str, target: Path, user: str, max_bytes: int
) -> bool:
    """Return whether the source is executable."""
    target.parent.mkdir(parents=True, exist_ok=True)
    part = target.with_name(f".swarmbox-part-{secrets.token_hex(8)}")
    try:
        with part.open("xb") as file:
            executable = await read_into(sandbox, source, file, user, max_bytes)
        part.replace(target)
        return executable
    finally:
        part.unlink(missing_ok=True)


async def write_into(sandbox: "AsyncSandbox", source: Path, target: str, user: str) -> None:
    """The target may be a directory."""
    if target.endswith("/") or await kind_of(sandbox._file(target, user)) == "directory":
        target = posixpath.join(target, source.name)
    await write_from(sandbox._file(target, user), source)


async def write_from(target: RemoteFile, source: Path) -> None:
    """Of the file's mode, only whether it is executable is kept."""
    with await asyncio.to_thread(source.open, "rb") as content:
        status = os.fstat(content.fileno())

        async def read_at(offset: int, size: int) -> bytes:
            piece = await asyncio.to_thread(os.pread, content.fileno(), size, offset)
            if len(piece) < size:
                raise CopyFailed(f"{source} shrank while it was being uploaded")
            return piece

        executable = bool(status.st_mode & stat.S_IXUSR)
        try:
            await target.write(status.st_size, read_at, executable=executable)
        except (BadRequest, Forbidden, NotFound) as error:
            raise CopyFailed(f"cannot upload to {target.path}: {error}") from error


async def kind_of(path: RemoteFile) -> Literal["file", "directory", "other"]:
    """One that is missing, or cannot be read, is of another kind."""
    try:
        await path.read_part(0, 1)
    except (BadRequest, Forbidden, NotFound) as error:
        return "directory" if mentions(str(error), errno.EISDIR) else "other"
    return "file"


async def read_into(
    sandbox: "AsyncSandbox", source: str, file: IO[bytes], user: str, max_bytes: int
) -> bool:
    """Fill an empty file, and return whether the source is executable."""
    for _ in range(_READS_OF_A_REPLACED_FILE):
        with contextlib.suppress(Replaced):
            async with contextlib.aclosing(sandbox._file(source, user).parts()) as parts:
                async for part in parts:
                    content = part.content
                    check_size(max(part.size, file.tell() + len(content)), max_bytes)
                    await asyncio.to_thread(write_sparsely, file, content)
            return part.executable
        file.seek(0)
        file.truncate()
    raise CopyFailed(f"cannot download {source}: it is replaced faster than it can be read")


def room_for_download(target: Path) -> int:
    """Return how many bytes one download may take of its target's disk."""
    return int(shutil.disk_usage(_nearest_directory(target)).free * _SHARE_OF_FREE_DISK)


def scratch_file(target: Path) -> BufferedRandom:
    """Return a temporary file on a target's own disk, since TMPDIR may be small."""
    return tempfile.TemporaryFile(dir=_nearest_directory(target))


def _nearest_directory(path: Path) -> Path:
    return next(each for each in (path, *path.absolute().parents) if os.path.isdir(each))


def write_sparsely(file: IO[bytes], piece: bytes) -> None:
    """Append to a file. Zeros take no room, or a sandbox's holes could fill this machine's disk."""
    if _HOLE not in piece:
        file.write(piece)
        return
    for start in range(0, len(piece), len(_HOLE)):
        if (block := piece[start : start + len(_HOLE)]) == _HOLE:
            file.seek(len(block), os.SEEK_CUR)
        else:
            file.write(block)
    file.truncate()


def check_size(size: int, max_bytes: int) -> None:
    if size > max_bytes:
        raise TooLarge(f"the download has more than {max_bytes} bytes")


def explain(done: Exit, stderr: bytes) -> str:
    return stderr.decode(errors="replace") or f"the copy ended with the reason {done.reason}"
