"""Prints all that it can see which should be the same in every sandbox. Its first argument is when it was asked for, in ns."""

import fcntl
import stat
import struct

asked, began = int(sys.argv[1]) / 1e9 - 1e-6, time.time()


def statx(path, mask):
    status = ctypes.create_string_buffer(256)
    return status.raw if libc.syscall(332, -100, path.encode(), 0, mask, status) == 0 else None


print(os.getpid(), os.getppid(), sorted(os.listdir("/proc/self/fd")), os.getcwd())
print([name for name in os.listdir("/proc") if name.isdigit()])
print(open("/proc/1/stat").read(), open("/proc/1/status").read(), os.listdir("/proc/1/task"))
for thread in range(32001, 32010):
    assert not os.path.exists(f"/proc/{thread}") or os.path.samefile(f"/proc/{thread}", "/proc/1")
refused(time.clock_gettime, -14)
# Nothing shows the init's age.
for pid in (1, 32001, 32002, 32003):
    refused(os.pidfd_open, pid, 0 if pid == 1 else os.O_EXCL)
for get_id in (0x8008B705, 0x8008B70D):
    refused(fcntl.ioctl, os.open("/proc/self/ns/mnt", os.O_RDONLY), get_id, bytes(8))
assert not statx("/", 0x4000)  # STATX_MNT_ID_UNIQUE
assert libc.name_to_handle_at(-100, b"/proc/self/ns/pid", bytes([128]) + bytes(135), bytes(8), 0x400) < 0
for path in ("/proc", "/proc/self", "/proc/thread-self", "/proc/sys"):
    s = os.lstat(path)
    assert min(s.st_atime, s.st_mtime, s.st_ctime) >= asked, path
print(fcntl.fcntl(0, fcntl.F_GETFL), fcntl.fcntl(0, fcntl.F_GETSIG))
fcntl.flock(os.open("/dev/null", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
# A file of /proc has the time at which it was first looked up.
assert os.stat("/proc/self/comm").st_ctime_ns <= os.stat("/proc/version").st_ctime_ns
for path in ("/work", "/tmp", "/dev/shm"):
    s = os.stat(path)
    seconds, nanoseconds = struct.unpack_from("qI", statx(path, 0x800), 80)  # STATX_BTIME
    assert all(asked <= t <= began for t in (s.st_atime, s.st_mtime, s.st_ctime, seconds + nanoseconds / 1e9)), s
    print(stat.filemode(s.st_mode), s.st_ino, s.st_size, s.st_nlink, s.st_uid == os.getuid())
    print(os.listdir(path), os.listxattr(path), os.statvfs(path)[:9])
    fd = os.open(path, os.O_RDONLY)
    fcntl.flock(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)
    print(fcntl.ioctl(fd, 0x80086601, bytes(4)))  # FS_IOC_GETFLAGS
print(os.listdir("/dev/pts"), len(open("/proc/self/mountinfo").readlines()))
for name in ("net/dev", "net/tcp", "net/unix", "sysvipc/shm", "sysvipc/sem", "sysvipc/msg"):
    print(open("/proc/" + name).read())
if sys.argv[2:]:  # these leave traces of their own
    print(os.fstat(os.open("/tmp/new", os.O_CREAT)).st_ino)
    print(libc.shmget(0, 4096, 0o1600), libc.mq_open(b"/q", 0))
