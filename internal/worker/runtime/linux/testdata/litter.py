# Leaves behind all that it can. Argument: "tcp" or "unix", the socket to leave.
for directory in "/tmp", "/work", "/dev/shm":
    write(directory + "/litter", "x" * (20 << 20))
CREATE = 0o1666
checked(libc.shmget(7, 4096, CREATE))
checked(libc.semget(7, 1, CREATE))
checked(libc.msgget(7, CREATE))
checked(libc.mq_open(b"/litter", os.O_CREAT | os.O_RDWR, 0o666, None))
refused(syscall, "add_key", b"user", b"litter", b"x", 1, -4)

if sys.argv[1] == "tcp":  # stays in TIME_WAIT
    server = socket.create_server(("127.0.0.1", 7777))
    client = socket.create_connection(("127.0.0.1", 7777))
    server.accept()[0].close()
    client.close()
else:  # stays until the kernel collects garbage
    keeper = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    keeper.bind("\0litter")
    keeper.connect("\0litter")
    socket.send_fds(keeper, [b"x"], [keeper.fileno()])
subprocess.Popen(["sleep", "1000"], start_new_session=True)
