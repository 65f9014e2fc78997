"""A deployment for SWE-ReX. Its server runs in a sandbox, and is reached through the port proxy."""

import asyncio
import contextlib
import dataclasses
import logging
import secrets
from collections.abc import Awaitable, Callable
from functools import partial
from http import HTTPStatus
from typing import Any

import aiohttp
from swerex.deployment.abstract import AbstractDeployment
from swerex.deployment.hooks.abstract import CombinedDeploymentHook, DeploymentHook
from swerex.exceptions import DeploymentNotStartedError
from swerex.runtime.abstract import IsAliveResponse
from swerex.runtime.remote import RemoteRuntime

from ._errors import Conflict, SwarmboxError, spoiled
from ._port_route import PortRoute
from ._sandbox import AsyncSandbox
from ._saved import read_token
from ._trial import Trial
from ._types import Job

_PORT = 8880  # tasks often need 8000 for themselves
_POLL_S = 0.05
# The server logs each request, and would wait if nobody read that.
_SERVE = f'"$@" --host 127.0.0.1 --port {_PORT} --auth-token "$0" 2>&1 | tail -c 2000'
_EXIT_AS_TOLD = 'read -r code; exit "$code"'
_LONGEST_S = 7 * 24 * 3600  # a command that has a timeout keeps its full CPU request for longer


class SwarmboxDeployment(AbstractDeployment):  # type: ignore[misc]
    """One sandbox, on the cluster in SWARMBOX_URL.

    `job` gives its image, limits and network. `server` is SWE-ReX's command in that image.
    """

    def __init__(
        self,
        job: Job,
        *,
        server: tuple[str, ...] = ("swerex-remote",),
        startup_timeout_s: float = 180,
        run: str = "swe-rex",
    ) -> None:
        self.logger = logging.getLogger(__name__)
        self._job, self._server, self._startup_timeout_s = job, server, startup_timeout_s
        self._trial = Trial(run, "the job names no memory_mib")
        self._hooks = CombinedDeploymentHook()
        self._runtime: _Runtime | None = None

    def add_hook(self, hook: DeploymentHook) -> None:
        self._hooks.add_hook(hook)

    @property
    def runtime(self) -> RemoteRuntime:
        if not self._runtime:
            raise DeploymentNotStartedError
        return self._runtime

    @property
    def sandbox(self) -> AsyncSandbox:
        return self._trial.sandbox

    async def is_alive(self, **options: Any) -> IsAliveResponse:
        return await self.runtime.is_alive(**options)

    async def start(self) -> None:
        try:
            self._hooks.on_custom_step("Starting the sandbox")
            # Any command may be a grader, which a wait for the image would spoil.
            job = dataclasses.replace(self._job, whole_image=bool(self._job.image))
            await self._trial.start(job, None)
            self._hooks.on_custom_step("Starting runtime")
            async with asyncio.timeout(self._startup_timeout_s):
                self._runtime = await self._serve()
        except BaseException:
            await self.stop()
            raise

    async def stop(self) -> None:
        self._runtime = None
        await self._trial.stop()

    async def _serve(self) -> "_Runtime":
        sandbox, token = self._trial.sandbox, secrets.token_hex(16)
        runtime = _Runtime(self._trial, await sandbox.url(_PORT), token)
        server = await sandbox.spawn(["sh", "-c", _SERVE, token, *self._server])
        ended = asyncio.create_task(server.wait())
        try:
            while not await runtime.is_alive():
                await asyncio.wait([ended], timeout=_POLL_S)
                if ended.done():
                    said = ended.result().stdout.decode(errors="replace")
                    raise OSError(f"SWE-ReX's server has ended: {said}")
        finally:
            ended.cancel()
        return runtime


class _Runtime(RemoteRuntime):  # type: ignore[misc]
    def __init__(self, trial: Trial, url: str, token: str) -> None:
        super().__init__(host=url.rstrip("/"), port=None, auth_token=token, timeout=10)
        self._trial = trial

    @property
    def _headers(self) -> dict[str, str]:
        token = read_token()
        return {**super()._headers, **({"Swarmbox-Token": token} if token else {})}

    async def is_alive(self, *, timeout: float | None = None) -> IsAliveResponse:  # noqa: ASYNC109
        if self._trial.sandbox_id:
            with contextlib.suppress(SwarmboxError, TimeoutError):  # the request then says so too
                async with asyncio.timeout(self._get_timeout(timeout)):
                    await self._choose_route(self._trial.sandbox)
        return await super().is_alive(timeout=timeout)

    async def upload(self, request: Any) -> Any:
        return await self._call(partial(super().upload, request))

    async def _request(self, *args: Any, **kwargs: Any) -> Any:
        return await self._call(partial(super()._request, *args, **kwargs))

    async def _call(self, request: Callable[[], Awaitable[Any]]) -> Any:
        """The server keeps its own timers. The worker judges a command that ends alike."""
        async with self._trial.calling() as sandbox:
            beside = await sandbox.spawn(
                ["sh", "-c", _EXIT_AS_TOLD],
                open_stdin=True,
                timeout_s=_LONGEST_S,
                output_is_verdict=True,
            )
            failed = True
            try:
                response = await self._send(sandbox, request)
                failed = bool(getattr(response, "exit_code", 0))
                return response
            finally:
                with contextlib.suppress(Conflict):  # the agent has killed it
                    await beside.write(b"%d\n" % failed, close=True)
                self._trial.check(await beside.wait())

    async def _choose_route(self, sandbox: AsyncSandbox) -> PortRoute:
        """A request reads its host before it first waits, so those that overlap keep their own."""
        route = await PortRoute.find(sandbox)
        self._config.host = route.url(_PORT).rstrip("/")
        return route

    async def _send(self, sandbox: AsyncSandbox, request: Callable[[], Awaitable[Any]]) -> Any:
        """A request that the platform broke may have run, so it is not sent again."""
        route = await self._choose_route(sandbox)
        watch = asyncio.create_task(route.watch())
        try:
            return await request()
        except aiohttp.ClientError as error:
            # A server that the agent has killed can break a large request's connection too.
            was_cut = isinstance(error, aiohttp.ClientConnectionError)
            if (
                _is_schedulers_failure(error)
                or await route.is_broken()
                or (was_cut and not await self._server_has_ended(sandbox))
            ):
                why = spoiled(
                    "waited", f"the platform broke a request to SWE-ReX's server: {error}"
                )
                self._trial.mark.spoil(why)
                raise why from error
            raise
        finally:
            watch.cancel()

    async def _server_has_ended(self, sandbox: AsyncSandbox) -> bool:
        """It answers nothing while it runs a command, so only a scheduler's 404 shows that."""
        await self._choose_route(sandbox)
        return "Status code 404" in (await super().is_alive()).message


def _is_schedulers_failure(error: aiohttp.ClientError) -> bool:
    """The agent can cause its 404 and its 409, by killing the server."""
    return (
        isinstance(error, aiohttp.ClientResponseError)
        and error.status in (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.SERVICE_UNAVAILABLE)
        and "Swarmbox-Source" not in (error.headers or {})
    )
