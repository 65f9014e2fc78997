"""A shell that keeps its state from one command to the next.

Each command is a bash of its own, which loads that state from a file and saves it as it ends. So it
has an exit code, usage and a timeout as any command does, and none can hang or end the shell.
"""

import asyncio
import contextlib
import re
import secrets
from typing import TYPE_CHECKING

from ._command import MAX_OUTPUT_BYTES
from ._errors import SwarmboxError
from ._types import ExecResult, Reason

if TYPE_CHECKING:
    from ._sandbox import AsyncSandbox

# What bash sets by itself, or refuses to have set.
_BASHS_OWN = """
BASH BASHOPTS BASHPID BASH_ALIASES BASH_ARGC BASH_ARGV BASH_ARGV0 BASH_CMDS BASH_COMMAND
BASH_EXECUTION_STRING BASH_LINENO BASH_MONOSECONDS BASH_REMATCH BASH_SOURCE BASH_SUBSHELL
BASH_TRAPSIG BASH_VERSINFO BASH_VERSION BASH_XTRACEFD DIRSTACK EPOCHREALTIME EPOCHSECONDS EUID
FUNCNAME GROUPS LINENO PIPESTATUS PPID RANDOM SECONDS SHELLOPTS SRANDOM UID _
"""
_OUR_OWN = """
__state __command __writer __before __now __limits __given __status __name __names __first __rest
__next __done POSIXLY_CORRECT
"""
# It is one line, so that bash's messages count lines from the command's first. Once the state is
# loaded, any plain name may be a function of the user's, so it says `builtin`.
#
# The state is saved by the trap on EXIT, which `exec` skips and a command may replace. So aliases
# give `exec` and `exit` a first argument that saves it and expands to nothing. A function would
# undo the redirections of `exec`. `trap` leaves a mark, in case the command ends in a third way.
# `&& ((1))` passes the last status on, without running the command's trap on ERR.
#
# A command may be killed after such an early save. So that save begins with a comment that has the
# command's TURN and the state from before it, for _UNDO.
#
# Most commands change nothing, and a fork costs a fifth of a command. So `__look` prints all that
# is saved into a file that stays, before the command and after it, and only a difference is saved.
# Any noise in that, or another command's use of the file, can only cost a save.
_SCRIPT = """
__state=$1-$EUID __writer=$2 __before=; printf -v __command %s "${@:3}"; set --;
shopt -s expand_aliases;
if [[ -L $__state || -e $__state && ! -O $__state ]];
then echo "bash: $__state belongs to another user" >&2; exit 126; fi;
if [ -s "$__state" ]; then shopt -s extglob; . "$__state" && __before=look;
else __limits=$(ulimit -Sa; ulimit -Ha) __given=$(compgen -e); ((1)); fi 2>/dev/null ||
    builtin echo "bash: not all of the shell's state could be loaded" >&2;
[[ $PWD -ef . ]] || { builtin echo "bash: cannot return to $PWD" >&2; builtin cd .; __before=; };
[[ ! -O UNSAVED ]] || builtin echo "bash: the last command's state was not saved" >&2;
__look() {
    builtin local __command __limits __given __writer __before __status;
    builtin local BASH_EXECUTION_STRING BASH_SUBSHELL;
    [[ -O SEEN && ! -L SEEN ]] && {
        builtin declare -p; builtin declare -f; builtin alias; builtin dirs -l; builtin umask;
        builtin ulimit -Sa; builtin ulimit -Ha; builtin printf '\\0';
    } 1<>"SEEN" && builtin read -rd '' __now <"SEEN";
};
__save() {
    { builtin local "__status=$?" - __now __first; builtin set +aeuvx +C -B; } 2>/dev/null;
    if [[ $1 == look ]]; then __look 2>/dev/null || __now=; __before=$__now;
    elif [[ ! $__state ]] || ((BASH_SUBSHELL != $1)) || {
        [[ $__before && ! -O UNSAVED ]] && __look && builtin test "$__now" = "$__before" &&
        builtin read -rn1 __first <"$__state" && [[ $__first != "#" ]];
    } 2>/dev/null; then ((1)); else
        builtin set -- "$1" "$BASHOPTS"; builtin shopt -u nocasematch;
        builtin eval "$__writer" 2>/dev/null ||
            builtin echo "bash: this command's state was not saved" >&2;
    fi;
    builtin return "$__status";
};
builtin alias exec='exec ${__state+$({ __save 1 2>&3 && ((1)); } 3>&2 &>/dev/null)}'
    exit='exit ${__state+$({ __save 1 && ((1)); } &>/dev/null)}'
    trap='trap ${__state+$({ ((BASH_SUBSHELL > 1)) || MARK; } 2>/dev/null)}';
builtin trap '{ [[ $- != *e* ]] || (__save 1) || ((1)); } 2>/dev/null' ERR;
builtin trap '{ __save 0 2>&3 || ((1)); } 3>&2 2>/dev/null || __save 0 2>/dev/null || ((1))' EXIT;
PREPARE [[ ! $__before ]] || __save look; builtin eval "$__command";
{ __status=$?; builtin set +x; } 2>/dev/null;
__save 0 || ((1)); __state=; builtin exit "$__status"
"""
# Bash parses this only if it saves. `__given` and `__limits` are what the sandbox gave the shell's
# first command: limits that no command has changed stay the sandbox's to set.
#
# Only `declare -p` lists variables that have no value. An old bash's may have lines that are parts
# of values, and name nothing. Posix mode refuses some functions' names, and changes the units of
# `ulimit`. Nothing is saved after this in the same process, so it drops our functions.
_WRITER = """
builtin local __command __writer __before __name __names __rest BASH_EXECUTION_STRING;
builtin local __next=/tmp/.swarmbox-saving-$RANDOM$RANDOM;
builtin local -A __done; __done=(NOT_SAVED);
(builtin umask 077; builtin set -C; [[ -e SEEN ]] || >"SEEN"; >"$__next") &&
builtin declare -p >>"$__next" && builtin mapfile -t __names <"$__next" && {
    if (($1)); then
        { IFS= builtin read -r __first; IFS= builtin read -rd '' __rest; } <"$__state";
        case $__first in
            "# TURN "*) builtin printf '%s\\n' "$__first";;
            "#"*) builtin printf '# TURN %q\\n' "$__rest";;
            *) builtin printf '# TURN %q\\n' "${__first:+$__first;}$__rest";;
        esac;
    fi;
    builtin printf '__limits=%q __given=%q; unset -v $__given\\n' "$__limits" "$__given";
    builtin printf 'builtin cd -- %q\\n' "$PWD";
    for ((__name = ${#DIRSTACK[@]} - 1; __name > 0; __name--));
    do builtin printf 'builtin pushd -n %q >/dev/null\\n' "${DIRSTACK[__name]}"; done;
    for __name in "${__names[@]%%=*}"; do
        __name=${__name#declare -* }; [[ ${__done[.$__name]} ]] || builtin declare -p -- "$__name";
        __done[.$__name]=1;
    done;
    builtin umask -p; builtin unset -f __look; function __save { ((1)); }; builtin declare -f;
    builtin echo 'builtin eval "builtin shopt -u ${BASHOPTS//:/ }"';
    builtin echo "builtin shopt -s ${2//:/ }";
    [[ ! -o posix ]] || { builtin printf 'builtin '; builtin declare -p POSIXLY_CORRECT; };
    [[ $(builtin ulimit -Sa; builtin ulimit -Ha) == "$__limits" ]] ||
    for __name in {S,H}{c,d,e,f,i,l,m,n,q,r,s,t,u,v,x};
    do builtin printf 'builtin ulimit -%s ' "$__name"; builtin ulimit "-$__name"; done;
    for __name in "${!BASH_ALIASES[@]}";
    do builtin printf 'builtin alias -- %q\\n' "$__name=${BASH_ALIASES[$__name]}"; done;
    builtin echo '((1))';
} >"$__next" && builtin command -p mv -f -- "$__next" "$__state" &&
{ [[ ! -O UNSAVED ]] || builtin command -p rm "UNSAVED"; }
"""
_MARK = '{ builtin set -C; >"${__state/shell/unsaved}"; }'


def _in_one_line(script: str) -> str:
    not_saved = " ".join(f"[.{name}]=1" for name in (_BASHS_OWN + _OUR_OWN).split())
    script = script.replace("MARK", _MARK).replace("NOT_SAVED", not_saved)
    script = script.replace("UNSAVED", "${__state/shell/unsaved}")
    return " ".join(script.replace("SEEN", "${__state/shell/seen}").split())


_SCRIPT, _WRITER = _in_one_line(_SCRIPT), _in_one_line(_WRITER)
_UNDO = """
state=$1-$EUID next=/tmp/.swarmbox-saving-$RANDOM$RANDOM; umask 077; set -C;
command -p rm -f -- "${state/shell/unsaved}";
[[ ! -L $state && -O $state ]] && read -r _ turn before <"$state" && [[ $turn == "$2" ]] &&
eval "printf %s $before" >"$next" && command -p mv -f -- "$next" "$state"
""".replace("\n", " ")
_MAY_SKIP_THE_TRAP = re.compile(r"\b(exec|source|trap)\b|(^|[\s;&|])\.\s")
_DEFINES_AN_ALIASED_NAME = re.compile(r"(?<![\w.-])(exec|exit|trap)\s*\(\s*\)\s*[{(]")
_SHOWN_CHARS = 4096  # more than a history keeps
_PIECE_CHARS = 32_000  # Linux allows an argument 128 KiB


def _script(command: str) -> str:
    prepare = ""
    if _MAY_SKIP_THE_TRAP.search(command):  # as `builtin exec` skips the alias too
        prepare += f"({_MARK}) 2>/dev/null; "
    if names := set(_DEFINES_AN_ALIASED_NAME.findall(command)):  # an alias would break the syntax
        prepare += f"builtin unalias {' '.join(names)}; "
    return _SCRIPT.replace("PREPARE", prepare)


class AsyncShell:
    """Made by `AsyncSandbox.shell`."""

    def __init__(self, sandbox: "AsyncSandbox", name: str, user: str) -> None:
        if not re.fullmatch(r"[\w-]{1,64}", name, re.ASCII):
            raise ValueError("a shell's name has up to 64 letters, digits, hyphens and underscores")
        self._sandbox, self._user = sandbox, user
        self._state_file = f"/tmp/.swarmbox-shell-{name}"
        self._turn = asyncio.Lock()
        self._killed_turn = ""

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
            await self._undo_killed()
            self._killed_turn = turn = secrets.token_hex(8)  # unless it is seen to end by itself
            writer = _WRITER.replace("TURN", turn)
            done = await self._sandbox.exec(
                ["bash", "-c", _script(command), "bash", self._state_file, writer, *pieces],
                shown_as=[command[:_SHOWN_CHARS]],
                timeout_s=timeout_s,
                stdin=stdin,
                user=self._user,
                max_output_bytes=max_output_bytes,
            )
            if done.reason is Reason.COMPLETED:
                self._killed_turn = ""
            elif _MAY_SKIP_THE_TRAP.search(command):  # at once: another process may run the next
                with contextlib.suppress(SwarmboxError):
                    await self._undo_killed()
            return done

    async def _undo_killed(self) -> None:
        if self._killed_turn:
            undo = ["bash", "-c", _UNDO, "bash", self._state_file, self._killed_turn]
            await self._sandbox.exec(undo, user=self._user, shown_as=["(undo the last)"])
            self._killed_turn = ""
