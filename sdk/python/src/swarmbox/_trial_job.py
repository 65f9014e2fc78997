"""Makes a framework's task a job that behaves as its container would."""

import copy
import dataclasses
import os
import re
from collections.abc import Sequence

from ._logins import registry_of
from ._proto import api_pb2 as pb
from ._types import Job

# For a task that names no limit, and so has the whole host under Docker.
_CPU_REQUEST_MILLIS, _SPARE_CPU_MILLIS = 1000, 3000
DISK_WITH_NO_LIMIT_MIB, _DISK_REQUEST_MIB = 64 << 10, 4 << 10
_KEEPS_ALIVE = re.compile(
    r"((/usr)?/bin/)?((ba)?sh -c (exec )?)?(sleep (inf|infinity|\d{5,})|tail -f /dev/null)"
)


def with_defaults(job: Job) -> Job:
    """Return an idle copy, with a login, and with limits on CPU and disk if it names none."""
    job, has_image = dataclasses.replace(job, idle=True), bool(job.image or job.group)
    job.registry_auth = job.registry_auth or _login_for(job.image)
    if not job.cpu_millis:
        job.cpu_request_millis = job.cpu_request_millis or _CPU_REQUEST_MILLIS
        job.cpu_millis = job.cpu_request_millis + _SPARE_CPU_MILLIS
    if has_image and not job.disk_mib:
        job.disk_request_mib = job.disk_request_mib or _DISK_REQUEST_MIB
        job.disk_mib = max(job.disk_request_mib, DISK_WITH_NO_LIMIT_MIB)
    return job


def for_group(
    job: Job, entrypoint: Sequence[str] | None
) -> tuple[Job, pb.Service, Sequence[str] | None]:
    """Return a copy, its main service, and the entrypoint to run there if that is idle.

    Under Docker no program can kill a container's first process. So a main service whose
    command only keeps it alive is idle here, unless something waits for its entrypoint.
    """
    assert job.group
    job = dataclasses.replace(job, group=copy.deepcopy(job.group))
    assert job.group
    main, *others = job.group._message.services
    if login := _login_for(main.image):  # which no other registry may see
        for service in main, *others:
            if registry_of(service.image) == registry_of(main.image):
                service.registry_auth.username, service.registry_auth.password = login
    is_awaited = main.HasField("health_check") or any(
        dependency.service == main.name for other in others for dependency in other.depends_on
    )
    if _KEEPS_ALIVE.fullmatch(" ".join(main.command)) and not is_awaited:
        if entrypoint is None and main.entrypoint:
            entrypoint = [word for word in main.entrypoint if word]
        main.idle = True
        del main.command[:], main.entrypoint[:]
    return job, main, entrypoint


def _login_for(image: str) -> tuple[str, str] | None:
    if not registry_of(image) or "SWARMBOX_REGISTRY_USER" not in os.environ:
        return None
    return os.environ["SWARMBOX_REGISTRY_USER"], os.environ.get("SWARMBOX_REGISTRY_PASSWORD", "")
