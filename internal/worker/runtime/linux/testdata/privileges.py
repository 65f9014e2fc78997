status = dict(line.split(":", 1) for line in read("/proc/self/status").splitlines())
for name in "CapInh", "CapPrm", "CapEff", "CapBnd", "CapAmb":
    assert int(status[name], 16) == 0, name
assert status["NoNewPrivs"].strip() == "1" and status["Seccomp"].strip() == "2"
assert 0 not in os.getresuid() + os.getresgid() + tuple(os.getgroups())
refused(os.setuid, 0)
refused(os.setgid, 0)
refused(os.chroot, "/tmp")
refused(os.nice, -1)
for path in "/", "/usr", "/tmp", "/work":
    assert os.statvfs(path).f_flag & os.ST_NOSUID, path

NEW_MOUNT, NEW_USER, NEW_PID, NEW_NET = 0x20000, 0x10000000, 0x20000000, 0x40000000
for flags in NEW_MOUNT, NEW_USER, NEW_PID, NEW_NET, NEW_USER | NEW_MOUNT:
    refused(syscall, "unshare", flags)
    refused(syscall, "clone", flags | signal.SIGCHLD)
refused(syscall, "setns", os.open("/proc/self/ns/net", os.O_RDONLY))
refused(syscall, "mount", b"none", b"/tmp", b"tmpfs")
refused(syscall, "umount2", b"/proc", 2)

# With null arguments the kernel would say EFAULT or EINVAL, or succeed: these answers are the filter's.
for name in NUMBERS.keys() - {"clone"}:
    try:
        syscall(name)
        raise AssertionError(name + " worked")
    except OSError as e:
        assert e.errno == (errno.ENOSYS if name in ("clone3", "listmount", "io_setup") else errno.EPERM), (name, e)
