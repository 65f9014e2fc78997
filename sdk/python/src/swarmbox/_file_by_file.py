"""Copies that need no tar in the sandbox, as `docker cp` needs none.

They take a call for each file, so they are for a sandbox in which tar has failed.
"""

import asyncio
import hashlib
import os
import posixpath
import tarfile
from collections import defaultdict
from collections.abc import Collection
from io import BufferedIOBase
from pathlib import Path
from typing import IO

from ._adapters import check_scorable
from ._directories import BLOCK_BYTES, unpack
from ._errors import BadRequest, Forbidden, NotFound
from ._sandbox import AsyncSandbox
from ._transfers import (
    CopyFailed,
    TooLarge,
    explain,
    read_into,
    scratch_file,
    write_from,
    write_sparsely,
)

_MAX_LISTING_BYTES = 64 << 20
_PIECE_BYTES = 1 << 20
_LARGE_FILE_BYTES = 100 << 20
_SMALL_FILE_BYTES = 64 << 10  # such as a reward, which no large file may crowd out
# Small files may take this much beyond a download's limit.
_SPARE_SHARE, _LEAST_SPARE_BYTES = 0.25, 1 << 20
_PATHS_AT_ONCE = 200
_KINDS = {b"d": tarfile.DIRTYPE, b"l": tarfile.SYMTYPE, b"other": tarfile.FIFOTYPE}
# It prints each entry's kind, path and target. Only a link's target takes more than bash.
_LIST = """
CDPATH= cd -P -- "$0" || exit; shopt -s dotglob nullglob;
walk() { local f k t; for f in "$1"/*; do t=;
    if [[ -L $f ]]; then k=l; IFS= read -rd '' t < <(readlink -n "$f"); [[ $t ]] || k=other;
    elif [[ -d $f ]]; then k=d; elif [[ ! -f $f ]]; then k=other;
    elif [[ -x $f ]]; then k=x; else k=f; fi;
    printf '%s\\0' $k "$f" "$t"; [[ $k != d ]] || walk "$f";
done; };
walk .
""".replace("\n", " ")
_FIND_SAME = 'for f in "${@:2}"; do [[ $0/$1 -ef $0/$f ]] && printf %s "$f" && break; done'
# It removes what tar would replace. The path of a directory ends with a slash.
_CLEAR = """
for f; do case $f in
    */) [[ -d $f ]] || rm -f -- "${f%/}";;
    *) if [[ -L $f || -e $f && ! -f $f ]]; then rm -f -- "$f" || rmdir -- "$f"; fi;;
esac; done
""".replace("\n", " ")


async def is_too_large(sandbox: AsyncSandbox, source: str, user: str, max_bytes: int) -> bool:
    """Whether a directory's large files alone are known to have over so many bytes."""
    script = 'CDPATH= cd -P -- "$0" && find . -type f -size +102400k -exec stat -c %s {} +'
    shown = ["(find large files)", source]
    done = await sandbox.exec(["bash", "-c", script, source], user=user, shown_as=shown)
    sizes = done.stdout.split()
    return sum(int(size[:20]) for size in sizes if size.isdigit()) > max_bytes


async def download(
    sandbox: AsyncSandbox,
    source: str,
    target: Path,
    user: str,
    max_bytes: int,
    needed: Collection[str],
) -> tuple[list[str], bool]:
    """Return the names that were left out, and whether any was for want of room.

    The `needed` names come first, and then the rest by their depth, until there is no more room.
    If it is too large, its files of over 100 MiB are left out.
    """
    fits = not await is_too_large(sandbox, source, user, max_bytes)
    fields = iter((await _run(sandbox, ["bash", "-c", _LIST, source], user)).split(b"\0"))
    first_paths = {b"./" + os.fsencode(name) for name in needed}
    listed = sorted(
        zip(fields, fields, fields, strict=False),
        key=lambda each: (each[1] not in first_paths, each[1].count(b"/")),
    )
    most_bytes = max_bytes + max(_SPARE_SHARE * max_bytes, _LEAST_SPARE_BYTES)
    copies, taken_bytes, no_room = _Copies(sandbox, source, user), 0, []
    was_cut = not fits
    with scratch_file(target) as archive:
        for count, (kind, path, link) in enumerate(listed, 1):
            if taken_bytes > most_bytes:
                no_room.append(os.fsdecode(path.removeprefix(b"./")))
                continue
            entry = tarfile.TarInfo(os.fsdecode(path))
            entry.type, entry.linkname = _KINDS.get(kind, tarfile.REGTYPE), os.fsdecode(link)
            entry.mode = 0o644 if kind == b"f" else 0o755
            with scratch_file(target) as content:
                try:
                    if entry.isfile():
                        inside = f"{source}/{entry.name}"
                        room = max(max_bytes - taken_bytes, _SMALL_FILE_BYTES)
                        room = room if fits else min(room, _LARGE_FILE_BYTES)
                        await read_into(sandbox, inside, content, user, room)
                        size = content.tell()
                        if size > BLOCK_BYTES and (first := await copies.link(entry.name, content)):
                            entry.type, entry.linkname = tarfile.LNKTYPE, first
                        else:
                            entry.size = size
                except (BadRequest, Forbidden, NotFound, CopyFailed, UnicodeError) as error:
                    was_cut = was_cut or isinstance(error, TooLarge)
                    entry.type = tarfile.FIFOTYPE  # so it is left out, and named
                await asyncio.to_thread(_append, archive, entry, content)
            taken_bytes = archive.tell() + count * BLOCK_BYTES
        archive.write(bytes(tarfile.RECORDSIZE))  # its end
        left_out = await asyncio.to_thread(unpack, archive, target, taken_bytes)
    return left_out + no_room, was_cut or bool(no_room)


class _Copies:
    """Finds hard links, so that one file's many names take no more room here than there."""

    def __init__(self, sandbox: AsyncSandbox, source: str, user: str) -> None:
        self._sandbox, self._source, self._user = sandbox, source, user
        self._names = defaultdict[bytes, list[str]](list)  # of different files, by their hash

    async def link(self, name: str, content: BufferedIOBase) -> str:
        """Return an earlier name of the same file, if it has one."""
        content.seek(0)
        digest = await asyncio.to_thread(hashlib.file_digest, content, "sha256")
        equals = self._names[digest.digest()]
        for start in range(0, len(equals), _PATHS_AT_ONCE):
            some = equals[start : start + _PATHS_AT_ONCE]
            find = ["bash", "-c", _FIND_SAME, self._source, name, *some]
            found = os.fsdecode((await self._sandbox.exec(find, user=self._user)).stdout)
            if found in some:
                return found
        equals.append(name)
        return ""


def _append(archive: IO[bytes], entry: tarfile.TarInfo, content: IO[bytes]) -> None:
    """tarfile's own writer would fill the holes."""
    archive.write(entry.tobuf())
    content.seek(0)
    while entry.size and (piece := content.read(_PIECE_BYTES)):
        write_sparsely(archive, piece)
    archive.write(bytes(-entry.size % tarfile.BLOCKSIZE))


async def upload(sandbox: AsyncSandbox, source: Path, target: str, user: str) -> None:
    entries = await asyncio.to_thread(lambda: list(os.scandir(source)))
    if not any(entry.is_file(follow_symlinks=False) for entry in entries):  # a write makes it
        await _run(sandbox, ["mkdir", "-p", "--", target], user)
    paths = [
        posixpath.join(target, e.name) + "/" * e.is_dir(follow_symlinks=False) for e in entries
    ]
    for start in range(0, len(paths), _PATHS_AT_ONCE):
        clear = ["bash", "-c", _CLEAR, "bash", *paths[start : start + _PATHS_AT_ONCE]]
        await sandbox.exec(clear, user=user)  # if it fails, a write says what is in the way
    for entry in sorted(entries, key=lambda entry: entry.is_symlink()):
        inside = posixpath.join(target, entry.name)
        if entry.is_symlink():
            await _run(sandbox, ["ln", "-sfn", "--", os.readlink(entry), inside], user)
        elif entry.is_dir():
            await upload(sandbox, Path(entry), inside, user)
        elif entry.is_file():
            await write_from(sandbox._file(inside, user), Path(entry))


async def _run(sandbox: AsyncSandbox, command: list[str], user: str) -> bytes:
    done = await sandbox.exec(
        command, env={"LC_ALL": "C"}, user=user, max_output_bytes=_MAX_LISTING_BYTES
    )
    check_scorable(done)
    if done.exit_code or done.truncated:
        raise CopyFailed("too many files" if done.truncated else explain(done, done.stderr))
    return done.stdout
