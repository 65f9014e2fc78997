# Holds so many MiB that the kernel alone would charge to no cgroup, or so many locks, and then spins for so many seconds of CPU.
import fcntl, resource, struct, threading

way, amount, seconds = sys.argv[1], int(sys.argv[2]), float(sys.argv[3])
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def splice(hide):
    source, held = os.open("/dev/urandom", os.O_RDONLY), 0
    keeper = socket.socketpair()
    while held < amount << 20:
        ours, theirs = socket.socketpair()
        ours.setblocking(False)
        try:
            while True:
                held += os.sendfile(ours.fileno(), source, None, 1 << 16)
        except BlockingIOError:
            ours.close()
        if hide:
            socket.send_fds(keeper[0], [b"x"], [theirs.fileno()])
            theirs.close()
        theirs.detach()
    return keeper


def unaccepted():
    source, held = os.open("/dev/urandom", os.O_RDONLY), 0
    listener = socket.create_server("listener", family=socket.AF_UNIX, backlog=4096)
    while held < amount << 20:
        with socket.socket(socket.AF_UNIX) as ours:
            ours.connect("listener")
            held += os.sendfile(ours.fileno(), source, None, 1 << 17)
    return listener


def one_file():
    file, pairs = os.memfd_create(""), [socket.socketpair() for _ in range(amount * 8)]
    os.write(file, bytes(1 << 17))
    for ours, _ in pairs:
        os.sendfile(ours.fileno(), file, 0, 1 << 17)
    return pairs


def netlink():
    RTM_GETLINK, SO_MEMINFO, held = 18, 55, 0
    while held < amount << 20:
        link = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW)
        for _ in range(100):
            link.send(struct.pack("IHHIIBxHiII", 32, RTM_GETLINK, 1, 0, 0, 0, 0, 1, 0, 0))
        held += struct.unpack("I", link.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 4))[0]
        link.detach()


def corked():
    for _ in range((amount << 20) // 65000):
        with socket.socket(type=socket.SOCK_DGRAM) as udp:
            udp.sendto(bytes(65000), socket.MSG_MORE, ("127.0.0.1", 9))
            udp.detach()


def connections():
    """A connection may queue one packet, however far its cgroup is over its limit."""
    listener, held = socket.create_server(("127.0.0.1", 0)), 0
    while held < amount << 20:
        ours = socket.create_connection(listener.getsockname())
        ours.setblocking(False)
        try:
            while True:
                held += ours.send(bytes(1 << 16))
        except BlockingIOError:
            pass
        ours.detach(), listener.accept()[0].detach()


def lock(command, open_file, each):
    for _ in range(amount // each):
        file = open_file()
        for at in range(each):
            fcntl.fcntl(file, command, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 2 * at, 1, 0))


def in_flight(file, keeper=socket.socketpair()):
    socket.send_fds(keeper[0], [b"x"], [file])
    os.close(file)


def listings(hold):
    """Each change of a directory of an overlay makes its next reader a new listing, with 512 bytes for each long name."""
    import ctypes

    GETDENTS64, names, buffer = 217, 2048, ctypes.create_string_buffer(1024)
    os.chdir("/usr/lib")
    for n in range(names):
        os.mknod(str(n).zfill(255))
    for _ in range(amount):
        directory = os.open(".", os.O_RDONLY)
        ctypes.CDLL(None).syscall(GETDENTS64, directory, buffer, len(buffer))
        os.mknod("change"), os.unlink("change")
        hold(directory)


def copied_flocks():
    """Two locks that look alike, and copies of their descriptors in turn."""
    opened = [os.open("/etc/hosts", os.O_RDONLY) for _ in range(2)]
    for fd in opened:
        fcntl.flock(fd, fcntl.LOCK_SH)
    for i in range(amount):
        os.dup(opened[i % 2])


def hidden_locks():
    """Each lock takes 192 bytes, and its file is only mapped."""
    import ctypes, mmap

    each, size = 100, mmap.PAGESIZE
    for _ in range((amount << 20) // 192 // each):
        file = os.memfd_create("")
        ctypes.CDLL(None).mmap(None, size, mmap.PROT_READ, mmap.MAP_SHARED, file, 0)
        for at in range(each):
            fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, 2 * at, 1, 0))
        os.close(file)


def objects_freed_in_batches():
    import select

    for _ in range((amount << 20) // 256):
        select.epoll().close()


kept = {
    "listings": lambda: listings(lambda _: None),
    "listings-in-flight": lambda: listings(in_flight),
    "listings-closed": lambda: listings(os.close),
    "copied-flocks": copied_flocks,
    "hidden-locks": hidden_locks,
    "batches": objects_freed_in_batches,
    "splice": lambda: splice(False),
    "splice-in-flight": lambda: splice(True),
    "unaccepted": unaccepted,
    "one-file": one_file,
    "netlink": netlink,
    "corked": corked,
    "connections": connections,
    "locks": lambda: lock(fcntl.F_SETLK, lambda: os.memfd_create(""), 200),
    "ofd-locks": lambda: lock(fcntl.F_OFD_SETLK, lambda: os.memfd_create(""), 200),
    "shared-locks": lambda: lock(fcntl.F_SETLK, lambda: os.open("/etc/hosts", os.O_RDONLY), amount),
    "shared-flocks": lambda: [fcntl.flock(os.open("/etc/hosts", os.O_RDONLY), fcntl.LOCK_SH) for _ in range(amount)],
}[way]()
for _ in range(20):  # which must not be counted once each
    threading.Thread(target=time.sleep, args=[1000], daemon=True).start()
until = time.process_time() + seconds
while time.process_time() < until:
    pass
