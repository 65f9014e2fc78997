# Arranges a death of about a minute of CPU, since every close walks a file's locks. Then it sleeps for as long as its argument says.
import fcntl, struct

fd = os.open("locked", os.O_RDWR | os.O_CREAT)
os.set_inheritable(fd, True)
for i in range(14_000):
    fcntl.fcntl(fd, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 2 * i, 1, 0))
for _ in range(4000):
    fcntl.fcntl(fd, fcntl.F_DUPFD, 0)
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-4:])  # they spin on one lock, which would stall the whole machine
for _ in range(250):  # few enough that the init can tell what each death costs
    if os.fork() == 0:
        time.sleep(1000)
os.execvp("sleep", ["sleep", sys.argv[1]])
