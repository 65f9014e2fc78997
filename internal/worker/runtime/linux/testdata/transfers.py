# sendfile, splice and vmsplice must do what the kernel's own do. Argument: a file of the root.
import hashlib, resource, select, shutil, threading


def fails(error, call, *args):
    try:
        call(*args)
    except OSError as e:
        assert e.errno == error, (call, args, e)
    else:
        raise AssertionError((call, args))


def take(sock, size):
    return sock.recv(size, socket.MSG_WAITALL)


own = os.urandom(300_000)
open("own", "wb").write(own)
ours, theirs = socket.socketpair()
out, into = os.pipe()
for path in "own", sys.argv[1]:
    content, file = open(path, "rb").read(), os.open(path, os.O_RDONLY)
    assert os.sendfile(ours.fileno(), file, 5, 100_000) == 100_000 and take(theirs, 100_000) == content[5:100_005]
    assert os.sendfile(ours.fileno(), file, None, 7) == 7 == os.lseek(file, 0, os.SEEK_CUR) and take(theirs, 7) == content[:7]
    assert os.sendfile(ours.fileno(), file, len(content) - 3, 100) == 3 and take(theirs, 3) == content[-3:]
    assert os.sendfile(ours.fileno(), file, len(content), 100) == 0
    offset = ctypes.c_long(10)
    assert libc.sendfile(ours.fileno(), file, ctypes.byref(offset), 4) == 4 and offset.value == 14 and take(theirs, 4) == content[10:14]
    moved = os.splice(file, into, 1 << 20)  # which must not wait for room for all
    assert moved > 0 and os.read(out, 1 << 20) == content[7 : 7 + moved]
    shutil.copyfile(path, "copy")
    assert open("copy", "rb").read() == content
    fails(errno.EINVAL, os.splice, file, ours.fileno(), 1)
fails(errno.EBADF, os.sendfile, ours.fileno(), 999, 0, 1)
fails(errno.EBADF, os.sendfile, ours.fileno(), os.open("own", os.O_WRONLY), 0, 1)
assert libc.sendfile(ours.fileno(), file, ctypes.c_long(8), 1) == -1 and ctypes.get_errno() == errno.EFAULT

# As a proxy does. What a full pipe does not take stays in the socket.
ours.sendall(own[:150_000])
for at in 0, 65536, 131072:
    moved = os.splice(theirs.fileno(), into, 1 << 20)
    if moved == 65536:
        fails(errno.EAGAIN, os.splice, theirs.fileno(), into, 1, None, None, os.SPLICE_F_NONBLOCK)
    assert os.splice(out, theirs.fileno(), moved) == moved and take(ours, moved) == own[at : at + moved]
text = ctypes.create_string_buffer(b"spliced")
assert libc.vmsplice(into, (ctypes.c_size_t * 4)(0, 0, ctypes.addressof(text), 7), 2, 0) == 7 and os.read(out, 99) == b"spliced"
parts = (ctypes.c_size_t * 4)(ctypes.addressof(text), 7, ctypes.addressof(text), 3)
assert libc.vmsplice(into, parts, 2, 0) == 10 and os.read(out, 99) == b"splicedspl"

# The caller's own limit on the size of a file holds.
if (child := os.fork()) == 0:
    resource.setrlimit(resource.RLIMIT_FSIZE, (1000, 1000))
    source, limited = os.open("own", os.O_RDONLY), os.open("limited", os.O_WRONLY | os.O_CREAT)
    assert os.sendfile(limited, source, 0, 5000) == 1000
    fails(errno.EFBIG, os.sendfile, limited, source, 0, 1)
    assert os.sendfile(limited, source, len(own), 1) == 0
    threading.Timer(0.05, os.write, [into, b"abc"]).start()
    fails(errno.EFBIG, os.splice, out, limited, 1)
    assert os.splice(out, limited, 3, offset_dst=998) == 2
    signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
    os.splice(out, limited, 1)
    os._exit(0)
assert os.WTERMSIG(os.waitpid(child, 0)[1]) == signal.SIGXFSZ and os.path.getsize("limited") == 1000 and os.read(out, 9) == b"c"

# A broker keeps what it has opened of a caller. That is not the memory of the program that the caller then becomes, at the same addresses.
again = """import os, sys
left, socket = map(int, sys.argv[1:])
for _ in range(9):
    os.sendfile(socket, os.open("own", os.O_RDONLY), left, 1)
if left:
    os.execv(sys.executable, [*sys.orig_argv[:3], str(left - 1), str(socket)])"""
if (child := os.fork()) == 0:
    libc.personality(0x40000)  # ADDR_NO_RANDOMIZE
    os.execv(sys.executable, [sys.executable, "-c", again, "2", str(os.dup2(ours.fileno(), 99))])
assert os.waitpid(child, 0)[1] == 0 and take(theirs, 27) == b"".join(9 * own[at : at + 1] for at in (2, 1, 0))

# A caller that was killed while it waited takes nothing that comes later.
for source, feed, sink in 3 * [(out, into, ours.fileno()), (theirs.fileno(), ours.fileno(), into)]:
    if (child := os.fork()) == 0:
        os.splice(source, sink, 9)
    time.sleep(0.05), os.kill(child, signal.SIGKILL), os.waitpid(child, 0)
    os.write(feed, b"later"), time.sleep(0.02)
    assert select.select([source], [], [], 0)[0] and os.read(source, 9) == b"later"


# A call that blocks holds up no other, and a signal ends it.
def interrupt(*_):
    raise OSError(errno.EINTR, "")


idle, zero = socket.socketpair(), os.open("/dev/zero", os.O_RDONLY)
idle[0].setblocking(False)
fails(errno.EAGAIN, lambda: [os.sendfile(idle[0].fileno(), zero, None, 1 << 20) for _ in range(99)])
idle[0].setblocking(True)
signal.signal(signal.SIGALRM, interrupt)
for _ in "alone", "beside a thread":
    signal.setitimer(signal.ITIMER_REAL, 0.1)
    fails(errno.EINTR, os.sendfile, idle[0].fileno(), zero, None, 1)
    threading.Thread(target=os.sendfile, args=[idle[0].fileno(), zero, None, 1], daemon=True).start()

# Signals neither repeat bytes nor lose them.
digest = hashlib.sha256()
reader = threading.Thread(target=lambda: digest.update(theirs.makefile("rb").read(30 * len(own))))
reader.start()
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
for _ in range(30):
    ours.sendfile(open("own", "rb"))
signal.setitimer(signal.ITIMER_REAL, 0)
reader.join()
assert digest.digest() == hashlib.sha256(own * 30).digest()

theirs.close()
fails(errno.EPIPE, os.sendfile, ours.fileno(), zero, None, 1)
if (child := os.fork()) == 0:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)
    os.sendfile(ours.fileno(), zero, None, 1)
assert os.waitpid(child, 0)[1] == signal.SIGPIPE

# The broker reads with no more rights than the program. Only a tracer is shown where a process's stack is.
os.sendfile(into, os.open("/proc/1/stat", os.O_RDONLY), 0, 4096)
assert os.read(out, 4096).split()[27] == b"0"
os.sendfile(into, os.open("/proc/self/cgroup", os.O_RDONLY), 0, 4096)
assert os.read(out, 4096).decode() == read("/proc/self/cgroup")
os._exit(0)  # two threads are still blocked
