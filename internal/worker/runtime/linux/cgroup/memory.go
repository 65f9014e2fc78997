package cgroup

import (
	"math"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

// Memory is a Group's memory controller.
type Memory struct{ group *Group }

// Memory returns the memory controller.
func (c *Group) Memory() Memory { return Memory{c} }

func (m Memory) names() *fileNames       { return m.group.Version.names() }
func (m Memory) path(file string) string { return m.group.MemoryDir() + "/" + file }

// Watch must be called on a worker's Group, and then on a slot's, before that slot has a sandbox. HostMadeAnyKill needs it.
func (m Memory) Watch() error { return m.group.Version.watchMemory(m.group) }

// Close releases what Watch and ResetPeak have opened. It is called before the cgroups are replaced or forgotten, and takes a nil Group.
func (m Memory) Close() {
	if c := m.group; c != nil {
		c.alarm.close()
		c.peak.Close()
		c.alarm, c.peak = nil, nil
	}
}

// Kills counts the processes that were killed for want of memory, whichever limit was met.
func (m Memory) Kills() (int64, error) {
	return m.group.counter(m.path(m.names().memoryKills), "\noom_kill ")
}

// HostMadeAnyKill reports whether any of so many Kills was at a limit other than the slot's own.
func (m Memory) HostMadeAnyKill(kills int64) (bool, error) {
	return m.group.Version.hostMadeAnyKill(m.group, kills)
}

// UsedBytes includes cached files.
func (m Memory) UsedBytes() (int64, error) { return m.group.counter(m.path(m.names().memoryUsed), "") }

// WorkingSetBytes leaves out cached files, which the kernel reclaims when it needs to.
func (m Memory) WorkingSetBytes() int64 {
	used, _ := m.UsedBytes() // a cgroup that has gone uses nothing
	return max(used-m.sumStat(m.names().cached), 0)
}

// AnonymousBytes is what processes have that is no file.
func (m Memory) AnonymousBytes() int64 {
	return m.sumStat(map[string]int64{"anon": 1, "rss": 1}) // by their names under v2 and v1
}

// StuckBytes is what the kernel may be unable to reclaim.
func (m Memory) StuckBytes() int64 { return m.group.Version.stuckBytes(m) }

// SwappedBytes is what is only in swap.
func (m Memory) SwappedBytes() int64 { return m.group.Version.swappedBytes(m) }

// BufferBytes is what connections hold outside UsedBytes. It takes a nil Group.
func (m Memory) BufferBytes() int64 {
	if m.group == nil || m.names().buffers == "" {
		return 0
	}
	bytes, _ := m.group.counter(m.path(m.names().buffers), "") // a kernel may lack it
	return bytes
}

// ResetPeak fails on a kernel that cannot.
func (m Memory) ResetPeak() error { return m.group.Version.resetPeak(m.group) }

// PeakBytes is the most that UsedBytes has been since the last ResetPeak.
func (m Memory) PeakBytes() (bytes int64, err error) {
	if peak := m.group.peak; peak != nil && kernel.ScanAfter(peak, "", &bytes) {
		return bytes, nil
	}
	return m.group.counter(m.path(m.names().memoryPeak), "")
}

// Reclaim frees up to so many bytes. It lets the sandbox use swap only meanwhile, or it would swap at its limit and not be killed.
func (m Memory) Reclaim(bytes int64) {
	var host unix.Sysinfo_t
	_ = unix.Sysinfo(&host) // it cannot fail
	allowSwap, free := m.group.Version.reclaim(bytes)
	dir := m.group.MemoryDir()
	if host.Freeswap > 0 && apply(dir, allowSwap) == nil {
		defer func() { _ = apply(dir, setting{file: allowSwap.file, value: 0}) }()
	}
	_ = apply(dir, free) // it fails if it frees less
}

// SetLimit changes only the hard limit. With 0 there is none.
func (m Memory) SetLimit(bytes int64) error {
	limit := setting{file: m.names().memoryLimits[0], value: bytes}
	if bytes == 0 {
		limit.value = m.names().noMemoryLimit
	}
	return apply(m.group.MemoryDir(), limit)
}

// OwnLimit leaves out the limits of the cgroups above. It is the largest number if there is none.
func (m Memory) OwnLimit() int64 {
	lowest := int64(math.MaxInt64)
	for _, file := range m.names().memoryLimits {
		if bytes, err := m.group.counter(m.path(file), ""); err == nil { // it may be absent, or say "max"
			lowest = min(lowest, bytes)
		}
	}
	return lowest
}

// LowestLimit includes the limits of the cgroups above, and returns the highest cgroup that has it.
func (m Memory) LowestLimit() (bytes int64, dir string) {
	return LowestLimit(WithAncestors(m.group.MemoryDir()), m.names().memoryLimits...)
}

// Ancestors returns the cgroups above that this process can see, nearest first.
func (m Memory) Ancestors() (above []Memory) {
	for _, dir := range WithAncestors(filepath.Dir(m.group.MemoryDir())) {
		above = append(above, Memory{&Group{Version: m.group.Version, Dirs: []string{dir}, Files: m.group.Files}})
	}
	return above
}

// sumStat adds up lines of memory.stat, each with its sign.
func (m Memory) sumStat(signs map[string]int64) (bytes int64) {
	stat, _ := kernel.ReadAll(m.path("memory.stat"))
	for line := range strings.Lines(string(stat)) {
		name, value, _ := strings.Cut(strings.TrimSpace(line), " ")
		size, _ := strconv.ParseInt(value, 10, 64)
		bytes += signs[name] * size
	}
	return bytes
}
