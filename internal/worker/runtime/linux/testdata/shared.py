# What the kernel shares between sandboxes, or between a sandbox and its helpers.
import resource

for name in "autogroup", "oom_score_adj", "oom_adj", "coredump_filter", "mem":
    refused(os.open, "/proc/self/" + name, os.O_WRONLY)
assert read("/proc/self/oom_score_adj") == "1000\n"
refused(syscall, "io_setup", 1, ctypes.byref(ctypes.c_ulong(0)))
for limit, most in (resource.RLIMIT_SIGPENDING, 4096), (resource.RLIMIT_MEMLOCK, 8 << 20):
    assert 0 <= resource.getrlimit(limit)[1] <= most, limit
