# Arguments: paths that exist on the host.
for path in sys.argv[1:] + ["/etc/shadow", "/root", "/home", "/sys/firmware", "/var", "/run", "/dev/kmsg", "/dev/tty"]:
    for prefix in "", "/..", "/usr/../..", "/proc/self/root/..", "/work/../../..":
        refused(os.stat, prefix + path)
for directory in "/tmp", "/work", "/dev/shm":
    assert os.listdir(directory) == [], directory

for path in "/new", "/usr/new", "/etc/new", "/dev/new", "/etc/passwd", "/etc/ld.so.cache", "/usr/bin/env":
    refused(write, path)
for path in "/proc/sys/kernel/core_pattern", "/proc/sysrq-trigger", "/proc/sys/net/ipv4/ip_forward":
    refused(os.open, path, os.O_WRONLY)
for path in "/", "/usr":
    assert os.statvfs(path).f_flag & os.ST_RDONLY, path
refused(os.chmod, "/dev/null", 0)
refused(os.mknod, "/tmp/disk", 0o60666, os.makedev(254, 0))

inherited = sorted(os.listdir("/proc/self/fd"))
assert inherited == ["0", "1", "2", "3"], inherited  # the last is the listing's own
assert sorted(os.environ) == ["GOMAXPROCS", "HOME", "LANG", "OMP_NUM_THREADS", "PATH", "PYTEST_XDIST_AUTO_NUM_WORKERS", "SWARMBOX_ID"], os.environ
