# Argument: a port on which both the host and a neighbour listen, by TCP and as an abstract name.
port = int(sys.argv[1])
assert [name for _, name in socket.if_nameindex() if not name.endswith("0")] == ["lo"]
assert len(read("/proc/net/route").splitlines()) <= 1, "there is a route out"
refused(socket.socket().connect, ("127.0.0.1", port))
refused(socket.socket(socket.AF_UNIX).connect, f"\0{port}")
refused(socket.socket, socket.AF_VSOCK)
refused(socket.socket, socket.AF_PACKET, socket.SOCK_RAW)
refused(socket.socket, socket.AF_ALG, socket.SOCK_SEQPACKET)
refused(socket.socket, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP)
refused(socket.socket, socket.AF_NETLINK, socket.SOCK_RAW, 15)  # the host's device events

server = socket.create_server(("localhost", port))
socket.create_connection(("localhost", port)).send(b"mine")
assert server.accept()[0].recv(4) == b"mine"
