"""A proxy that can make one request arrive late."""

import contextlib
import socket
import struct
import threading
import time

from .script import background, need

READ_BYTES = 1 << 20


class Proxy:
    """A TCP proxy in front of a scheduler. It never alters or reorders a connection's bytes."""

    def __init__(self, scheduler):
        self._target = (scheduler.host, scheduler.port)
        self._marker = None
        self._trapped = threading.Event()
        self._listener = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._listener.getsockname()[1]}"
        background(self._accept)

    def trap(self, marker):
        """Holds the next request that has these bytes, and all that follows on its connection."""
        self._marker = marker

    def wait_until_trapped(self):
        need(self._trapped.wait(10), "the request did not pass the proxy")

    def cut(self):
        """Resets the client's side of the trapped connection. The scheduler does not hear of it."""
        self.wait_until_trapped()
        _reset(self._held_client)

    def release(self):
        """Lets the trapped request arrive."""
        self._held_server.sendall(self._held_request)

    def _accept(self):
        while True:
            client, _ = self._listener.accept()
            server = socket.create_connection(self._target)
            for side in client, server:
                side.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            background(self._pass_requests, client, server)
            background(_pass_answers, client, server)

    def _pass_requests(self, client, server):
        with contextlib.suppress(OSError):
            for data in _pieces(client):
                if self._marker and self._marker in data:
                    self._hold(data, client, server)
                    return
                server.sendall(data)
        _reset(server)

    def _hold(self, data, client, server):
        self._marker = None
        time.sleep(0.02)  # for the rest of the request
        with contextlib.suppress(BlockingIOError):
            data += client.recv(READ_BYTES, socket.MSG_DONTWAIT)
        self._held_request = data
        self._held_client = client
        self._held_server = server
        self._trapped.set()


def _pass_answers(client, server):
    with contextlib.suppress(OSError):
        for data in _pieces(server):
            with contextlib.suppress(OSError):  # the scheduler must not notice a client's reset
                client.sendall(data)
    _reset(client)


def _pieces(connection):
    return iter(lambda: connection.recv(READ_BYTES), b"")


def _reset(connection):
    """Closes with a reset, and wakes a thread that is reading."""
    with contextlib.suppress(OSError):
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.shutdown(socket.SHUT_RD)
    connection.close()
