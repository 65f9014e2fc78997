package cgroup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

type v2 struct{}

var v2Names = fileNames{
	threads: "cgroup.threads", quota: "cpu.max", usage: "cpu.stat", usageLabel: "usage_usec ", usageUnit: time.Microsecond,
	memoryUsed: "memory.current", memoryKills: "memory.events",
	memoryPeak: "memory.peak", // since Linux 5.19
	// Beyond memory.high the kernel throttles the worker as well, until it loses its lease.
	memoryLimits: []string{"memory.max", "memory.high"}, noMemoryLimit: "max",
	cached: map[string]int64{"active_file": 1, "inactive_file": 1, "slab_reclaimable": 1},
}

func (v2) names() *fileNames { return &v2Names }

func (v2) delegate(worker *Group) error {
	enable := setting{file: "cgroup.subtree_control", value: "+memory +cpu"}
	if worker.hasPids {
		enable.value = "+memory +cpu +pids"
	}
	all := filepath.Dir(worker.CPUDir())
	inherited := filepath.Dir(all)
	err := kernel.RetryWhile(unix.EBUSY, func() error {
		err := apply(inherited, enable)
		if errors.Is(err, unix.EBUSY) {
			return cmp.Or(moveProcessesDown(inherited), err)
		}
		return err
	})
	if err != nil {
		return err
	}
	return cmp.Or(apply(all, enable), apply(worker.CPUDir(), enable))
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

func (v2) limit(c *Group, l Limits) error {
	return cmp.Or(c.SetQuota(l.QuotaMillis), apply(c.Dirs[0],
		setting{file: "memory.max", value: l.MemoryBytes},
		setting{file: "memory.swap.max", value: 0, optional: true},
		v2{}.weight(l.WeightMillis)))
}

func (v2) weight(millis int64) setting {
	return setting{file: "cpu.weight", value: min(millis/10, 10_000)}
}

func (v2) quota(millis int64) setting {
	if millis == NoQuota {
		return setting{file: v2Names.quota, value: fmt.Sprint("max ", cpuPeriodUs), costly: true}
	}
	return setting{file: v2Names.quota, value: fmt.Sprint(millis*cpuPeriodUs/1000, cpuPeriodUs), costly: true}
}

func (v2) readQuota(dir string) (quotaUs, periodUs int64) {
	text, _ := kernel.ReadStart(dir + "/cpu.max")
	_, _ = fmt.Sscan(text, &quotaUs, &periodUs) // it may be absent, or say "max"
	return quotaUs, periodUs
}

func (v2) weights(Shares) Weights {
	return Weights{File: "cpu.weight", workers: 200, helpers: 100, Sandboxes: 100, Own: 100, Highest: 10_000}
}

func (v2) entrance(dir string) (path string, mode int) { return dir, unix.O_RDONLY }

// wasLeftFrozen reports whether a worker died while the last sandbox of these cgroups was frozen.
func (v2) wasLeftFrozen(c *Group) bool { return isToldToFreeze(c.CPUDir()) }

// watchMemory has nothing to do, since memory.events counts the times that the cgroup itself ran out.
func (v2) watchMemory(*Group) error { return nil }

func (v2) hostMadeAnyKill(c *Group, kills int64) (bool, error) {
	own, err := kernel.ReadNumber(c.MemoryDir()+"/memory.events", "\noom ")
	return kills > own, err
}

// resetPeak needs Linux 6.12, and holds only for reads through the same descriptor.
func (v2) resetPeak(c *Group) error {
	if c.peak == nil {
		fd, err := kernel.OpenRaw(c.MemoryDir()+"/"+v2Names.memoryPeak, unix.O_RDWR)
		if err != nil {
			return err
		}
		c.peak = os.NewFile(uintptr(fd), v2Names.memoryPeak)
	}
	_, err := c.peak.WriteAt([]byte("reset"), 0)
	return err
}

func (v2) stuckBytes(m Memory) int64 {
	return m.sumStat(map[string]int64{"anon": 1, "shmem": 1, "sock": 1, "unevictable": 1, "kernel": 1, "slab_reclaimable": -1})
}

func (v2) swappedBytes(m Memory) int64 {
	swapped, _ := kernel.ReadNumber(m.path("memory.swap.current"), "") // absent if swap is not counted
	return max(swapped-m.sumStat(map[string]int64{"swapcached": 1}), 0)
}

func (v2) reclaim(bytes int64) (allowSwap, free setting) {
	return setting{file: "memory.swap.max", value: "max"}, setting{file: "memory.reclaim", value: bytes}
}
