"""What the adapters share, so that a model is scored for its own doing and for nothing else."""

from collections.abc import Sequence

from ._errors import Conflict, SandboxLost, spoiled
from ._types import MAX_FROZEN_S, ExecResult, Exit, Reason

_MAX_ARGUMENT_BYTES = 1 << 20  # more than Linux takes, and less than the platform does
_FAILED_TO_START_CODE = 127
# For a task that names no limit, and so has the whole host under Docker.
MEMORY_WITH_NO_LIMIT_MIB = 2048


def failure_to_start(command: Sequence[str]) -> ExecResult | None:
    """Return the result of a command that no program could be given, or None for any other.

    It is for an adapter whose commands a model writes. An error would spare the model its score.
    """
    for argument in command:
        try:
            size_bytes = len(argument.encode())
        except UnicodeEncodeError:
            problem = b"is not valid text"
        else:
            if size_bytes <= _MAX_ARGUMENT_BYTES and "\0" not in argument:
                continue
            problem = b"has a NUL in it" if "\0" in argument else b"is too long"
        stderr = b"swarmbox: the command %s\n" % problem
        return ExecResult(_FAILED_TO_START_CODE, Reason.FAILED_TO_START, b"", stderr, False)
    return None


def in_best_shell(command: str) -> list[str]:
    """Run it with bash if the sandbox has that, and otherwise with sh."""
    return ["sh", "-c", 'command -v bash >/dev/null && exec bash -c "$0"; exec sh -c "$0"', command]


def check_scorable(done: Exit) -> None:
    """Raise if a command's outcome is an operator's doing or the platform's.

    It is for an adapter that kills no command itself. A command that another in its sandbox kills
    has the reason `COMPLETED`.
    """
    if done.reason is Reason.KILLED:
        raise Conflict("the command was killed from outside its sandbox, or the sandbox has ended")
    if not done.scorable:
        raise delayed(done)


def delayed(done: Exit) -> SandboxLost:
    usage = done.usage
    if usage.frozen_s > MAX_FROZEN_S or done.unscorable == "frozen":
        return spoiled("frozen", f"the platform froze the command for {usage.frozen_s:.1f} s")
    return spoiled(
        "starved", f"the command was starved of a CPU or a disk for {usage.stalled_s:.1f} s"
    )
