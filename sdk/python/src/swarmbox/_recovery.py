"""Going on from a sandbox whose machine was taken away."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass, replace
from typing import TYPE_CHECKING

from ._errors import SandboxLost
from ._proto import api_pb2 as pb
from ._types import Job

if TYPE_CHECKING:
    from ._sandbox import AsyncSandbox

_WHAT_IS_LEFT = {
    pb.Notice.saved: ". Its processes were not kept, and `recover()` goes on from its files",
    pb.Notice.no_time: ", and there was no time to store its files",
    pb.Notice.no_image: ", and only the files of a sandbox in an image can be kept",
}


def loss_of(sandbox: pb.Sandbox) -> SandboxLost:
    if not sandbox.HasField("notice"):
        return SandboxLost(f"sandbox {sandbox.id} was lost")
    left = _WHAT_IS_LEFT.get(sandbox.notice.outcome, ", and no snapshot could be taken of it")
    return SandboxLost(f"sandbox {sandbox.id} was lost: its machine was taken away{left}")


@dataclass(frozen=True, slots=True)
class Origin:
    """What a sandbox was started from. `inherited` is a fork's encoded request."""

    job: Job
    inherited: bytes = b""

    def after(self, notice: pb.Notice) -> "Origin":
        """Return the same in the snapshot, whose files must not be written over."""
        job = replace(self.job, key=notice.snapshot, image=notice.snapshot, registry_auth=None)
        job = replace(job, files={}, executable=())
        inherited = pb.CreateRequest.FromString(self.inherited)
        if notice.network_was_set:
            job = replace(job, allow_network=())
            inherited.ClearField("allow_network")
        return Origin(job, inherited.SerializeToString(deterministic=True))


Restart = Callable[[Origin, str], Awaitable["AsyncSandbox"]]
