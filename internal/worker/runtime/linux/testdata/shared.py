# What the kernel shares between sandboxes, or between a sandbox and its helpers.
import resource, struct

for name in "autogroup", "oom_score_adj", "oom_adj", "coredump_filter", "mem":
    refused(os.open, "/proc/self/" + name, os.O_WRONLY)
assert read("/proc/self/oom_score_adj") == "500\n"
refused(syscall, "io_setup", 1, ctypes.byref(ctypes.c_ulong(0)))
for limit, most in (resource.RLIMIT_SIGPENDING, 4096), (resource.RLIMIT_MEMLOCK, 8 << 20):
    assert 0 <= resource.getrlimit(limit)[1] <= most, limit

# Each filter would be compiled into the host's one quota of memory for BPF.
SO_ATTACH_FILTER, SO_ATTACH_REUSEPORT_CBPF = 26, 51
accept_all = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0xFFFF))
with socket.socket(type=socket.SOCK_DGRAM) as udp:
    udp.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    for option in SO_ATTACH_FILTER, SO_ATTACH_REUSEPORT_CBPF:
        refused(udp.setsockopt, socket.SOL_SOCKET, option, struct.pack("HP", 1, ctypes.addressof(accept_all)))

# These options would keep memory on a socket that is charged to no cgroup.
TCP_MD5SIG, IP_ADD_SOURCE_MEMBERSHIP, SO_ZEROCOPY = 14, 39, 60
key = struct.pack("HHI120x" + "xxHi80s", socket.AF_INET, 0, 1, 80, 0, b"key")
refused(socket.socket().setsockopt, socket.IPPROTO_TCP, TCP_MD5SIG, key)
refused(socket.socket().setsockopt, socket.SOL_SOCKET, SO_ZEROCOPY, 1)
source = b"".join(map(socket.inet_aton, ["232.0.0.1", "127.0.0.1", "10.0.0.1"]))
refused(socket.socket(type=socket.SOCK_DGRAM).setsockopt, socket.IPPROTO_IP, IP_ADD_SOURCE_MEMBERSHIP, source)
with socket.create_server(("127.0.0.1", 0), reuse_port=True) as tcp:
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    tcp.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 10)
    tcp.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, 0x10)

# A locked page of the root would stay charged to the neighbour that read it first.
import mmap

MAP_LOCKED, MCL_FUTURE = 0x2000, 2
checked(libc.mlock(ctypes.create_string_buffer(1 << 16), 1 << 16))
checked(libc.mlockall(MCL_FUTURE))
refused(mmap.mmap, os.open(sys.executable, os.O_RDONLY), 4096, mmap.MAP_SHARED | MAP_LOCKED, mmap.PROT_READ)
assert "VmLck:\t       0 kB" in read("/proc/self/status")

# Joining an IPv6 group succeeds, and takes no memory.
SO_MEMINFO, OPTION_BYTES = 55, 6
if socket.has_ipv6 and os.path.exists("/proc/net/if_inet6"):
    with socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as udp:
        udp.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP, socket.inet_pton(socket.AF_INET6, "ff02::fb") + struct.pack("I", 1))
        assert struct.unpack("7I", udp.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 28))[OPTION_BYTES] == 0
