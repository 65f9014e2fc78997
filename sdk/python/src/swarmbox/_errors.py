"""One exception for each error code of the API."""

import os
import typing
from collections.abc import Iterable
from typing import cast

import grpc
from google.protobuf.any_pb2 import Any
from google.protobuf.empty_pb2 import Empty
from google.protobuf.unknown_fields import UnknownFieldSet

from ._proto import api_pb2 as pb


class SwarmboxError(Exception):
    """The platform could not do what was asked. A program's own failure is never one of these."""

    retryable = False
    retry_after_s = 0.0
    """How long the cluster asked to be left alone, if it did."""
    key: str | None = None
    """The job that it is about, if a run raised it for one job."""
    _scheduler_time_us = 0
    _cause = "other"
    """How a trial that it spoils is counted: an `Unscored.Cause` of the API."""


class BadRequest(SwarmboxError):
    """The request is wrong, and sending it again will not help."""

    cursor = ""
    """If a cell has been repaired: the cursor that reads only that cell's results again."""


class NotFound(SwarmboxError):
    """There is no such sandbox, result or file."""


class Conflict(SwarmboxError):
    """The key was used for a different job, or the sandbox has ended."""

    _cause = "killed"


class SandboxLost(SwarmboxError):
    """The platform lost or forgot the sandbox, or its result. Start another, with a new key."""

    _cause = "lost"
    cursor = ""
    """If the store lost part of a feed: the cursor from which to read the rest."""


class Expired(SwarmboxError):
    """It was kept for its retention, and is gone."""

    cursor = ""
    """If only a part of a feed has expired: the cursor from which to read the rest."""


class Refused(SwarmboxError):
    """There is no room. Nothing was started."""

    _cause = "waited"
    retryable = True


class ImageOnItsWay(Refused):
    """The job's image is being fetched. The SDK waits that out, so callers do not see this."""

    progress = ""


class Unavailable(SwarmboxError):
    """The outcome is unknown."""

    _cause = "waited"
    retryable = True


class SchedulerDown(Unavailable):
    """The outcome is unknown, because the connection broke or the scheduler fell silent."""


class ObjectFailing(Unavailable):
    """The store is failing one object. Its results come once that is mended."""


class Unauthenticated(SwarmboxError):
    """The token is missing or wrong."""


class Forbidden(SwarmboxError):
    """The caller, or the sandbox's user, may not do this."""


class ServiceFailed(Exception):
    """A group did not come up, as when a service never turned healthy. The message has its log.

    That is the task's error, and nothing to score. The platform's failure is a `SwarmboxError`.
    """


class BuildFailed(Exception):
    """A Dockerfile or its context is at fault. A failure of the platform is a `SwarmboxError`."""

    line = 0
    """From 1, or 0 if it is about no one line."""
    exit_code: int | None = None
    """If a RUN failed."""
    output = b""
    """The last 16 KiB that it printed."""

    @classmethod
    def _of(cls, failure: pb.BuildFailure) -> "BuildFailed":
        where = f"line {failure.line} of the Dockerfile: " if failure.line else ""
        output = failure.output.decode(errors="replace")
        error = cls(f"{where}{failure.message}\n{output}".rstrip())
        error.line, error.output = failure.line, failure.output
        if failure.HasField("exit"):
            error.exit_code = failure.exit.exit_code
        return error


_CODES = [
    (pb.Error.bad_request, grpc.StatusCode.INVALID_ARGUMENT, BadRequest),
    (pb.Error.not_found, grpc.StatusCode.NOT_FOUND, NotFound),
    (pb.Error.conflict, grpc.StatusCode.ALREADY_EXISTS, Conflict),
    (pb.Error.expired, grpc.StatusCode.OUT_OF_RANGE, Expired),
    (pb.Error.refused, grpc.StatusCode.RESOURCE_EXHAUSTED, Refused),
    (pb.Error.unauthenticated, grpc.StatusCode.UNAUTHENTICATED, Unauthenticated),
    (pb.Error.forbidden, grpc.StatusCode.PERMISSION_DENIED, Forbidden),
    (pb.Error.result_lost, grpc.StatusCode.DATA_LOSS, SandboxLost),
    (pb.Error.lost, grpc.StatusCode.DATA_LOSS, SandboxLost),
]
_BY_API_CODE = {code: kind for code, _, kind in _CODES}
_BY_GRPC_CODE = {code: kind for _, code, kind in _CODES}


_DETAILS = "grpc-status-details-bin"


def spoiled(cause: str, why: str) -> SandboxLost:
    error = SandboxLost(why)
    error._cause = cause
    return error


def mentions(message: str, number: int) -> bool:
    """Whether a message has the words for an errno."""
    return os.strerror(number).lower() in message.lower()


def describe_progress(image: pb.Image) -> str:
    text = f"{image.name}: {image.step}"
    if image.total_bytes:
        text += f", {image.done_bytes >> 20} of {image.total_bytes >> 20} MiB"
    return text


def from_answer(error: pb.Error) -> SwarmboxError:
    failure = _BY_API_CODE.get(error.code, Unavailable)(error.message)
    if error.HasField("image"):
        failure = ImageOnItsWay(error.message)
        failure.progress = describe_progress(error.image)
    if error.object_failing:
        failure = ObjectFailing(error.message)
    failure.retry_after_s, failure._scheduler_time_us = error.retry_after_s, error.scheduler_time_us
    if isinstance(failure, SandboxLost | Expired | BadRequest):
        failure.cursor = error.cursor
    return failure


def from_grpc(error: grpc.aio.AioRpcError) -> SwarmboxError:
    if sent := sent_error(error):
        return from_answer(sent)
    kind = _BY_GRPC_CODE.get(error.code(), Unavailable)
    if kind is Refused:
        kind = BadRequest  # gRPC itself says this of a message that is too large
    return kind(error.details() or error.code().name)


def from_scheduler(error: grpc.aio.AioRpcError) -> bool:
    """Tell a scheduler's answer from a timeout or a broken connection."""
    return _DETAILS in (error.trailing_metadata() or ())


def sent_error(error: grpc.aio.AioRpcError) -> pb.Error | None:
    """Unpack a google.rpc.Status, whose field 3 holds ours. That spares us a dependency."""
    if not from_scheduler(error):
        return None
    status = Empty.FromString(cast(bytes, error.trailing_metadata()[_DETAILS]))
    fields = cast(Iterable[typing.Any], UnknownFieldSet(status))
    details = [Any.FromString(f.data) for f in fields if f.field_number == 3]
    sent = pb.Error()
    return sent if any(detail.Unpack(sent) for detail in details) else None
