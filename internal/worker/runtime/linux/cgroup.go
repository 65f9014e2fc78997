package linux

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroupfs"
)

// Sandboxes' cgroups are INHERITED/swarmbox/DOCK/SLOT, so whatever limits or freezes a worker does
// the same to its sandboxes, and all the sandboxes of a host share one weight against its workers.
const (
	sandboxesCgroup = "swarmbox"
	// On v2 a cgroup with processes cannot have limited children, so its processes move here.
	processesCgroup = "swarmbox-nodes"

	cpuPeriodUs = 100_000
)

// cgroups are one worker's: under v1 a directory in each hierarchy, with memory's first and CPU's last, and under v2 one for all.
type cgroups struct {
	v2              bool
	dirs            []string
	usageAt, pidsAt int // in dirs, of the cpuacct and pids controllers
	hasPids         bool
	files           *cgroupfs.Cache            // may be nil
	initThread      atomic.Pointer[initThread] // which is no part of the sandbox
}

type limits struct {
	cpuMillis, memoryBytes int64
	quotaMillis            int64 // cpuMillis, or noQuota
	processes              int64
	weightMillis           int64 // its request, by which it shares a busy CPU
}

const noQuota = -1

func limitsOf(spec *sandbox.Spec, processes int64) limits {
	return limits{
		cpuMillis: int64(spec.CpuMillis), quotaMillis: int64(spec.CpuMillis), weightMillis: int64(sandbox.CPURequestMillis(spec)),
		memoryBytes: int64(spec.MemoryMib) << 20, processes: processes,
	}
}

// findCgroups returns the cgroups that this process has inherited, if it may make others there.
func findCgroups() (*cgroups, error) {
	// This is read once, since another worker may move this one at any moment.
	own, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return nil, err
	}
	memory, err := cgroupDir(string(own), "memory")
	if err != nil {
		return nil, err
	}
	cpu, err := cgroupDir(string(own), "cpu")
	if err != nil {
		return nil, err
	}
	c, err := cgroupsAt(memory, cpu)
	if err == nil && !c.v2 {
		c.pidsAt, c.hasPids = c.addHierarchy(string(own), "pids")
		c.usageAt, _ = c.addHierarchy(string(own), "cpuacct")
	}
	return c, err
}

// addHierarchy returns the place in dirs of a controller of v1, if this user may use it. Adding one moves the last.
func (c *cgroups) addHierarchy(own, controller string) (at int, usable bool) {
	dir, err := cgroupDir(own, controller)
	if err != nil || unix.Access(dir+"/tasks", unix.W_OK) != nil {
		return 0, false
	}
	if !slices.Contains(c.dirs, dir) {
		c.dirs = slices.Insert(c.dirs, len(c.dirs)-1, dir)
	}
	return slices.Index(c.dirs, dir), true
}

func cgroupsAt(memory, cpu string) (*cgroups, error) {
	c := &cgroups{dirs: slices.Compact([]string{memory, cpu})}
	c.v2 = unix.Access(filepath.Join(memory, "cgroup.controllers"), unix.F_OK) == nil
	if c.v2 {
		if len(c.dirs) > 1 {
			return nil, fmt.Errorf("the memory controller is under cgroup v2, in %s, and the cpu controller is not", memory)
		}
		// Whoever moved the processes down may have yet to enable the controllers there.
		for filepath.Base(c.dirs[0]) == processesCgroup {
			c.dirs[0] = filepath.Dir(c.dirs[0])
		}
		available, err := os.ReadFile(filepath.Join(c.dirs[0], "cgroup.controllers"))
		if err != nil {
			return nil, err
		}
		names := strings.Fields(string(available))
		c.hasPids = slices.Contains(names, "pids")
		if !slices.Contains(names, "memory") || !slices.Contains(names, "cpu") {
			return nil, fmt.Errorf("cgroup %s has not been given both the memory and cpu controllers", c.dirs[0])
		}
	}
	for _, dir := range c.dirs {
		if err := unix.Access(dir, unix.W_OK); err != nil {
			return nil, fmt.Errorf("this user cannot make cgroups in %s", dir)
		}
	}
	return c, nil
}

var knownCgroupMounts atomic.Pointer[[]*mountinfo.Info]

// findCgroupMounts reads the table of mounts only once, since that takes a lock which every start on the host needs.
func findCgroupMounts() ([]*mountinfo.Info, error) {
	if known := knownCgroupMounts.Load(); known != nil {
		return *known, nil
	}
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup", "cgroup2"))
	if err == nil {
		knownCgroupMounts.Store(&mounts)
	}
	return mounts, err
}

// cgroupDir returns a process's directory for a v1 controller, or else for v2, from the text of its /proc/PID/cgroup.
func cgroupDir(own, controller string) (string, error) {
	mounts, err := findCgroupMounts()
	if err != nil {
		return "", err
	}
	has := func(list string) bool { return slices.Contains(strings.Split(list, ","), controller) }
	for line := range strings.Lines(own) { // v2's line comes last
		fields := strings.SplitN(strings.TrimSpace(line), ":", 3)
		for _, mount := range mounts {
			matches := has(fields[1]) && has(mount.VFSOptions) || fields[1] == "" && mount.FSType == "cgroup2"
			if below, err := filepath.Rel(mount.Root, fields[2]); matches && err == nil && filepath.IsLocal(below) {
				return filepath.Join(mount.Mountpoint, below), nil
			}
		}
	}
	return "", fmt.Errorf("no cgroup with the %s controller is mounted", controller)
}

// name turns the inherited directories into those of one dock.
func (c *cgroups) name(dock string) {
	for i, dir := range c.dirs {
		c.dirs[i] = filepath.Join(dir, sandboxesCgroup, dock)
	}
}

func (c *cgroups) memoryDir() string { return c.dirs[0] }
func (c *cgroups) cpuDir() string    { return c.dirs[len(c.dirs)-1] }

func (c *cgroups) make() error {
	for _, dir := range c.dirs {
		// Another worker may be removing the parent, as the last to leave it.
		if err := retryWhile(unix.ENOENT, func() error { return os.MkdirAll(dir, 0o755) }); err != nil {
			return err
		}
	}
	if !c.v2 {
		return cmp.Or(c.weigh(), apply(c.memoryDir(), setting{file: "memory.swappiness", value: 0}))
	}
	enable := setting{file: "cgroup.subtree_control", value: "+memory +cpu"}
	if c.hasPids {
		enable.value = "+memory +cpu +pids"
	}
	all := filepath.Dir(c.cpuDir())
	inherited := filepath.Dir(all)
	err := retryWhile(unix.EBUSY, func() error {
		err := apply(inherited, enable)
		if errors.Is(err, unix.EBUSY) {
			return cmp.Or(moveProcessesDown(inherited), err)
		}
		return err
	})
	if err != nil {
		return err
	}
	return cmp.Or(apply(all, enable), apply(c.cpuDir(), enable), c.weigh())
}

func moveProcessesDown(dir string) error {
	leaf := filepath.Join(dir, processesCgroup)
	if err := os.MkdirAll(leaf, 0o755); err != nil {
		return err
	}
	pids, err := os.ReadFile(filepath.Join(dir, "cgroup.procs"))
	if err != nil {
		return err
	}
	for pid := range strings.FieldsSeq(string(pids)) {
		if err := apply(leaf, setting{file: "cgroup.procs", value: pid}); err != nil && !errors.Is(err, unix.ESRCH) {
			return err
		}
	}
	return nil
}

// child returns one slot's cgroups.
func (c *cgroups) child(slot int) *cgroups {
	child := &cgroups{v2: c.v2, usageAt: c.usageAt, pidsAt: c.pidsAt, hasPids: c.hasPids, files: c.files}
	for _, dir := range c.dirs {
		child.dirs = append(child.dirs, dir+"/"+strconv.Itoa(slot))
	}
	return child
}

// renew replaces a slot's cgroups with new ones. If it had none for memory, one for CPU has not been
// used since an earlier worker left it, and is kept for its quota.
func (c *cgroups) renew() error {
	replacing := unix.Access(c.memoryDir(), unix.F_OK) == nil
	for _, dir := range c.dirs {
		c.cache().Forget(c.entrance(dir))
		err := unix.Mkdir(dir, 0o755)
		if err == unix.EEXIST && replacing {
			err = cmp.Or(removeCgroup(dir), unix.Mkdir(dir, 0o755))
		}
		if err != nil && err != unix.EEXIST {
			return fmt.Errorf("make cgroup %s: %w", dir, err)
		}
	}
	return nil
}

// reusable reports whether a slot's cgroups are there already, and as an ordinary sandbox leaves them.
func (c *cgroups) reusable() bool {
	kills, err := c.outOfMemoryKills()
	return err == nil && kills == 0 && c.refusedForks() == 0 && !c.wasLeftFrozen() && !slices.ContainsFunc(c.dirs, func(dir string) bool { return checkVacant(dir) != nil })
}

// members returns the processes of a slot's sandbox.
func (c *cgroups) members() ([]int, error) {
	pids, err := readIDs(c.memoryDir() + "/cgroup.procs")
	init := c.initThread.Load()
	return slices.DeleteFunc(pids, func(pid int) bool { return init != nil && pid == init.pid }), err
}

func readIDs(path string) (pids []int, err error) {
	list, err := readAll(path)
	for text := range strings.FieldsSeq(string(list)) {
		if pid, _ := strconv.Atoi(text); pid > 0 {
			pids = append(pids, pid)
		}
	}
	return pids, err
}

// checkVacant fails with EBUSY if a cgroup has a process.
func checkVacant(dir string) error {
	pids, err := readStart(dir + "/cgroup.procs")
	if pids != "" {
		return fmt.Errorf("cgroup %s: %w", dir, unix.EBUSY)
	}
	return err
}

// awaitVacant waits until no slot of a dock has a process. Those that are left have been killed, but their worker
// may not have lived to lift their CPU quotas, under which they can take hours to die.
func awaitVacant(dirs []string, patience time.Duration) error {
	awaitAll := func(patience time.Duration) error {
		return eachSlot(dirs[0], func(slot string) error { // which a sandbox enters first
			return retryFor(patience, unix.EBUSY, func() error { return checkVacant(slot) })
		})
	}
	if err := awaitAll(slowDeath); !errors.Is(err, unix.EBUSY) {
		return err
	}
	for _, dir := range dirs {
		liftQuota(dir)
		_ = eachSlot(dir, func(slot string) error { // they die in the end either way
			if checkVacant(slot) != nil {
				liftQuota(slot)
			}
			return nil
		})
	}
	return awaitAll(patience - slowDeath)
}

// liftQuota does nothing to a cgroup that has never been throttled, since a change walks every cgroup of the host.
func liftQuota(dir string) {
	c := &cgroups{dirs: []string{dir}, v2: unix.Access(dir+"/cpu.max", unix.F_OK) == nil}
	if times, _ := c.timesThrottled(); times > 0 {
		_ = c.setQuota(noQuota)
	}
}

func eachSlot(dir string, do func(slot string) error) error {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	for _, entry := range entries {
		if entry.IsDir() {
			if err := do(filepath.Join(dir, entry.Name())); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *cgroups) limit(l limits) error {
	if dir := c.pidsDir(); dir != "" {
		if err := writeValue(dir+"/pids.max", l.processes); err != nil {
			return err
		}
	}
	err := c.setQuota(l.quotaMillis)
	if c.v2 {
		return cmp.Or(err, apply(c.dirs[0],
			setting{file: "memory.max", value: l.memoryBytes},
			setting{file: "memory.swap.max", value: 0, optional: true},
			setting{file: "cpu.weight", value: min(l.weightMillis/10, 10_000)}))
	}
	if errors.Is(err, unix.EINVAL) { // v1 refuses a quota above an ancestor's, which then is the limit
		err = c.setQuota(noQuota)
	}
	return cmp.Or(err,
		apply(c.cpuDir(), setting{file: "cpu.shares", value: l.weightMillis * 1024 / 1000}),
		apply(c.memoryDir(),
			setting{file: "memory.limit_in_bytes", value: l.memoryBytes},
			// v1 counts the buffers of TCP and UDP apart.
			setting{file: "memory.kmem.tcp.limit_in_bytes", value: l.memoryBytes, optional: true}))
}

func (c *cgroups) setQuota(millis int64) error {
	v1, v2 := fmt.Sprint(millis*cpuPeriodUs/1000), fmt.Sprint(millis*cpuPeriodUs/1000, cpuPeriodUs)
	if millis == noQuota {
		v1, v2 = "-1", fmt.Sprint("max ", cpuPeriodUs)
	}
	if c.v2 {
		return apply(c.cpuDir(), setting{file: "cpu.max", value: v2, costly: true})
	}
	return apply(c.cpuDir(), setting{file: "cpu.cfs_quota_us", value: v1, costly: true})
}

// rewriteQuota leaves the quota as it is, and clears what is owed against it.
func (c *cgroups) rewriteQuota() error {
	path := c.cpuDir() + "/cpu.cfs_quota_us"
	if c.v2 {
		path = c.cpuDir() + "/cpu.max"
	}
	quota, err := readStart(path)
	if err != nil {
		return err
	}
	return writeValue(path, quota)
}

func (c *cgroups) timesThrottled() (int64, error) {
	return c.counter(c.cpuDir()+"/cpu.stat", "\nnr_throttled ")
}

func (c *cgroups) memoryUsedBytes() (int64, error) {
	if c.v2 {
		return c.counter(c.memoryDir()+"/memory.current", "")
	}
	return c.counter(c.memoryDir()+"/memory.usage_in_bytes", "")
}

func (c *cgroups) outOfMemoryKills() (int64, error) {
	if c.v2 {
		return c.counter(c.memoryDir()+"/memory.events", "\noom_kill ")
	}
	return c.counter(c.memoryDir()+"/memory.oom_control", "\noom_kill ")
}

// removeCgroups removes a dock's cgroup with its slots, and its parent if no other dock is there.
func removeCgroups(dir string) error {
	if err := eachSlot(dir, removeCgroup); err != nil {
		return err
	}
	err := removeCgroup(dir)
	_ = unix.Rmdir(filepath.Dir(dir))
	return err
}

// removeAndRest keeps a worker that stops from holding up its neighbours' starts. The kernel finishes with a
// memory cgroup later, under the lock that every start needs. A slow removal shows that such work has piled up.
func removeAndRest(dir string) error {
	began := time.Now()
	err := removeCgroup(dir)
	time.Sleep(min(2*time.Millisecond+4*time.Since(began), time.Second/4))
	return err
}

func removeCgroup(dir string) error {
	if err := retryWhile(unix.EBUSY, func() error { return unix.Rmdir(dir) }); err != nil && err != unix.ENOENT {
		return fmt.Errorf("remove cgroup %s: %w", dir, err)
	}
	return nil
}
