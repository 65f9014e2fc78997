# Known issue (Hostile nodes): A flood of unfinished TLS handshakes from about a thousand addresses or more, with no token, keeps new clients
# out of a scheduler for its first few seconds. While it lasts, an address that has never been admitted gets in only by chance.

"""A caller with no token keeps 7,000 connections open to a scheduler, each from an address of its
own, and begins a TLS handshake on each that it never finishes.

A new client with the token must still be answered within 2 s. docs/security.md lists this as not
protected. --control keeps 100.
"""

import contextlib
import ipaddress
import itertools
import resource
import select
import socket
import ssl
import time

from rig import CONTROL, Cluster, background, need, until, verdict

CONNECTIONS = 100 if CONTROL else 7000
FIRST_SOURCE = ipaddress.ip_address("127.1.0.1")


def client_hello():
    sent = ssl.MemoryBIO()
    tls = ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="localhost")
    with contextlib.suppress(ssl.SSLWantReadError):
        tls.do_handshake()
    return sent.read()


def flood(scheduler, hello):
    """Replaces each connection that the scheduler closes."""
    poller = select.epoll()
    held = {}
    numbers = itertools.count()
    while True:
        while len(held) < CONNECTIONS:
            connection = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            connection.bind((str(FIRST_SOURCE + next(numbers)), 0))
            connection.connect_ex((scheduler.host, scheduler.port))
            held[connection.fileno()] = connection
            poller.register(connection, select.EPOLLOUT)
        for fd, events in poller.poll(0.1, CONNECTIONS):
            if events != select.EPOLLOUT:
                held.pop(fd).close()
                continue
            with contextlib.suppress(OSError):
                held[fd].send(hello)
            poller.modify(fd, select.EPOLLRDHUP)
        time.sleep(0.05)


def wait_of_new_client_s(api):
    began = time.monotonic()
    until(lambda: api.call("GET", "/v1/fleet", timeout_s=15)[0] == 200, 15)
    return time.monotonic() - began


_, most = resource.getrlimit(resource.RLIMIT_NOFILE)
need(most >= CONNECTIONS + 100, "it needs more descriptors")
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
cluster = Cluster(collectors=2, runtime="simulated", tls=True, gomaxprocs=4).up()
background(flood, cluster.scheduler, client_hello())
time.sleep(2)
longest = max(wait_of_new_client_s(cluster.api) for _ in range(2))
verdict(longest > 2, f"a new client waited for up to {longest:.1f} s")
