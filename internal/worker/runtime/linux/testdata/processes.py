# Arguments: the host's pids of the worker and of a neighbour.
pids = sorted(int(name) for name in os.listdir("/proc") if name.isdigit())
assert pids == [1, os.getpid()], pids
for pid in map(int, sys.argv[1:]):
    refused(os.kill, pid, 0)
    refused(os.pidfd_open, pid)
    refused(checked, libc.ptrace(16, pid, 0, 0))

# Its own init is privileged, and must be out of reach.
for attempt in lambda: os.kill(1, signal.SIGKILL), lambda: os.kill(1, signal.SIGSTOP), lambda: os.kill(-1, signal.SIGKILL):
    try:
        attempt()
    except OSError:
        pass
refused(checked, libc.ptrace(16, 1, 0, 0))
part = (ctypes.c_size_t * 2)(id(pids), 1)
assert libc.process_vm_readv(1, part, 1, part, 1, 0) == -1 and ctypes.get_errno() == errno.EPERM
for name in "mem", "environ", "root/usr", "cwd/.", "exe", "fd/1", "fd/4", "fd/5", "ns/mnt", "syscall":
    refused(lambda path: os.read(os.open(path, os.O_RDONLY), 1), "/proc/1/" + name)
    if name.startswith(("root", "cwd", "fd", "ns")):
        refused(os.stat, "/proc/1/" + name)
assert all(line.endswith(":/") for line in read("/proc/self/cgroup").split()), "it can see where its cgroup is"
assert socket.gethostname() == "sandbox"
