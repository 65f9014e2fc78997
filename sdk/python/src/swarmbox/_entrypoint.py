"""Starts an image's entrypoint in an idle sandbox."""

import asyncio
import contextlib
import posixpath
from collections.abc import Sequence
from typing import TYPE_CHECKING

from ._command import follow
from ._errors import Conflict, SandboxLost
from ._types import to_argv

if TYPE_CHECKING:
    from ._sandbox import AsyncSandbox

_KEY = "swarmbox.entrypoint"
_IS_UP = "swarmbox: the entrypoint has run"
_WAIT_S = 5.0
_TAIL_BYTES = 2000
_SHELLS_AND_LAUNCHERS = {
    "sh",
    "ash",
    "bash",
    "dash",
    "ksh",
    "zsh",
    "fish",
    "env",
    "tini",
    "dumb-init",
}


def _sets_nothing_up(word: str) -> bool:
    return (
        word in ("", "pipefail")
        or word[0] == "-"
        or posixpath.basename(word) in _SHELLS_AND_LAUNCHERS
    )


async def run(sandbox: "AsyncSandbox", entrypoint: Sequence[str] | None) -> None:
    """See `AsyncSandbox.run_entrypoint`."""
    if entrypoint is None:
        entrypoint = (await sandbox._inspect()).entrypoint
    if all(map(_sets_nothing_up, to_argv(entrypoint))):
        return
    # In two parts, so that an entrypoint which prints its arguments does not say it.
    first, rest = _IS_UP.split(maxsplit=1)
    idle = ["sh", "-c", f"echo {first} '{rest}'; exec sleep infinity"]
    request = sandbox._exec_request([*entrypoint, *idle], {"key": _KEY})
    request.drop_unread = True
    tail = b""
    async with contextlib.aclosing(follow(sandbox._inside, request)) as events:
        event = await anext(events)
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(_WAIT_S):
                while not event.HasField("exit"):
                    tail = tail[-_TAIL_BYTES:] + event.stdout + event.stderr
                    if _IS_UP.encode() in tail:
                        return
                    event = await anext(events)
    if why := event.exit.unscorable:
        raise SandboxLost(f"the image's entrypoint ended after the platform held it up: {why}")
    if event.HasField("exit"):
        said = (tail + event.stdout + event.stderr)[-_TAIL_BYTES:]
        raise Conflict(
            f"the image's entrypoint {list(entrypoint)} ended with code "
            f"{event.exit.exit_code}: {said.decode(errors='replace')}"
        )
