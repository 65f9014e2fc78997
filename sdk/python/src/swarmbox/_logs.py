"""Looking into a sandbox: what its program prints, and what it uses."""

from collections.abc import AsyncGenerator
from dataclasses import dataclass, fields

from ._inside import Inside
from ._proto import api_pb2 as pb
from ._transport import reading
from ._types import Output

_FOLLOW_WAIT_S = 5.0
_STORING_WAIT_S = 1.0  # the platform waits so long for the result of a sandbox that has just ended


@dataclass(frozen=True, slots=True)
class Stats:
    """What a live sandbox uses, with all its commands, and its limits."""

    cpu_s: float
    """User and system time so far."""
    cpu_used_millis: float
    """In thousandths of a core, as is `cpu_millis`."""
    cpu_millis: int
    memory_used_mib: float
    """It leaves out `cached_mib`."""
    cached_mib: float
    """Files that the kernel drops from memory before it would kill anything."""
    peak_memory_mib: float
    memory_mib: int
    disk_used_mib: float
    disk_mib: int
    """0 if it has no disk, so that its files count as memory."""


async def read_logs(
    inside: Inside, sandbox_id: str, service: str, follow: bool
) -> AsyncGenerator[Output, None]:
    wait_s = _FOLLOW_WAIT_S if follow else 0
    request = pb.ReadLogsRequest(id=sandbox_id, service=service, wait_s=wait_s)
    how = reading(wait_s + _STORING_WAIT_S)
    while True:
        async with inside.calling(sandbox_id):
            logs = await inside.transport.call("ReadLogs", request, pb.Logs, how)
        request.stdout_offset += len(logs.stdout)
        request.stderr_offset += len(logs.stderr)
        if logs.stdout or logs.stderr:
            yield Output(logs.stdout, logs.stderr)
        if logs.ended or not (follow or logs.more):
            return


async def read_stats(inside: Inside, sandbox_id: str, service: str, window_s: float) -> Stats:
    request = pb.GetStatsRequest(id=sandbox_id, service=service, window_s=window_s)
    async with inside.calling(sandbox_id):
        stats = await inside.transport.call("GetStats", request, pb.Stats, reading(window_s))
    return Stats(*(getattr(stats, field.name) for field in fields(Stats)))
