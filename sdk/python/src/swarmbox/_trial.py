"""One sandbox in the place of a framework's container. The adapters are thin layers over this."""

import asyncio
import contextlib
import copy
import dataclasses
import errno
import time
from collections.abc import AsyncIterator, Sequence
from pathlib import Path
from typing import Unpack

from . import _unscored
from ._adapters import MEMORY_WITH_NO_LIMIT_MIB, check_scorable, failure_to_start
from ._client import AsyncClient
from ._errors import BadRequest, Conflict, Forbidden, NotFound, SwarmboxError, spoiled
from ._execs import ExecOptions
from ._packing import Packing, Timers
from ._proto import api_pb2 as pb
from ._sandbox import AsyncSandbox
from ._trial_files import TrialFiles
from ._trial_job import for_group, with_defaults
from ._types import MAX_FROZEN_S, ExecResult, Exit, Job, Reason, Usage, from_usage

MAX_OUTPUT_BYTES = 16 << 20
WEB_PORTS = 80, 443
_ASK_CAUSE_S, _PROOF_S = 1.0, 10.0
_MIN_SPARE_MIB = 64
_UNFIT = "no worker has"
# A framework's timers run on while a trial waits for the platform.
_MAX_WAIT_S, _MAX_WAITING_SHARE = 5.0, 0.1
# It prints the user and group that a missing directory is to have.
_OWNER_IF_MISSING = (
    '[ -d "$0" ] || while read -r name id _; do case $name in Uid:|Gid:) echo "$id";; esac; '
    "done </proc/self/status"
)
_ENDED = "the sandbox has ended"
_RAN_OUT = f"{_ENDED}, since its programs ran out of memory"
_MAIN_ENDED = f"{_ENDED}, since its main service's program has"
_KILLED_CODE = 137


class RanOut(FileNotFoundError):
    """Programs have ended their own sandbox, as a memory hog does under gVisor.

    That spoils no trial, or it would spare the model its score. From then on each command is
    killed, no file is found, and what is written is dropped.
    """


class Mark:
    """Says why a trial must not be scored, if it must not. Its sandboxes share one."""

    def __init__(self) -> None:
        self.error: SwarmboxError | None = None
        self.has_begun = self.is_counted = False
        self.cut_short: dict[Path, str] = {}
        """Downloads that lack files for want of room on this machine, with their sandboxes."""

    def spoil(self, error: SwarmboxError) -> None:
        self.error = self.error or copy.copy(error)

    def check(self) -> None:
        if self.error:
            raise copy.copy(self.error)


class Trial:
    """Once the platform has spoiled a trial, every later call raises.

    A framework may cancel the call that was spoiled, or catch its error and go on. Its grader must
    then fail too.
    """

    def __init__(self, run: str, no_memory_limit: str, *, ends_with_main: bool = False) -> None:
        """`no_memory_limit` begins the error for a task that needed more than it was given.

        With `ends_with_main`, a group whose main service has ended itself counts as `RanOut`.
        """
        self._ends_with_main = ends_with_main
        self.mark = Mark()
        self.sandbox_id = self.workdir = ""
        self._run, self._no_memory_limit = run, no_memory_limit
        self._client: AsyncClient | None = None
        self._loop: asyncio.AbstractEventLoop | None = None
        self._was_cancelled = self._must_audit_first = self.has_run_out = self._is_group = False
        self._full_cpu_millis = self._idle_cpu_millis = 0  # the first is 0 unless it is packed
        self._timers, self._lost_in_queue_s = Timers(), 0.0
        self._own_memory_limit_mib = 0  # if the task names none
        self._limited_services: set[str] = set()  # those that do name one
        self._started_at = self._waited_before_s = 0.0
        self.files = TrialFiles(self)

    @property
    def client(self) -> AsyncClient:
        """A client belongs to one event loop, and some frameworks make a loop for each call."""
        if not self._client or self._loop is not asyncio.get_running_loop():
            self._waited_before_s = self._waited_s
            self._client, self._loop = AsyncClient(), asyncio.get_running_loop()
        return self._client

    @property
    def sandbox(self) -> AsyncSandbox:
        if not self.sandbox_id:
            raise RuntimeError("the environment has not been started")
        return self.client.attach(self.sandbox_id)

    async def start(
        self,
        job: Job,
        workdir: str | None,
        default_workdir: str = "",
        *,
        spare_memory_mib: int = MEMORY_WITH_NO_LIMIT_MIB,
        packing: Packing | None = None,
    ) -> AsyncSandbox:
        """`default_workdir` is used if neither `workdir` nor the image names one.

        A job that names no limit on memory may use `spare_memory_mib` beyond its request.
        `packing` is by default that of SWARMBOX_PACK. A group of services is not packed.
        """
        packing = Packing() if job.group else packing or Packing.from_environment()
        self._begin()
        job, has_image = with_defaults(job), bool(job.image or job.group)
        if job.group:
            self._is_group = True
            self._limited_services = {s.name for s in job.group._message.services if s.memory_mib}
        try:
            sandbox = await self._create(job, spare_memory_mib, packing)
        except SwarmboxError as error:
            await self._count(error, self.client, "")
            raise
        self.sandbox_id, self._started_at = sandbox.id, time.monotonic()
        self._waited_before_s -= self._waited_s  # a wait for room takes none of the agent's time
        self.workdir = workdir or ""
        if default_workdir and not workdir:
            images = (await self._prepare('printf %s "$PWD"')).stdout.decode()
            self.workdir = default_workdir if images == "/" else images
        if self.workdir:
            await self._make_workdir(self.workdir, "root" if has_image else "")
        return sandbox

    async def start_group(
        self,
        job: Job,
        workdir: str | None,
        *,
        entrypoint: Sequence[str] | None = None,
        spare_memory_mib: int = MEMORY_WITH_NO_LIMIT_MIB,
    ) -> None:
        """`entrypoint` takes the place of an idle main service's."""
        job, main, entrypoint = for_group(job, entrypoint)
        sandbox = await self.start(job, workdir, spare_memory_mib=spare_memory_mib)
        if main.idle:
            await sandbox.run_entrypoint(entrypoint)

    async def _create(self, job: Job, spare_memory_mib: int, packing: Packing) -> AsyncSandbox:
        """A limit must fit a worker, so one that the task has not named shrinks until it does."""
        names_limit = bool(job.memory_mib)
        while True:
            if not names_limit:
                job.memory_mib = job.memory_request_mib + spare_memory_mib
                self._own_memory_limit_mib = job.memory_mib
            packed = packing.apply(job)
            self._full_cpu_millis = packed.full_cpu_request_millis
            self._idle_cpu_millis = packed.cpu_request_millis or packed.cpu_millis
            try:
                return await self.client.start(packed, run=self._run, progress=False)
            except BadRequest as error:
                spare_memory_mib //= 2
                if names_limit or spare_memory_mib < _MIN_SPARE_MIB or _UNFIT not in str(error):
                    raise

    async def _prepare(self, script: str, *arguments: str, user: str = "") -> ExecResult:
        return await self.exec(["sh", "-c", script, *arguments], user=user, output_is_verdict=False)

    async def _make_workdir(self, path: str, maker: str) -> None:
        done = await self._prepare(_OWNER_IF_MISSING, path)
        if owner := ":".join(done.stdout.decode().split()):
            make = 'mkdir -p -- "$0"' + (' && chown -- "$1" "$0"' if maker else "")
            done = await self._prepare(make, path, owner, user=maker)
        if not done.ok:
            raise OSError(f"cannot make {path}: {done.stderr.decode(errors='replace')}")

    async def stop(self, *_: object) -> None:
        sandbox_id, self.sandbox_id = self.sandbox_id, ""
        client, self._client = self.client, None
        async with client, client.attach(sandbox_id) if sandbox_id else contextlib.nullcontext():
            if self.mark.error and not self.mark.is_counted:
                await self._count(self.mark.error, client, sandbox_id)

    __aexit__ = stop

    def _begin(self) -> None:
        if not self.mark.has_begun:
            self.mark.has_begun = True
            _unscored.count_trial(self._run)

    async def _count(self, error: SwarmboxError, client: AsyncClient, sandbox_id: str) -> None:
        self._begin()  # if its image could not be had
        self.mark.is_counted = True
        cause = error._cause if sandbox_id else "not_started"
        if cause == "lost":  # a program can bring an eviction on itself, so those are told apart
            with contextlib.suppress(SwarmboxError, TimeoutError):
                async with asyncio.timeout(_ASK_CAUSE_S):
                    if (await client.attach(sandbox_id)._get()).HasField("eviction"):
                        cause = "evicted"
        _unscored.count_spoiled_trial(self._run, cause, str(error))
        await _unscored.report(client._transport, self._run, {}, {cause: 1})

    @contextlib.asynccontextmanager
    async def calling(self, service: str = "") -> AsyncIterator[AsyncSandbox]:
        """Surround every use of the sandbox."""
        self.mark.check()
        try:
            if self._must_audit_first:  # a later wait for a turn has fired no timer
                await self.audit()
            sandbox = self.sandbox
            try:
                async with self._keeping_time():
                    yield sandbox.service(service) if service else sandbox
            except (BadRequest, Conflict, Forbidden, NotFound, OSError) as error:
                if isinstance(error, Conflict) and str(error) == _ENDED and not self._is_group:
                    await sandbox.result()  # until then it can be inspected as if it lived
                await self.audit()  # the sandbox's own state may explain these
                if self.has_run_out:
                    raise RanOut(
                        errno.ENOENT, _MAIN_ENDED if self._is_group else _RAN_OUT
                    ) from error
                raise
            await self.audit()
        except asyncio.CancelledError:
            self.note_timeout()
            raise
        except SwarmboxError as error:
            if not isinstance(error, BadRequest | Conflict | Forbidden | NotFound):
                self.mark.spoil(error)
            raise

    @contextlib.asynccontextmanager
    async def changing(self, service: str = "") -> AsyncIterator[AsyncSandbox]:
        """Surround a call that returns nothing, in place of `calling`."""
        with contextlib.suppress(RanOut):
            async with self.calling(service) as sandbox:
                yield sandbox

    def note_timeout(self) -> None:
        """A framework's timer has fired, which counted the platform's delays."""
        self._was_cancelled, self._must_audit_first = True, bool(self._full_cpu_millis)

    def _keeping_time(self) -> contextlib.AbstractAsyncContextManager[None]:
        async def queued_s() -> float:
            return (await self.sandbox._inspect()).usage.queued_s

        return (
            self._timers.watching(queued_s) if self._full_cpu_millis else contextlib.nullcontext()
        )

    @contextlib.asynccontextmanager
    async def at_full_request(self) -> AsyncIterator[None]:
        """For a grader, which must keep its CPU however long it sleeps."""
        if not self._full_cpu_millis:
            yield
            return
        try:
            async with self.changing() as sandbox:
                await sandbox.set_cpu_request(self._full_cpu_millis)
            yield
        finally:
            with contextlib.suppress(SwarmboxError):  # the next call then fails too
                if not self.mark.error:
                    await self.sandbox.set_cpu_request(self._idle_cpu_millis)

    async def audit(self) -> None:
        """Raise if anything that has befallen the sandbox, in a call or between two, spoils it."""
        if not self.sandbox_id:  # a call in the background has ended with it
            return
        try:
            usage, kills_at_own_limit = await self._look()
        except SwarmboxError as error:
            self.mark.spoil(error)
            raise
        lived_s = time.monotonic() - self._started_at
        waited_s, allowed_s = self._waited_s, _MAX_WAIT_S
        if self._must_audit_first:
            self._must_audit_first = False
            self._lost_in_queue_s = usage.queued_s - self._timers.made_up_s
        self._timers.postpone(usage.queued_s)
        if self._was_cancelled:  # a timer has fired, and a stall does not extend a framework's
            waited_s, allowed_s = waited_s + usage.stalled_s + self._lost_in_queue_s, MAX_FROZEN_S
        if usage.frozen_s > MAX_FROZEN_S:
            self._lose("frozen", f"the platform froze the sandbox for {usage.frozen_s:.1f} s")
        elif waited_s > max(allowed_s, _MAX_WAITING_SHARE * lived_s):
            why = f"the trial waited for the platform for {waited_s:.1f} s of {lived_s:.1f}"
            self._lose("starved" if waited_s > 2 * self._waited_s else "waited", why)
        elif kills_at_own_limit and self._own_memory_limit_mib:
            why = f"{self._no_memory_limit}, and needed over {self._own_memory_limit_mib} MiB"
            self._lose("memory", why)
        self.mark.check()

    async def _look(self) -> tuple[Usage, int]:
        """Return its usage, and its kills at limits on memory that none of its services names.

        Raise if it has ended, unless for want of memory. No program can end it otherwise.
        """
        try:
            details = await self.sandbox._inspect()
        except Conflict:
            result = None if self._is_group else await self.sandbox.result()
            if not (result and result.reason is Reason.OUT_OF_MEMORY):
                raise
            check_scorable(result)
            self.has_run_out = True
            return result.usage, 1
        if self._ends_with_main and self._is_group and _has_ended_itself(details.services[0]):
            self.has_run_out = True
        at_tasks = (s.memory_kills for s in details.services if s.name in self._limited_services)
        return from_usage(details.usage), details.memory_kills - sum(at_tasks)

    def check(self, done: Exit) -> None:
        """Raise if a command's outcome spoils the trial."""
        try:
            check_scorable(done)
        except SwarmboxError as error:
            self.mark.spoil(error)
        self.mark.check()

    async def exec(
        self,
        command: Sequence[str],
        *,
        max_output_bytes: int = MAX_OUTPUT_BYTES,
        service: str = "",
        proof_of_success: str = "",
        **options: Unpack[ExecOptions],
    ) -> ExecResult:
        """As under Docker, a server that it starts outlives its timeout or its cancellation.

        Unless its adapter knows better, it may be a test runner that only prints its failures.
        A starved one that exits with 0 is scored if the script `proof_of_success` then does too.
        """
        options.setdefault("kill_scope", "process")
        options.setdefault("output_is_verdict", True)
        try:
            async with self.calling(service) as sandbox:
                done = failure_to_start(command) or await sandbox.exec(
                    command, max_output_bytes=max_output_bytes, **options
                )
                if done.reason is Reason.KILLED:
                    await self.audit()  # its programs may have ended the sandbox
                    if self._is_group and _has_ended_itself(
                        await _status_after_kill(sandbox, service)
                    ):
                        done = dataclasses.replace(done, reason=Reason.COMPLETED)
                elif done.unscorable == "starved":
                    await self.audit()  # a cause that a rerun would meet again is the one to name
                    if not done.exit_code and await _proves(sandbox, proof_of_success):
                        done = dataclasses.replace(done, unscorable=None)
                if not self.has_run_out:
                    self.check(done)
        except RanOut as error:
            stderr = f"swarmbox: {error.strerror}\n".encode()
            return ExecResult(_KILLED_CODE, Reason.OUT_OF_MEMORY, b"", stderr, False)
        return done

    @property
    def _waited_s(self) -> float:
        return self._waited_before_s + (self._client._transport.waited_s if self._client else 0)

    def _lose(self, cause: str, why: str) -> None:
        self.mark.spoil(spoiled(cause, why))


async def _status_after_kill(sandbox: AsyncSandbox, service: str) -> pb.ServiceStatus:
    """A service's end kills its commands, and their exits can come before its status shows it."""
    with contextlib.suppress(BadRequest):  # which comes only once the status does
        await sandbox.exec(["true"], timeout_s=_PROOF_S)
    return next(s for s in (await sandbox._inspect()).services if service in ("", s.name))


def _has_ended_itself(service: pb.ServiceStatus) -> bool:
    """A model can bring that about, as with `pkill`, so it must not be spared its score."""
    return service.exit.reason in (pb.completed, pb.out_of_memory) and not service.exit.unscorable


async def _proves(sandbox: AsyncSandbox, script: str) -> bool:
    return bool(script) and (await sandbox.exec(["sh", "-c", script], timeout_s=_PROOF_S)).ok


def as_text(done: ExecResult) -> tuple[int, str, str]:
    """Return its exit code, stdout and stderr. A command whose output was cut has failed."""
    stdout, stderr = done.stdout.decode(errors="replace"), done.stderr.decode(errors="replace")
    if done.truncated:
        stderr += f"\n[swarmbox: the output was cut at {MAX_OUTPUT_BYTES} bytes]\n"
        return done.exit_code or 1, stdout, stderr
    return done.exit_code, stdout, stderr
