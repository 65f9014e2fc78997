"""Run many sandboxes on a Swarmbox cluster, and read every result.

The SDK is written once, for asyncio. `Client`, `Run`, `Sandbox` and `Command` are blocking views of
`AsyncClient`, `AsyncRun`, `AsyncSandbox` and `AsyncCommand`.
"""

from ._blocking import Client, Command, Run, Sandbox, Shell
from ._client import AsyncClient
from ._command import AsyncCommand
from ._errors import (
    BadRequest,
    BuildFailed,
    Conflict,
    Expired,
    Forbidden,
    NotFound,
    Refused,
    SandboxLost,
    ServiceFailed,
    SwarmboxError,
    Unauthenticated,
    Unavailable,
)
from ._group import Group
from ._logs import Stats
from ._run import AsyncRun
from ._sandbox import AsyncSandbox
from ._shell import AsyncShell
from ._types import (
    CommandRecord,
    ExecResult,
    Exit,
    Job,
    Lost,
    Outcome,
    Output,
    Page,
    Reason,
    Result,
    SnapshotState,
    State,
    Status,
    Usage,
)
from ._unscored import spoiled_trials

__all__ = [
    "AsyncClient",
    "AsyncCommand",
    "AsyncRun",
    "AsyncSandbox",
    "AsyncShell",
    "BadRequest",
    "BuildFailed",
    "Client",
    "Command",
    "CommandRecord",
    "Conflict",
    "ExecResult",
    "Exit",
    "Expired",
    "Forbidden",
    "Group",
    "Job",
    "Lost",
    "NotFound",
    "Outcome",
    "Output",
    "Page",
    "Reason",
    "Refused",
    "Result",
    "Run",
    "Sandbox",
    "SandboxLost",
    "ServiceFailed",
    "Shell",
    "SnapshotState",
    "State",
    "Stats",
    "Status",
    "SwarmboxError",
    "Unauthenticated",
    "Unavailable",
    "Usage",
    "spoiled_trials",
]
