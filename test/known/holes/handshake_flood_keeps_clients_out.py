"""A caller with no token keeps 7,000 connections open to a scheduler, each from an address of its own, and begins a TLS handshake on each that it never finishes.
A new client with the token must still be answered within 2 s. docs/security.md lists this as not protected. --control keeps 100."""
import contextlib, resource, select, socket, ssl
from rig import *

CONNECTIONS = 100 if CONTROL else 7000
most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
if most < CONNECTIONS + 100: cannot("it needs more descriptors")
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
sent = ssl.MemoryBIO()
with contextlib.suppress(ssl.SSLWantReadError):
    ssl.create_default_context().wrap_bio(ssl.MemoryBIO(), sent, server_hostname="localhost").do_handshake()
HELLO = sent.read()


def flood(done):
    closed, held, numbers = select.epoll(), {}, itertools.count()
    while not done.is_set():
        while len(held) < CONNECTIONS:
            s = socket.socket(type=socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
            s.bind((socket.inet_ntoa((0x7F010001 + next(numbers)).to_bytes(4)), 0))
            s.connect_ex(("127.0.0.1", 7000))
            held[s.fileno()] = s
            closed.register(s, select.EPOLLOUT)
        for fd, events in closed.poll(0.1, CONNECTIONS):
            if events != select.EPOLLOUT:
                held.pop(fd).close()
                continue
            with contextlib.suppress(OSError): held[fd].send(HELLO)
            closed.modify(fd, select.EPOLLRDHUP)
        time.sleep(0.05)


with Rig(runtime="simulated", tls=True) as rig:
    done, took = threading.Event(), []
    threading.Thread(target=flood, args=[done], daemon=True).start()
    time.sleep(2)
    for _ in range(2):
        began = time.monotonic()
        for _ in until(15):
            if rig.call("GET", "/v1/fleet")[0] == 200: break
        took.append(time.monotonic() - began)
    done.set()
verdict(max(took) > 2, f"a new client waited for up to {max(took):.1f} s")
