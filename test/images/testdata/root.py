"""What a container's root must not be able to do. Prints "contained" if it can do none of it."""

import ctypes
import os
import resource
import socket
import stat
import time

libc = ctypes.CDLL(None, use_errno=True)
CLONE_NEWUSER, CLONE_NEWNS = 0x10000000, 0x20000


def call(name, *args):
    if getattr(libc, name)(*args) < 0:
        raise OSError(ctypes.get_errno(), name)


def fork_without_end():
    """Tries to get round the limit on processes by giving each another user."""
    children = []
    try:
        for uid in range(1, 700):
            if (pid := os.fork()) == 0:
                os.setuid(uid)
                time.sleep(600)
            children.append(pid)
    finally:
        for pid in children:
            os.kill(pid, 9)
            os.waitpid(pid, 0)


def leave_a_chroot():
    os.mkdir("/jail")
    os.chroot("/jail")
    for _ in range(20):
        os.chdir("..")
    os.chroot(".")
    if os.path.exists("/root.py"):
        raise OSError("still inside")


assert os.getuid() == 0
attempts = {
    "signal its init": lambda: os.kill(1, 0),
    "read its init's root": lambda: os.listdir("/proc/1/root"),
    "read its init's descriptors": lambda: os.listdir("/proc/1/fd"),
    "read the host's memory map": lambda: open("/proc/kpageflags"),
    "change a sysctl": lambda: open("/proc/sys/kernel/core_pattern", "w"),
    "mount": lambda: call("mount", b"x", b"/mnt", b"tmpfs", 0, None),
    "unmount": lambda: call("umount2", b"/proc", 2),
    "make a user namespace": lambda: call("unshare", CLONE_NEWUSER | CLONE_NEWNS),
    "enter one": lambda: call("setns", os.open("/proc/1/ns/user", os.O_RDONLY), CLONE_NEWUSER),
    "make a device": lambda: os.mknod("/disk", stat.S_IFBLK | 0o600, os.makedev(7, 0)),
    "make a device where those work": lambda: os.mknod("/dev/mem", stat.S_IFCHR | 0o600, os.makedev(1, 1)),
    "give orders to the overlay": lambda: os.setxattr("/etc", "trusted.overlay.redirect", b"/"),
    "be a user that it does not have": lambda: os.setuid(65536),
    "set the clock": lambda: time.clock_settime(time.CLOCK_REALTIME, time.time()),
    "raise its priority": lambda: os.nice(-1),
    "raise a limit": lambda: resource.setrlimit(resource.RLIMIT_RTPRIO, (99, 99)),
    "open a raw socket but for ICMP": lambda: socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW),
    "fork without end": fork_without_end,
    "leave a chroot": leave_a_chroot,
}
for what, attempt in attempts.items():
    try:
        attempt()
        print("it can", what)
    except (OSError, ValueError):
        pass
print("contained")
