# What passes under Docker's defaults, in a sandbox that has a network. Argument: an address that it has not named.
import struct

assert socket.getaddrinfo("localhost", 80, socket.AF_INET, flags=socket.AI_ADDRCONFIG)
kinds = [socket.SOCK_DGRAM] + [socket.SOCK_RAW] * (os.getuid() == 0)
ECHO = struct.pack("!BBHHH", 8, 0, 0xF7FF, 0, 0)
for kind in kinds:
    with socket.socket(socket.AF_INET, kind, socket.IPPROTO_ICMP) as ping:
        ping.sendto(ECHO, ("127.0.0.1", 0))
        assert ping.recv(99)
        refused(ping.sendto, ECHO, (sys.argv[1], 0))
        refused(ping.setsockopt, socket.IPPROTO_IP, socket.IP_HDRINCL, 1)
for _ in "at first", "and once those are closed":
    pings = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM, socket.IPPROTO_ICMP) for _ in range(16)]
    refused(socket.socket, socket.AF_INET, kinds[-1], socket.IPPROTO_ICMP)
    pings.clear()
if os.getuid() != 0:
    refused(socket.socket, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
refused(socket.socket, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
refused(socket.socket().connect, (sys.argv[1], 80))

assert [os.dup(0) for _ in range(5000)]
assert subprocess.call(["bash", "-c", "ulimit -c unlimited"]) == 0
