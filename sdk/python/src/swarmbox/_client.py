"""The way in to a cluster."""

import asyncio
import contextlib
import functools
import json
import os
import sys
import time
import uuid
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Self, TextIO

from ._build import Build
from ._errors import Unavailable, describe_progress
from ._execs import Execs
from ._group import ComposeFiles, Group, load
from ._inside import Inside
from ._logins import auth_for
from ._pause import send_dated
from ._progress import ImageProgress
from ._proto import api_pb2 as pb
from ._run import AsyncRun
from ._sandbox import AsyncSandbox
from ._saved import read_certificates, read_token
from ._scheduler import Credentials
from ._starts import Starts
from ._state import Limits
from ._transport import Transport, reading
from ._types import (
    Job,
    Page,
    SnapshotState,
    State,
    Status,
    default_isolation,
    from_result,
    from_status,
)
from ._waits import for_services

IDLE = Job([], idle=True)
_STORE_WAIT_S = 30
_PULL_WAIT_S = 0.5
_SNAPSHOT_WAIT_S = 2.0


class AsyncClient:
    """A connection to a cluster's schedulers, for use in one event loop."""

    def __init__(
        self,
        schedulers: str | Sequence[str] | None = None,
        *,
        token: str | None = None,
        ca_file: str | os.PathLike[str] | None = None,
        patience_s: float = 120,
    ) -> None:
        """Each argument left out is read from the environment.

        Args:
            schedulers: Addresses or URLs, in a list or with commas between (SWARMBOX_URL).
                Failing that, those of `swarmbox up` on this machine (in SWARMBOX_DIR, if set).
            token: The client's token, if the cluster needs one (SWARMBOX_TOKEN).
            ca_file: The certificate of the cluster's authority, for TLS (SWARMBOX_CA).
            patience_s: How long to retry with no progress before raising `Refused` or
                `Unavailable`. If no scheduler has ever answered, a call raises after 3 s.
        """
        schedulers = schedulers or os.environ.get("SWARMBOX_URL") or _local_schedulers()
        if isinstance(schedulers, str):
            schedulers = [address.strip() for address in schedulers.split(",")]
        ca_file = ca_file or os.environ.get("SWARMBOX_CA")
        ca = read_certificates(ca_file) if ca_file else None
        token = read_token(token) or None
        if token and not ca:
            raise ValueError("a token is sent only over TLS: give ca_file (SWARMBOX_CA) too")
        self._transport = Transport(schedulers, Credentials(token, ca), patience_s)
        self._inside = Inside(self._transport)
        self._execs = Execs(self._inside)
        self._starts = Starts(self._transport, self.attach)
        self._has_credentials = bool(token)

    def run(
        self,
        name: str | None = None,
        *,
        cursor: str = "",
        max_reruns: int = 2,
        key_retention_s: float = 900,
        priority: int = 0,
    ) -> AsyncRun:
        """Open a run, which groups jobs and scopes their keys.

        Args:
            name: Give one to resume, or so that cancelling also kills what others put in the run.
            cursor: A saved `run.cursor`, to resume from.
            max_reruns: How often a job whose sandbox was lost is run again before it is `Lost`.
                A trainer's own crashes do not count.
            key_retention_s: The cluster's `--retention`, if that is less than its default.
            priority: From 0 to 9. Jobs of a higher one get their tenant's room first.
        """
        limits = Limits(max_reruns, self._transport.patience_s, key_retention_s, priority)
        return AsyncRun(self._transport, name, cursor, limits, self._has_credentials)

    async def start(
        self, job: Job = IDLE, *, run: str = "default", progress: bool | None = None
    ) -> AsyncSandbox:
        """Start one sandbox. By default it idles for up to an hour, waiting for `exec`.

        On a full cluster it waits for as long as this client's other sandboxes keep ending.
        A group is returned once its services are up, and raises `ServiceFailed` if one fails.
        `progress` says whether to show a wait for its image; by default, only in a terminal.
        If this fails or is cancelled, any sandbox that it made is killed. A job that has a key can
        be started again to find it. So its sandbox is killed only if this was cancelled, and the
        client is closed before that.
        """
        with contextlib.closing(ImageProgress(progress)) as line:
            sandbox = await self._starts.start(job, run, line.show)
        try:
            if job.group:
                await for_services(sandbox)
        except BaseException:
            if not job.key:
                sandbox._kill_soon()
            raise
        return sandbox

    async def compose(
        self,
        files: ComposeFiles,
        *,
        main: str = "",
        directory: str | os.PathLike[str] = "",
        env: Mapping[str, str] | None = None,
        build_memory_mib: int = 0,
        progress: bool | TextIO | None = None,
    ) -> Group:
        """Read Compose files, build their images, and return them for `Job.group`.

        It needs the program swarmbox-compose. A key that is not served raises `ValueError`.

        Args:
            files: One, or several that are laid over each other.
            main: By default "main" or "default", or the only service that no other depends on.
            directory: Where relative paths start. By default, the first file's.
            env: Variables for the files, laid over this process's.
        """
        build = functools.partial(self.build, memory_mib=build_memory_mib, progress=progress)
        return await load(files, main, directory, env or {}, build)

    async def pull(
        self,
        image: str,
        registry_auth: tuple[str, str] | None = None,
        *,
        progress: bool | None = None,
    ) -> str:
        """Make an image ready ahead of its jobs, and return its digest."""
        auth = await asyncio.to_thread(auth_for, image, registry_auth)
        request = pb.PrepareImageRequest(image=image, registry_auth=auth, wait_s=_PULL_WAIT_S)
        with contextlib.closing(ImageProgress(progress)) as line:
            began = time.monotonic()
            while True:
                request.waited_s = time.monotonic() - began
                how = reading(_PULL_WAIT_S)
                status = await self._transport.call("PrepareImage", request, pb.Image, how)
                if status.HasField("pull"):
                    after = pb.CreateRequest(after_pull=status.pull)
                    self._transport.pulls[image] = after.SerializeToString()
                if status.ready:
                    return status.digest
                line.show(describe_progress(status))

    async def build(
        self,
        path: str | os.PathLike[str],
        *,
        dockerfile: str | os.PathLike[str] = "",
        build_args: Mapping[str, str] | None = None,
        target: str = "",
        tag: str = "",
        secrets: Mapping[str, bytes] | None = None,
        registry_auth: Mapping[str, tuple[str, str]] | None = None,
        allow_network: Sequence[str] | None = None,
        no_cache: bool = False,
        cpu_millis: int = 0,
        memory_mib: int = 0,
        disk_mib: int = 0,
        run: str = "",
        progress: bool | TextIO | None = None,
    ) -> str:
        """Make an image from a directory, and return its name, for `Job.image`.

        It raises `BuildFailed` if the Dockerfile is at fault. The limits are those of each RUN.

        Args:
            dockerfile: Absolute, or relative to `path`. By default "Dockerfile" or "dockerfile".
            tag: Also name it `build:TAG`, until another image gets that tag.
            secrets: By ID, for `RUN --mount=type=secret`.
            registry_auth: A user and a password for each registry, such as "ghcr.io".
                Others get what `docker login` has saved.
            allow_network: What a RUN may reach. By default, the permitted public hosts.
            progress: Whether or where to show the steps and their output. By default they go to
                stderr, if that is a terminal.
        """
        request = pb.BuildRequest(
            isolation=default_isolation(),
            run=run,
            build_args=build_args,
            target=target,
            tag=tag,
            secrets=secrets,
            allow_network=allow_network,
            no_network=allow_network is not None and not allow_network,
            no_cache_key=uuid.uuid4().hex if no_cache else "",
            cpu_millis=cpu_millis,
            memory_mib=memory_mib,
            disk_mib=disk_mib,
            ask_for_logins=True,
        )
        for registry, auth in (registry_auth or {}).items():
            entry = request.registry_auth[registry]
            entry.username, entry.password = auth
        if progress is None:
            progress = sys.stderr.isatty()
        log = sys.stderr if progress is True else progress or None
        return await Build(self._transport, Path(path), request, log).run(dockerfile)

    async def images(self) -> dict[str, str]:
        """Return the digest of each image that has been pulled or built, by its full name."""
        request, digests = pb.ListImagesRequest(), {}
        while True:
            how = reading(_STORE_WAIT_S)
            page = await self._transport.call("ListImages", request, pb.ListImagesResponse, how)
            digests.update({image.name: image.digest for image in page.images})
            if not page.next_page_token:
                return dict(sorted(digests.items()))
            request.page_token = page.next_page_token

    async def remove_image(self, image: str, registry_auth: tuple[str, str] | None = None) -> None:
        """Forget an image, or delete a snapshot. Its sandboxes go on."""
        auth = await asyncio.to_thread(auth_for, image, registry_auth)
        request = pb.RemoveImageRequest(image=image, registry_auth=auth, key=uuid.uuid4().hex)
        how = reading(_STORE_WAIT_S)
        await send_dated(
            request, lambda: self._transport.call("RemoveImage", request, pb.Empty, how)
        )

    def attach(self, sandbox_id: str) -> AsyncSandbox:
        """Use a sandbox that was started elsewhere."""
        starts = self._starts
        return AsyncSandbox(
            self._inside, self._execs, sandbox_id, starts.start_fork, starts.restart
        )

    async def snapshots(self, sandbox_id: str = "") -> Sequence[str]:
        """Return the names of the stored snapshots, or of one sandbox's."""
        request = pb.ListSnapshotsRequest(sandbox=sandbox_id)
        names: list[str] = []
        while True:
            how, reply = reading(_STORE_WAIT_S), pb.ListSnapshotsResponse
            page = await self._transport.call("ListSnapshots", request, reply, how)
            names += (snapshot.image for snapshot in page.snapshots)
            if not page.next_page_token:
                return sorted(names)
            request.page_token = page.next_page_token

    async def snapshot_state(self, image: str, *, wait_s: float = 0) -> SnapshotState:
        """Say where a snapshot is, after waiting for up to `wait_s` while it is pending."""
        until = time.monotonic() + wait_s
        while True:
            left_s = min(max(until - time.monotonic(), 0), _SNAPSHOT_WAIT_S)
            request = pb.GetSnapshotRequest(image=image, wait_s=left_s)
            found = await self._transport.call("GetSnapshot", request, pb.Snapshot, reading(left_s))
            if found.state != pb.Snapshot.pending or left_s < _SNAPSHOT_WAIT_S:
                return SnapshotState(pb.Snapshot.State.Name(found.state))

    async def read_feed(
        self,
        run: str,
        cursor: str = "",
        *,
        partition: int = 0,
        partitions: int = 1,
        wait_s: float = 0,
        partial: bool = False,
    ) -> Page:
        """Read a run's feed as it is, whoever submitted the jobs. Readers can split it in parts."""
        request = pb.ReadFeedRequest(
            run=run, cursor=cursor, partition=partition, partitions=partitions, wait_s=wait_s
        )
        request.partial = partial
        page = await self._transport.call("ReadFeed", request, pb.ReadFeedResponse, reading(wait_s))
        results = [from_result(result, result.key) for result in page.results]
        self._transport.pool.note_missing(page.missing)
        missing = tuple(page.missing.cells)
        return Page(results, list(page.lost), list(page.result_lost), page.cursor, missing)

    async def list(
        self,
        run: str = "default",
        *,
        labels: Mapping[str, str] | None = None,
        state: State | None = None,
    ) -> list[Status]:
        """Return a run's sandboxes that have all the labels. Those of the last 2 s may be missing.

        If older ones might be, because a worker or a cell is silent, this raises `Unavailable`.
        """
        wanted, found = dict(labels or {}), []
        request = pb.ListRequest(run=run, state=state, label=next(iter(wanted), ""), limit=10_000)
        while True:
            page = await self._transport.call("List", request, pb.ListResponse)
            if page.stale:
                raise Unavailable("a silent node could keep some sandboxes out of the list")
            statuses = map(from_status, page.sandboxes)
            found += [status for status in statuses if wanted.items() <= status.labels.items()]
            if not page.cursor:
                return found
            request.cursor = page.cursor

    async def close(self) -> None:
        """Kill the sandboxes and runs whose `with` blocks are still open, and disconnect."""
        await self._transport.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


def _local_schedulers() -> list[str]:
    state = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local/state")
    file = Path(os.environ.get("SWARMBOX_DIR") or state / "swarmbox") / "cluster.json"
    if not file.exists():
        raise ValueError(f"there is no {file}: run `swarmbox up`, or set SWARMBOX_URL")
    nodes = json.loads(file.read_text())["nodes"]
    return [node["url"] for node in nodes if node["role"] == "scheduler"]
