# Makes every call of x86-64 that Docker's default profile (moby/profiles, seccomp v0.3.0) refuses to a
# program with no capabilities, and some that no kernel has. None is carried out, even if it gets past
# the sandbox's filter: one of our own then asks for a tracer, which gives ENOSYS.
import struct

REFUSED_BY_DOCKER = dict(
    syslog=103, uselib=134, ustat=136, sysfs=139, vhangup=153, pivot_root=155, _sysctl=156, chroot=161,
    acct=163, settimeofday=164, mount=165, umount2=166, swapon=167, swapoff=168, reboot=169, sethostname=170,
    setdomainname=171, iopl=172, ioperm=173, create_module=174, init_module=175, delete_module=176,
    get_kernel_syms=177, query_module=178, quotactl=179, nfsservctl=180, getpmsg=181, putpmsg=182,
    afs_syscall=183, tuxcall=184, security=185, lookup_dcookie=212, clock_settime=227, vserver=236, mbind=237,
    set_mempolicy=238, get_mempolicy=239, kexec_load=246, add_key=248, request_key=249, keyctl=250,
    migrate_pages=256, unshare=272, move_pages=279, perf_event_open=298, fanotify_init=300,
    open_by_handle_at=304, setns=308, kcmp=312, finit_module=313, kexec_file_load=320, bpf=321, userfaultfd=323,
    io_uring_setup=425, io_uring_enter=426, io_uring_register=427, open_tree=428, move_mount=429, fsopen=430,
    fsconfig=431, fsmount=432, fspick=433, pidfd_getfd=438, process_madvise=440, mount_setattr=442,
    quotactl_fd=443, set_mempolicy_home_node=450,
)
UNASSIGNED = range(350, 424)

LOAD, IF_EQUAL, RETURN, ALLOW, TRACE = 0x20, 0x15, 0x06, 0x7FFF0000, 0x7FF00000
SIXTH_ARGUMENT, MARK = 16 + 5 * 8, 0x5EA1
steps = [(LOAD, 0, 0, SIXTH_ARGUMENT), (IF_EQUAL, 0, 1, MARK), (RETURN, 0, 0, TRACE), (RETURN, 0, 0, ALLOW)]
code = ctypes.create_string_buffer(b"".join(struct.pack("HBBI", *step) for step in steps))
checked(libc.prctl(22, ctypes.c_long(2), struct.pack("HP", len(steps), ctypes.addressof(code))))


def gets_past(number, first=0):
    assert libc.syscall(*map(ctypes.c_long, [number, first, 0, 0, 0, 0, MARK])) < 0
    return ctypes.get_errno() == errno.ENOSYS


GETPID, PERSONALITY, NO_RANDOM_ADDRESSES = 39, 135, 0x40000
assert gets_past(GETPID)
assert not gets_past(PERSONALITY, NO_RANDOM_ADDRESSES)
passed = [name for name, number in REFUSED_BY_DOCKER.items() if gets_past(number)] + list(filter(gets_past, UNASSIGNED))
assert not passed, passed
