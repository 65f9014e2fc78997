assert os.listdir("/proc") == []
for family in socket.AF_INET, socket.AF_INET6, socket.AF_UNIX, socket.AF_NETLINK:
    refused(socket.socket, family, socket.SOCK_DGRAM)
refused(socket.socketpair, socket.AF_UNIX, socket.SOCK_DGRAM)
refused(socket.socketpair()[0].bind, "\0name")
assert max(libc.shmget(7, 4096, 0o1666), libc.semget(7, 1, 0o1666), libc.msgget(7, 0o1666)) < 0
assert libc.mq_open(b"/name", os.O_CREAT | os.O_RDWR, 0o666, None) < 0
refused(syscall, "unshare", 0x10000000)
refused(os.kill, 1, 0)
