# Makes 32-bit calls, as any program can with `int $0x80`. Argument: "lean" in a lean sandbox.
import mmap, struct

MAP_32BIT = 0x40
low = mmap.mmap(-1, 1 << 16, mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | MAP_32BIT, 7)
base = ctypes.addressof(ctypes.c_char.from_buffer(low))
# Saves rbx and rbp, loads eax, ebx, ecx, edx, esi, edi and ebp from the array at rdi, and makes the call.
low.write(bytes.fromhex("5355 8b07 8b5f04 8b4f08 8b570c 8b7710 8b6f18 8b7f14 cd80 5d5bc3"))
enter = ctypes.CFUNCTYPE(ctypes.c_int, ctypes.c_char_p)(base)


def put(data):
    low.write(data)
    return base + low.tell() - len(data)


def call(*words):
    return enter(struct.pack("7I", *(words + (0,) * 7)[:7]))


def socketcall(which, *words):
    return call(102, which, put(struct.pack(f"{len(words)}I", *words)))


SOCKET, BIND, CONNECT, PAIR, SET_OPTION = 1, 2, 3, 8, 14
assert call(20) == os.getpid()
REFUSED = dict(
    mount=21, umount=22, stime=25, acct=51, umount2=52, sethostname=74, syslog=103, iopl=110, pivot_root=217, add_key=286,
    keyctl=288, unshare=310, perf_event_open=336, setns=346, bpf=357, userfaultfd=374, io_uring_setup=425, open_tree=428,
    move_mount=429, fsopen=430, fsconfig=431, fsmount=432, pidfd_getfd=438, mount_setattr=442,
)
for name, number in REFUSED.items():
    assert call(number) == -errno.EPERM, name
for name, number in dict(io_setup=245, clone3=435, listmount=458).items():
    assert call(number) == -errno.ENOSYS, name
assert os.getuid() == 0 or call(61, put(b"/tmp\0")) == -errno.EPERM, "chroot"
assert call(120, 0x10000000 | signal.SIGCHLD) == -errno.EPERM, "clone with a new user namespace"
assert call(136, 0x40000) == -errno.EPERM, "personality"
assert call(54, 0, 0x5423) == -errno.EPERM, "TIOCSETD"
assert call(228, 0, 0, 0, 5000) == -errno.ENOSPC, "a large attribute"
assert call(250, 999, 0, 0, 0, 4) == call(272, 999, 0, 0, 0, 0, 4) == 0, "advice to drop pages must not reach the kernel"
assert call(152, 0xFF) == 0, "nor must mlockall"
assert libc.syscall(ctypes.c_long(0x40000000 | 39)) == -1 and ctypes.get_errno() == errno.ENOSYS, "x32"

ends = put(bytes(8))
assert socketcall(PAIR, socket.AF_UNIX, socket.SOCK_STREAM, 0, ends) == 0
ours, theirs = struct.unpack_from("2i", low, ends - base)
for number, form in (187, "i"), (239, "q"):
    offset = put(struct.pack(form, 1) + b"kept")
    assert call(number, ours, os.open(sys.executable, os.O_RDONLY), offset, 3) == 3 and os.read(theirs, 9) == b"ELF"
    assert struct.unpack_from(form + "4s", low, offset - base) == (4, b"kept")

if sys.argv[1:] == ["lean"]:
    for refusal in socketcall(SOCKET, 1, 1, 0), socketcall(BIND), socketcall(CONNECT), socketcall(PAIR, 1, 2, 0, ends), call(359, 1, 1), call(117, 23):
        assert refusal == -errno.EPERM
    sys.exit()

for make in lambda *args: socketcall(SOCKET, *args), lambda *args: call(359, *args):
    for family in socket.AF_VSOCK, socket.AF_PACKET, socket.AF_ALG:
        assert make(family, socket.SOCK_STREAM, 0) == -errno.EAFNOSUPPORT
    assert make(socket.AF_NETLINK, socket.SOCK_RAW, 15) == -errno.EPROTONOSUPPORT
    assert make(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_TCP) == -errno.EPERM
    tcp = socket.socket(fileno=make(socket.AF_INET, socket.SOCK_STREAM | socket.SOCK_CLOEXEC, 0))
    assert not tcp.get_inheritable()
SO_ZEROCOPY, one = 60, put(struct.pack("i", 1))
for set_option in lambda *args: socketcall(SET_OPTION, *args), lambda *args: call(366, *args):
    assert set_option(tcp.fileno(), socket.SOL_SOCKET, SO_ZEROCOPY, one, 4) == -errno.ENOPROTOOPT
    assert set_option(tcp.fileno(), socket.SOL_SOCKET, socket.SO_RCVTIMEO, put(struct.pack("2i", 3, 0)), 8) == 0
    assert struct.unpack("2q", tcp.getsockopt(socket.SOL_SOCKET, socket.SO_RCVTIMEO, 16)) == (3, 0)
