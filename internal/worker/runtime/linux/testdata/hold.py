# Keeps the lock of a pipe, so that whoever reads it sleeps where no signal reaches, and exits 0 after
# a while. Arguments: the pipe's path, and the seconds.
pipe = os.open(sys.argv[1], os.O_WRONLY)
if os.fork() == 0:
    os.setsid()
    idle, _ = socket.socketpair()
    os.write(pipe, b".")
    time.sleep(0.0005)  # a reader that has had that byte is resting, and will be back for the next
    os.write(pipe, b".")
    os.splice(idle.fileno(), pipe, 1)
time.sleep(0.1)
write("holding")
time.sleep(float(sys.argv[2]))
