"""A TCP proxy in front of a scheduler, which delays, cuts and resets calls."""

import asyncio
import contextlib
import random
from collections.abc import AsyncIterator


class Proxy:
    """It never alters or reorders the bytes of a connection.

    A request that has `marker` in it is held, and its client's connection is broken. The scheduler
    does not hear of that, and gets the request at `release`.
    """

    def __init__(self, target: str, seed: int, fault_share: float) -> None:
        self.url = ""
        self.marker = b""
        self.repeats = False
        """Every request that has the marker is held, and not only the first."""
        self.holding = asyncio.Event()
        self.passing_answers = asyncio.Event()
        self.passing_answers.set()
        self.fault_share = fault_share
        """Of the pieces that pass, so many are delayed, held or lost with their connection."""
        self._host, _, self._port = target.rpartition("/")[2].partition(":")
        self._random = random.Random(seed)
        self._held: list[tuple[asyncio.StreamWriter, bytes]] = []
        self._writers: list[asyncio.StreamWriter] = []

    def cut_all(self) -> None:
        for writer in self._writers:
            writer.transport.abort()

    async def release(self) -> None:
        """Let the held requests arrive, and give them a moment to land."""
        held, self._held = self._held, []
        for server, request in held:
            server.write(request)
        await asyncio.sleep(0.3 if held else 0)

    async def _serve(self, requests: asyncio.StreamReader, client: asyncio.StreamWriter) -> None:
        answers, server = await asyncio.open_connection(self._host, self._port)
        self._writers += client, server
        await asyncio.gather(
            self._pass_requests(requests, client, server),
            self._pass_answers(answers, client),
            return_exceptions=True,
        )

    async def _pass_requests(
        self,
        requests: asyncio.StreamReader,
        client: asyncio.StreamWriter,
        server: asyncio.StreamWriter,
    ) -> None:
        while piece := await requests.read(1 << 20):
            marked = self.marker and self.marker in piece
            if marked or await self._breaks():
                self.marker = b"" if marked and not self.repeats else self.marker
                if marked:
                    piece += await _rest_of(requests)
                self._held.append((server, piece))
                self.holding.set()
                client.transport.abort()
                return
            server.write(piece)
        server.transport.abort()

    async def _pass_answers(
        self, answers: asyncio.StreamReader, client: asyncio.StreamWriter
    ) -> None:
        while piece := await answers.read(1 << 20):
            await self.passing_answers.wait()
            if await self._breaks():
                client.transport.abort()
            if not client.is_closing():
                client.write(piece)

    async def _breaks(self) -> bool:
        if self._random.random() < self.fault_share:
            await asyncio.sleep(self._random.uniform(0, 0.05))
        return self._random.random() < self.fault_share


async def _rest_of(requests: asyncio.StreamReader) -> bytes:
    """A request may be written in several pieces."""
    rest = b""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(0.05):
            while piece := await requests.read(1 << 20):
                rest += piece
    return rest


@contextlib.asynccontextmanager
async def proxy_to(target: str, *, seed: int = 0, fault_share: float = 0) -> AsyncIterator[Proxy]:
    proxy = Proxy(target, seed, fault_share)
    server = await asyncio.start_server(proxy._serve, "127.0.0.1", 0)
    proxy.url = f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"
    try:
        yield proxy
    finally:
        server.close()
        proxy.cut_all()
