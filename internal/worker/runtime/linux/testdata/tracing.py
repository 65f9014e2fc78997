# A program can trace its own kind, and never a helper. Argument: for how many seconds to try new processes.
DETACH, SEIZE, AT_EXIT = 17, 0x4206, 0x40


def ptrace(request, pid, address=0, data=0):
    return checked(libc.ptrace(*map(ctypes.c_long, [request, pid, address, data])))


def in_child(work):
    if (pid := os.fork()) == 0:
        work()
        os._exit(0)
    return pid


# Two that held each other at their exits could never be killed. The second is only asked to trace a bystander.
bystander, (wait, go) = in_child(signal.pause), os.pipe()
traced = in_child(lambda: (os.read(wait, 1), refused(ptrace, SEIZE, bystander, 0, AT_EXIT)))
ptrace(SEIZE, traced, 0, AT_EXIT)
os.write(go, b".")
assert os.waitpid(traced, 0)[1] >> 16 == 6  # PTRACE_EVENT_EXIT
ptrace(DETACH, traced)
assert os.waitpid(traced, 0)[1] == 0
os.kill(bystander, 9), os.wait()
# With a listener of its own it could answer in the broker's place. The refusal must not depend on the broker's being open.
SECCOMP, NEW_LISTENER = {"x86_64": 317, "aarch64": 277}[os.uname().machine], 8
assert libc.syscall(*map(ctypes.c_long, [SECCOMP, 1, NEW_LISTENER, 0])) == -1 and ctypes.get_errno() == errno.EBUSY

open("/tmp/ready", "w")
until, first = time.monotonic() + float(sys.argv[1]), os.getpid() + 1
while time.monotonic() < until:
    newest = int(read("/proc/loadavg").split()[-1])
    for pid in [1, *range(max(first, newest - 8), newest + 2)]:
        if libc.ptrace(*map(ctypes.c_long, [SEIZE, pid, 0, 0])) == 0:
            try:
                assert "swarmbox-helper" not in read(f"/proc/{pid}/comm"), "it has attached to a helper"
            except OSError:
                pass
    try:
        while (stop := os.waitpid(-1, os.WNOHANG))[0]:
            libc.ptrace(*map(ctypes.c_long, [DETACH, stop[0], 0, 0]))
    except OSError:
        pass
