"""A scheduler that comes back under its name, at another address."""

import asyncio
import socket

import grpc
import pytest

from swarmbox._scheduler import Credentials, _channel


class NameServer(asyncio.DatagramProtocol):
    """It first gives an address at which nothing listens, and then the right one."""

    transport: asyncio.DatagramTransport
    address = "127.0.0.2"

    def datagram_received(self, query: bytes, sender: tuple[str, int]) -> None:
        question, record = query[12 : query.index(0, 12) + 5], b""
        if question.endswith(b"\0\1\0\1"):  # of type A
            record = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(self.address)
            self.address = "127.0.0.1"
        counts = bytes([0, 1, 0, bool(record), 0, 0, 0, 0])
        self.transport.sendto(query[:2] + b"\x81\x80" + counts + question + record, sender)


@pytest.mark.anyio
async def test_a_name_is_soon_looked_up_again() -> None:
    server = grpc.aio.server()
    port = server.add_insecure_port("127.0.0.1:0")
    await server.start()
    loop, names = asyncio.get_running_loop(), NameServer()
    names.transport, _ = await loop.create_datagram_endpoint(lambda: names, ("127.0.0.1", 0))
    dns = f"dns://127.0.0.1:{names.transport.get_extra_info('sockname')[1]}"
    try:
        async with _channel(f"{dns}/scheduler.test.:{port}", Credentials(None, None)) as channel:
            await asyncio.wait_for(channel.channel_ready(), 25)  # by default gRPC takes 30 s
    finally:
        names.transport.close()
        await server.stop(None)
