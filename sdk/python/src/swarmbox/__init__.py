"""Run many sandboxes on a Swarmbox cluster, and read every result.

The SDK is written once, for asyncio. `Client`, `Run` and `Sandbox` are blocking views of
`AsyncClient`, `AsyncRun` and `AsyncSandbox`.
"""

from ._blocking import Client, Run, Sandbox
from ._client import AsyncClient
from ._errors import (
    BadRequest,
    Conflict,
    Expired,
    Forbidden,
    NotFound,
    Refused,
    SandboxLost,
    SwarmboxError,
    Unauthenticated,
    Unavailable,
)
from ._run import AsyncRun
from ._sandbox import AsyncSandbox
from ._types import ExecResult, Exit, Job, Lost, Outcome, Output, Page, Reason, Result, State

__all__ = [
    "AsyncClient",
    "AsyncRun",
    "AsyncSandbox",
    "BadRequest",
    "Client",
    "Conflict",
    "ExecResult",
    "Exit",
    "Expired",
    "Forbidden",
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
    "State",
    "SwarmboxError",
    "Unauthenticated",
    "Unavailable",
]
