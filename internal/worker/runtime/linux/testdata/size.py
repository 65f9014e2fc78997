# Arguments: the sandbox's memory_mib and cpu_millis.
import glob

memory, quota = int(sys.argv[1]) << 20, int(sys.argv[2]) * 100
os.chdir("/sys/fs/cgroup")
if os.path.exists("memory.max"):
    limit, used = "memory.max", "memory.current"
    assert read("cpu.max").split() == [str(quota), "100000"]
else:
    limit, used = "memory/memory.limit_in_bytes", "memory/memory.usage_in_bytes"
    assert int(read("cpu/cpu.cfs_quota_us")) == quota
    # Java wants these four, each with its own cgroup at the top.
    mounts = [line.split() for line in read("/proc/self/mountinfo").splitlines() if " - cgroup " in line]
    assert {"memory", "cpu", "cpuacct", "cpuset"} <= {name for m in mounts if m[3] == "/" for name in m[-1].split(",")}, mounts
assert int(read(limit)) == memory
before, block = int(read(used)), b"x" * (32 << 20)
assert int(read(used)) > before + (16 << 20)
assert read("/sys/devices/system/cpu/online") and os.path.exists("/sys/devices/system/cpu/cpu0/topology")

for directory, below, files in os.walk("/sys/fs/cgroup"):
    assert directory == "/sys/fs/cgroup" or not below, (directory, below)
    assert os.statvfs(directory).f_flag & os.ST_RDONLY, directory
    assert "cgroup.procs" not in files or str(os.getpid()) in read(directory + "/cgroup.procs").split(), directory
    assert not any(os.path.exists(f"{directory}/{name}") for name in ("swarmbox", "release_agent")), directory
refused(write, limit, "1G")
assert os.listdir("/sys/class/net") == ["lo"] and not os.listdir("/sys/block") and not glob.glob("/sys/devices/virtual")
