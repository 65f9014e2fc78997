"""Copies data of any size to or from a command in a sandbox."""

import asyncio
import contextlib
import errno
import os
import secrets
import stat
from pathlib import Path
from typing import IO, TYPE_CHECKING

from ._adapters import check_scorable
from ._errors import BadRequest, Conflict, mentions
from ._types import Exit, Output

if TYPE_CHECKING:
    from ._sandbox import AsyncSandbox

_PIECE_BYTES = 8 << 20
_KEPT_ERROR_BYTES = 4096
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


async def send(
    sandbox: "AsyncSandbox", content: IO[bytes], script: str, arguments: list[str], user: str
) -> None:
    """Give a file to a script as its stdin. The first argument is the upload's target."""
    command = await sandbox.spawn(["sh", "-c", script, *arguments], user=user, open_stdin=True)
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
    stderr, events = b"", sandbox.stream(command, env={"LC_ALL": "C"}, user=user)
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
) -> None:
    target.parent.mkdir(parents=True, exist_ok=True)
    part = target.with_name(f".swarmbox-part-{secrets.token_hex(8)}")
    try:
        with part.open("xb") as file:
            await read_into(sandbox, source, file, user, max_bytes)
        part.replace(target)
    finally:
        part.unlink(missing_ok=True)


async def read_into(
    sandbox: "AsyncSandbox", source: str, file: IO[bytes], user: str, max_bytes: int
) -> None:
    """`read_file` refuses pipes and devices, which could stream for ever, and so comes first."""
    try:
        await asyncio.to_thread(write_sparsely, file, await sandbox.read_file(source, user=user))
        return
    except BadRequest as error:
        if not mentions(str(error), errno.EFBIG):
            raise
    cat = ["sh", "-c", 'exec cat <"$0"', source]
    done, stderr = await receive(sandbox, cat, user, file, max_bytes)
    if done.exit_code:
        check_scorable(done)
        raise CopyFailed(f"cannot download {source}: {explain(done, stderr)}")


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
        raise CopyFailed(f"the download has more than {max_bytes} bytes")


def explain(done: Exit, stderr: bytes) -> str:
    return stderr.decode(errors="replace") or f"the copy ended with the reason {done.reason}"
