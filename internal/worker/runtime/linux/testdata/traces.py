"""Prints which init it has, and then all that it can see which should be the same in every sandbox."""

import fcntl
import stat

began = time.time()
print(os.readlink("/proc/self/ns/pid"), os.stat("/proc/self/..").st_ctime_ns)
print(os.getpid(), os.getppid(), sorted(os.listdir("/proc/self/fd")), os.getcwd())
print([name for name in os.listdir("/proc") if name.isdigit()])
print(open("/proc/1/stat").read(), open("/proc/1/status").read(), os.listdir("/proc/1/task"))
for thread in range(32001, 32010):
    assert not os.path.exists(f"/proc/{thread}") or os.path.samefile(f"/proc/{thread}", "/proc/1")
refused(time.clock_gettime, -14)
print(fcntl.fcntl(0, fcntl.F_GETFL), fcntl.fcntl(0, fcntl.F_GETSIG))
fcntl.flock(os.open("/dev/null", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
# A file of /proc has the time at which it was first looked up.
assert os.stat("/proc/self/comm").st_ctime_ns <= os.stat("/proc/version").st_ctime_ns
for path in ("/work", "/tmp", "/dev/shm"):
    s = os.stat(path)
    assert all(began - 60 < t <= began for t in (s.st_atime, s.st_mtime, s.st_ctime)), s
    print(stat.filemode(s.st_mode), s.st_ino, s.st_size, s.st_nlink, s.st_uid == os.getuid())
    print(os.listdir(path), os.listxattr(path), os.statvfs(path)[:9])
    fd = os.open(path, os.O_RDONLY)
    fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    print(fcntl.ioctl(fd, 0x80086601, bytes(4)))  # FS_IOC_GETFLAGS
print(os.listdir("/dev/pts"), len(open("/proc/self/mountinfo").readlines()))
for name in ("net/dev", "net/tcp", "net/unix", "sysvipc/shm", "sysvipc/sem", "sysvipc/msg"):
    print(open("/proc/" + name).read())
if sys.argv[1:]:  # these leave traces of their own
    print(os.fstat(os.open("/tmp/new", os.O_CREAT)).st_ino)
    print(ctypes.CDLL(None).shmget(0, 4096, 0o1600), ctypes.CDLL(None).mq_open(b"/q", 0))
