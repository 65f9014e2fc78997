# Looks for what litter.py left.
for directory in "/tmp", "/work", "/dev/shm":
    assert os.listdir(directory) == [], directory
for table in "sysvipc/shm", "sysvipc/sem", "sysvipc/msg", "net/tcp", "net/unix":
    assert len(read("/proc/" + table).splitlines()) == 1, read("/proc/" + table)
assert libc.mq_open(b"/litter", os.O_RDONLY) < 0
assert "litter" not in read("/proc/keys")
assert len([name for name in os.listdir("/proc") if name.isdigit()]) == 2
b"x" * (140 << 20)  # it has its whole allowance of 160 MiB
