"""What a trainer sends and gets back, and how each appears on the wire."""

import os
from collections.abc import Collection, Mapping, Sequence
from dataclasses import KW_ONLY, dataclass, field
from enum import StrEnum
from typing import Literal

from ._group import Group
from ._proto import api_pb2 as pb

TRY_LABEL = "swarmbox.try"
"""On a later try of a job, so that a trainer that resumes can find it in a list of sandboxes."""

MAX_FROZEN_S = 0.8
"""In a longer stop, a program's own timers may fire."""


def default_isolation() -> str:
    """Return that of every job, sandbox and build that names none."""
    return os.environ.get("SWARMBOX_ISOLATION", "")


class State(StrEnum):
    """A sandbox's state, which only moves forward."""

    ACCEPTED = "accepted"
    RUNNING = "running"
    EXITED = "exited"
    LOST = "lost"


class SnapshotState(StrEnum):
    """Where a snapshot is."""

    PENDING = "pending"
    """Only its worker has it. Sandboxes can already be started in it."""
    STORED = "stored"
    LOST = "lost"


class Reason(StrEnum):
    """Why a program ended."""

    COMPLETED = "completed"
    """By itself, with any exit code."""
    TIMEOUT = "timeout"
    OUT_OF_MEMORY = "out_of_memory"
    CPU_LIMIT = "cpu_limit"
    """It used more than its `cpu_time_s`."""
    KILLED = "killed"
    """A client killed it."""
    FAILED_TO_START = "failed_to_start"
    """It never ran; stderr says why."""


REASONS = {pb.Reason.Value(reason): reason for reason in Reason}


# Jobs and results are not frozen, which would make each several times slower to build.
@dataclass(slots=True)
class Job:
    """One sandbox to run. A limit that is left at 0 takes the cluster's default."""

    command: Sequence[str]
    _: KW_ONLY
    key: str | None = None
    """Names the job in its run: the same key always gives the same sandbox. Minted if not set."""
    labels: Mapping[str, str] = field(default_factory=dict)
    """Returned with the outcome."""
    env: Mapping[str, str] = field(default_factory=dict)
    stdin: bytes | str = b""
    files: Mapping[str, bytes | str] = field(default_factory=dict)
    """Written to the working directory before the command starts."""
    executable: Collection[str] = ()
    """Which of the files may be run."""
    output_files: Sequence[str] = ()
    """Files of the working directory to return in the result."""
    cpu_millis: int = 0
    """The most CPU that it can use. Default 1000."""
    cpu_request_millis: int = 0
    """The CPU that is reserved for it. Default `cpu_millis`."""
    full_cpu_request_millis: int = 0
    """What is reserved for it while an `exec` runs, which waits in turn for that."""
    memory_mib: int = 0
    """The most memory that it can use. Default 512."""
    memory_request_mib: int = 0
    """The memory that is reserved for it, above which it can be evicted. Default `memory_mib`."""
    cpu_time_s: float = 0
    """The CPU time that all its processes may use. By default there is no limit."""
    max_processes: int = 0
    """How many processes and threads it may have at once."""
    timeout_s: float = 0
    """Default 3600."""
    max_result_bytes: int = 0
    """Bounds stdout, stderr and output files together. Default 1 MiB, at most 16 MiB."""
    image: str = ""
    """An OCI image to run in. With an empty `command`, the image's own is run."""
    registry_auth: tuple[str, str] | None = field(default=None, repr=False)
    """A username and a password for the image's registry. Default: what `docker login` saved."""
    user: str = ""
    """Whom to run as, in place of the image's user."""
    disk_mib: int = 0
    """The quota for what is written to the image. Default 4096."""
    disk_request_mib: int = 0
    """The disk that is reserved for it. Default `disk_mib`."""
    isolation: str = ""
    """With "gvisor" it has a kernel of its own. Default: SWARMBOX_ISOLATION, or else the host's."""
    whole_image: bool = False
    """Start only once the worker has all of the image, so that no read waits for the network."""
    snapshot_at_exit: bool = False
    """Make an image of its files when it has ended. `Result.snapshot` names that."""
    snapshot_keep_s: float = 0
    """How long that image is kept. By default, as long as the run's results."""
    root: str = ""
    """A named root filesystem that workers were given."""
    writable_root: bool = False
    idle: bool = False
    """It has no command, and is there for `exec`. Only its timeout or a kill ends it."""
    allow_network: Sequence[str] = ()
    """The HOST:PORT destinations that it may connect to. By default it has no network."""
    preload: Sequence[str] = ()
    """Modules that workers may keep imported, for a command that begins with `python3`."""
    output_is_verdict: bool = False
    """Set it if you grade its output or files. A delay that may have fired its own timers then
    makes it unscorable, even if it exits with 0."""
    priority: int = 0
    """From 0 to 9: a higher one gets its tenant's room first. Default: its run's."""
    group: Group | None = None
    """Services to run together, in place of `image`. The limits are then each one's defaults. The
    command, if any, is the main one's, and so is the outcome. With `idle` the group outlives it."""


@dataclass(slots=True, unsafe_hash=True)
class Usage:
    """What a sandbox or a command used, and how the platform delayed it."""

    cpu_s: float = 0
    peak_memory_mib: float = 0
    stalled_s: float = 0
    """Time spent waiting for the platform. It has extended the timeout."""
    frozen_s: float = 0
    """The longest time for which the platform stopped its processes."""
    starved: bool = False
    """It was stalled so much that its own timers may have fired."""
    queued_s: float = 0
    """How long a command waited for its sandbox's full CPU request, before it began."""


@dataclass(slots=True, unsafe_hash=True)
class Exit:
    """How a program ended."""

    exit_code: int
    """The program's own, or 128 plus the signal that ended it."""
    reason: Reason
    _: KW_ONLY
    usage: Usage = field(default_factory=Usage, compare=False)
    memory_kills: int = field(default=0, compare=False)
    """For a command: how many of its sandbox's processes have been killed for memory so far."""
    unscorable: "LossCause | None" = field(default=None, compare=False)
    """Why it must not be scored: "frozen" or "starved"."""

    @property
    def scorable(self) -> bool:
        """False if the platform delayed it so much that its outcome says nothing about it."""
        return not self.unscorable

    @property
    def ok(self) -> bool:
        """It exited with 0, and that may be scored."""
        return self.reason is Reason.COMPLETED and self.exit_code == 0 and self.scorable


@dataclass(frozen=True, slots=True)
class Output:
    """A piece of what a command printed."""

    stdout: bytes
    stderr: bytes


@dataclass(slots=True, unsafe_hash=True)
class ExecResult(Exit):
    """How a command ended, and what it printed."""

    stdout: bytes
    stderr: bytes
    truncated: bool
    """Output was cut at its limit."""


@dataclass(slots=True)
class CommandRecord:
    """What a result keeps of one of its sandbox's commands."""

    number: int
    """Counted from 1, so a gap shows the commands that are left out."""
    command: list[str]
    """Long arguments are cut."""
    exit: Exit | None
    """None if it was running when its sandbox ended."""
    last_output: bytes
    """Up to 2 KiB, of both streams together."""
    output_dropped: bool = False
    """Its output was left out, to make room for later commands."""


@dataclass(slots=True)
class Result(ExecResult):
    """What a sandbox's program did, well or badly. This is the thing to score."""

    id: str
    key: str
    labels: dict[str, str]
    files: dict[str, bytes]
    duration_s: float
    image_digest: str = ""
    """Of the image that it ran in, if any."""
    unread_files: dict[str, str] = field(default_factory=dict)
    """Output files that may exist but could not be read, with why. Do not score them as absent."""
    snapshot: str = ""
    """The image that has its last files, if the job had `snapshot_at_exit`."""
    refused_destinations: tuple[str, ...] = ()
    """The first destinations that `allow_network` kept it from."""
    worker: str = ""
    commands: Sequence[CommandRecord] = ()
    """Within 128 KiB. Beyond that, old successes lose their output and then their place."""
    cold_reason: str = field(default="", compare=False)
    """Why a job with `preload` started a new interpreter all the same."""
    services: Mapping[str, ExecResult] = field(default_factory=dict)
    """How each of a group's that started ended, with the first 64 KiB that the others printed."""


LossCause = Literal[
    "lost", "result_lost", "killed", "frozen", "starved", "evicted", "snapshot_lost"
]


def spoiled_by(outcome: pb.Result | pb.ExecEvent.Exit) -> LossCause | None:
    """Return the delay that may explain an outcome, as its worker has named it."""
    if outcome.unscorable:
        return "starved" if outcome.unscorable == "starved" else "frozen"
    # Results that were stored before workers named it have only their usage.
    if outcome.usage.frozen_s > MAX_FROZEN_S:
        return "frozen"
    failed = outcome.exit_code != 0 and outcome.reason == pb.completed
    return "starved" if failed and outcome.usage.starved else None


@dataclass(frozen=True, slots=True)
class Lost:
    """A job with no result, through no fault of its program. It has no exit code to score."""

    id: str
    key: str
    labels: dict[str, str]
    cause: LossCause
    """Its worker went away before it exited, or before shipping its result; or it was killed; or
    its host froze it; or it failed while starved of a CPU or a disk; or it was evicted; or its
    image is a snapshot that was lost, and then it has no `id`."""


Outcome = Result | Lost


@dataclass(frozen=True, slots=True)
class Page:
    """A stretch of a run's feed. A result supersedes a loss of the same ID, in either order."""

    results: list[Result]
    lost: list[str]
    result_lost: list[str]
    cursor: str
    missing_cells: tuple[int, ...] = ()
    """With `partial`: those that were out of reach. Later pages will have their results."""


def to_bytes(data: bytes | str) -> bytes:
    if isinstance(data, bytes):
        return data
    return data.encode() if isinstance(data, str) else bytes(memoryview(data))


def to_argv(command: Sequence[str]) -> Sequence[str]:
    if isinstance(command, str):
        raise TypeError(f'a command is a list of arguments, such as ["sh", "-c", {command!r}]')
    return command


def from_usage(usage: pb.Usage) -> Usage:
    return Usage(
        usage.cpu_s,
        usage.peak_memory_mib,
        usage.stalled_s,
        usage.frozen_s,
        usage.starved,
        usage.queued_s,
    )


@dataclass(slots=True)
class Status:
    """One sandbox of a list. `client.attach(status.id)` gives the sandbox itself."""

    id: str
    state: State
    worker: str
    labels: dict[str, str]
    paused: bool = False


def from_status(sandbox: pb.Sandbox) -> Status:
    labels = {name: value for name, value in sandbox.labels.items() if name != TRY_LABEL}
    state = State(pb.State.Name(sandbox.state))
    return Status(sandbox.id, state, sandbox.worker, labels, sandbox.paused)


def from_exit(ending: pb.ExecEvent.Exit) -> Exit:
    return Exit(
        ending.exit_code,
        REASONS[ending.reason],
        usage=from_usage(ending.usage),
        memory_kills=ending.memory_kills,
        unscorable=spoiled_by(ending),
    )


def _from_record(record: pb.CommandRecord) -> CommandRecord:
    ending = from_exit(record.exit) if record.HasField("exit") else None
    output = record.last_output
    return CommandRecord(record.number, list(record.command), ending, output, record.output_dropped)


def from_service(service: pb.ServiceStatus) -> ExecResult:
    end = service.exit
    return ExecResult(
        end.exit_code,
        REASONS[end.reason],
        service.stdout,
        service.stderr,
        service.truncated,
        usage=from_usage(end.usage),
        unscorable=spoiled_by(end),
    )


def from_result(result: pb.Result, key: str) -> Result:
    labels, files, started_us = result.labels, result.files, result.started_us
    unread = result.unread_files
    return Result(
        result.exit_code,
        REASONS[result.reason],
        result.stdout,
        result.stderr,
        result.truncated,
        result.id,
        key,
        {name: labels[name] for name in labels if name != TRY_LABEL} if labels else {},
        {file.path: file.content for file in files} if files else {},
        (result.ended_us - started_us) / 1e6 if started_us else 0,
        result.image_digest,
        {file.path: file.error for file in unread} if unread else {},
        result.snapshot,
        refused_destinations=tuple(result.refused_destinations),
        worker=result.worker,
        cold_reason=result.cold_reason,
        services={s.name: from_service(s) for s in result.services if s.HasField("exit")},
        commands=tuple(map(_from_record, result.commands)),
        usage=from_usage(result.usage),
        unscorable=spoiled_by(result),
    )
