"""A shell that keeps its state from one command to the next.

Each command is a bash of its own, which loads that state from a file and saves it as it ends. So it
has an exit code, usage and a timeout as any command does, and none can hang or end the shell.
"""

import asyncio
import re
from typing import TYPE_CHECKING

from ._command import MAX_OUTPUT_BYTES
from ._types import ExecResult

if TYPE_CHECKING:
    from ._sandbox import AsyncSandbox

# It is one line, so that bash's messages count lines from the command's first.
_SCRIPT = """
__state=$1-$EUID; printf -v __command %s "${@:2}"; set --; shopt -s expand_aliases;
if [[ -L $__state || -e $__state && ! -O $__state ]];
then echo "bash: $__state belongs to another user" >&2; exit 126; fi;
if [ -s "$__state" ]; then shopt -s extglob; unset -v $(compgen -e); . "$__state"; fi 2>/dev/null;
[[ $PWD -ef . ]] || { echo "bash: cannot return to $PWD" >&2; builtin cd .; };
__save() {
    local __status=$? __name __next=/tmp/.swarmbox-saving-$RANDOM$RANDOM;
    set +aeux +C; shopt -u nocasematch;
    (umask 077; set -C; : >"$__next") && {
        builtin printf 'builtin cd -- %q\\n' "$PWD";
        while IFS= builtin read -r __name; do case $__name in
            __state|__command|__status|__name|__next|_);;
            BASH|BASHOPTS|BASHPID|BASH_[!E]*|BASH_EX*|EPOCH*);;
            FUNCNAME|GROUPS|LINENO|PIPESTATUS|RANDOM|SRANDOM|SECONDS|SHELLOPTS|EUID|PPID|UID);;
            *) builtin declare -p "$__name";;
        esac; done <<<"$(compgen -v)";
        builtin declare -f; builtin umask -p; builtin alias -p; builtin shopt -p extglob;
        builtin echo;
    } >"$__next" && builtin command -p mv -f -- "$__next" "$__state";
    return $__status;
} 2>/dev/null;
trap '{ __save; } 2>/dev/null' EXIT; eval "$__command";
{ __status=$?; [[ $(trap -p EXIT) == *__save* ]] || __save || :; set +x; } 2>/dev/null;
exit $__status
""".replace("\n", " ")
_PIECE_CHARS = 32_000  # Linux allows an argument 128 KiB


class AsyncShell:
    """Made by `AsyncSandbox.shell`."""

    def __init__(self, sandbox: "AsyncSandbox", name: str, user: str) -> None:
        if not re.fullmatch(r"[\w-]{1,64}", name, re.ASCII):
            raise ValueError("a shell's name has up to 64 letters, digits, hyphens and underscores")
        self._sandbox, self._user = sandbox, user
        self._state_file = f"/tmp/.swarmbox-shell-{name}"
        self._turn = asyncio.Lock()

    async def run(
        self,
        command: str,
        *,
        timeout_s: float = 0,
        stdin: bytes | str = b"",
        max_output_bytes: int = MAX_OUTPUT_BYTES,
    ) -> ExecResult:
        """Run a line or a script of bash. One that is killed leaves the shell as it was before."""
        pieces = [command[i : i + _PIECE_CHARS] for i in range(0, len(command), _PIECE_CHARS)]
        async with self._turn:
            return await self._sandbox.exec(
                ["bash", "-c", _SCRIPT, "bash", self._state_file, *pieces],
                timeout_s=timeout_s,
                stdin=stdin,
                user=self._user,
                max_output_bytes=max_output_bytes,
            )
