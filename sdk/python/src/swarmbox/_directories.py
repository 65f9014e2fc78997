"""Copies whole directories, as a stream to or from the sandbox's own tar."""

import asyncio
import errno
import os
import posixpath
import re
import tarfile
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import IO, TYPE_CHECKING

from ._transfers import (
    CopyFailed,
    check_size,
    download_file,
    explain,
    receive,
    room_for_download,
    scratch_file,
    send,
    write_into,
    write_sparsely,
)

if TYPE_CHECKING:
    from ._sandbox import AsyncSandbox

MAX_DOWNLOAD_BYTES = 1 << 30
BLOCK_BYTES = 4096  # which the smallest file or directory takes of a disk
# Something of another kind is in the way.
CLASHES = errno.EEXIST, errno.EISDIR, errno.ENOTDIR, errno.ENOTEMPTY, errno.ELOOP
_TAR_SAW_A_CHANGE = re.compile(rb"changed as we read it|removed before we read it|File shrank")
_PIECE_BYTES = 1 << 20
# A member's own name, kind or size causes these, so they say nothing of this machine.
_MEMBERS_ERRORS = {
    *CLASHES,
    *(errno.ENAMETOOLONG, errno.ENOENT, errno.EMLINK, errno.EINVAL, errno.EILSEQ, errno.EFBIG),
}
_CANNOT_ENTER = 66
# tar's own -C reads backslashes as escapes. ls says why cd has failed, which dash does not.
_ENTER = (
    "case $0 in /*) d=$0;; *) d=./$0;; esac && "
    f'{{ cd -P "$d" || {{ ls -d "$d/." >&2; exit {_CANNOT_ENTER}; }}; }}'
)
# Only GNU's tar reads that variable, and only it would replace a link with a directory.
_UNPACK = f'mkdir -p -- "$0" && {_ENTER} && TAR_OPTIONS=--keep-directory-symlink tar -xo'

LocalPath = str | os.PathLike[str]


async def upload(sandbox: "AsyncSandbox", source: LocalPath, target: str, user: str) -> None:
    if await asyncio.to_thread(os.path.isfile, source):
        return await write_into(sandbox, Path(source), target, user)
    with tempfile.TemporaryFile() as archive:
        await asyncio.to_thread(_pack, source, archive)
        await send(sandbox, archive, _UNPACK, [target], user)


def _pack(source: LocalPath, archive: IO[bytes]) -> None:
    """The directory itself is left out, so that the target keeps its own mode."""
    with tarfile.open(fileobj=archive, mode="w", format=tarfile.GNU_FORMAT) as tar:
        for entry in Path(source).iterdir():
            tar.add(entry, entry.name)
    archive.seek(0)


async def download(
    sandbox: "AsyncSandbox", source: str, target: LocalPath, user: str, max_bytes: int
) -> list[str]:
    pack = ["sh", "-c", f"{_ENTER} && exec tar -c .", source]
    with scratch_file(Path(target)) as archive:
        done, stderr = await receive(sandbox, pack, user, archive, max_bytes)
        if done.exit_code and not (done.exit_code == 1 and _TAR_SAW_A_CHANGE.search(stderr)):
            raise CopyFailed(f"cannot download {source}: {explain(done, stderr)}")
        return await asyncio.to_thread(unpack, archive, target, max_bytes)


async def download_one(
    sandbox: "AsyncSandbox", source: str, target: LocalPath, user: str, max_bytes: int
) -> None:
    path = Path(target)
    if os.fspath(target).endswith("/") or await asyncio.to_thread(path.is_dir):
        path /= posixpath.basename(source)
    if await download_file(sandbox, source, path, user, max_bytes):
        mode = (await asyncio.to_thread(path.stat)).st_mode
        await asyncio.to_thread(path.chmod, mode | (mode & 0o444) >> 2)


def unpack(archive: IO[bytes], target: LocalPath, max_bytes: int) -> list[str]:
    """The sandbox's tar is untrusted code, and Python has no filter for that before 3.11.4."""
    root = _real(Path(target))
    root.mkdir(parents=True, exist_ok=True)
    made: set[Path] = set()
    members: list[tarfile.TarInfo] = []
    kept: set[tarfile.TarInfo] = set()
    archive.seek(0)
    try:
        with tarfile.open(fileobj=archive, mode="r:") as tar:
            members = sorted(_members(tar, max_bytes), key=tarfile.TarInfo.issym)
            if len(members) * BLOCK_BYTES > max(max_bytes, room_for_download(root)):
                raise CopyFailed(f"there is no room for the download's {len(members)} files")
            for member in members:
                try:
                    if _extract(tar, member, root, made):
                        kept.add(member)
                except OSError as error:
                    if error.errno not in _MEMBERS_ERRORS:
                        raise
    except (tarfile.TarError, ValueError, OverflowError, RecursionError) as error:
        raise CopyFailed(f"the sandbox sent no sound archive: {error}") from error
    finally:  # where a link leads can depend on all the others
        links = filter(tarfile.TarInfo.issym, kept)
        for link in [link for link in links if not _leads_inside(root / link.name, root)]:
            (root / link.name).unlink(missing_ok=True)
            kept.remove(link)
    return sorted(os.path.normpath(member.name) for member in members if member not in kept)


def _members(tar: tarfile.TarFile, max_bytes: int) -> Iterator[tarfile.TarInfo]:
    size, offset = 0, -1
    for member in tar:
        if member.offset <= offset:  # tarfile would follow a negative size backwards for ever
            raise tarfile.ReadError("its members overlap")
        size, offset = size + abs(member.size), member.offset
        check_size(size, max_bytes)  # some may be sparse
        yield member


def _extract(tar: tarfile.TarFile, member: tarfile.TarInfo, root: Path, made: set[Path]) -> bool:
    """Nothing is written through a link, and no directory that holds anything is removed."""
    path, original = root / member.name, root / member.linkname
    directory = path if member.isdir() else path.parent
    if member.isdev() or (
        member.islnk() and not (_is_plain(original, root) and original.is_file())
    ):
        return False
    if directory not in made:  # which no later member can replace
        if member.isdir() and _is_plain(path.parent, root) and _is_replaceable(path, root):
            path.unlink(missing_ok=True)
        if not _is_plain(directory, root):
            return False
        directory.mkdir(parents=True, exist_ok=True)
        made.add(directory)
    if member.isdir():
        return True
    if path in made or (member.islnk() and path == original):
        raise tarfile.ReadError(f"it has {member.name!r} twice")
    if path.is_dir() and not path.is_symlink():
        path.rmdir()
    path.unlink(missing_ok=True)
    if member.issym():
        path.symlink_to(member.linkname)
    elif member.islnk():
        path.hardlink_to(original)
    elif content := tar.extractfile(member):
        with path.open("xb") as file:
            while piece := content.read(_PIECE_BYTES):
                write_sparsely(file, piece)
        path.chmod(member.mode & 0o755 | 0o600)
        os.utime(path, (member.mtime, member.mtime))
    return True


def _is_replaceable(path: Path, root: Path) -> bool:
    """By a directory. A link that leads out is the caller's own, since no download leaves one."""
    return _leads_inside(path, root) if path.is_symlink() else not path.is_dir()


def _real(path: Path) -> Path:
    return Path(os.path.realpath(path))


def _leads_inside(link: Path, root: Path) -> bool:
    try:
        return _real(link).is_relative_to(root)
    except RecursionError:  # from a long chain of links
        return False


def _is_plain(path: Path, root: Path) -> bool:
    return path.is_relative_to(root) and _real(path) == path
