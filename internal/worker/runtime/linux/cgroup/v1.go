package cgroup

import (
	"cmp"
	"errors"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
)

type v1 struct{}

var v1Names = fileNames{
	threads: "tasks", quota: "cpu.cfs_quota_us", usage: "cpuacct.usage", usageUnit: time.Nanosecond,
	memoryUsed: "memory.usage_in_bytes", memoryPeak: "memory.max_usage_in_bytes", memoryKills: "memory.oom_control",
	memoryLimits: []string{"memory.limit_in_bytes"}, noMemoryLimit: "-1",
	cached:  map[string]int64{"total_active_file": 1, "total_inactive_file": 1},
	buffers: "memory.kmem.tcp.usage_in_bytes",
}

func (v1) names() *fileNames { return &v1Names }

func (v1) delegate(worker *Group) error {
	return apply(worker.MemoryDir(), setting{file: "memory.swappiness", value: 0})
}

func (v1) limit(c *Group, l Limits) error {
	err := c.SetQuota(l.QuotaMillis)
	if errors.Is(err, unix.EINVAL) { // v1 refuses a quota above an ancestor's, which then is the limit
		err = c.SetQuota(NoQuota)
	}
	return cmp.Or(err,
		apply(c.CPUDir(), v1{}.weight(l.WeightMillis)),
		apply(c.MemoryDir(),
			setting{file: "memory.limit_in_bytes", value: l.MemoryBytes},
			// v1 counts the buffers of TCP and UDP apart.
			setting{file: "memory.kmem.tcp.limit_in_bytes", value: l.MemoryBytes, optional: true}))
}

func (v1) weight(millis int64) setting {
	return setting{file: "cpu.shares", value: millis * 1024 / 1000}
}

func (v1) quota(millis int64) setting {
	if millis == NoQuota {
		return setting{file: v1Names.quota, value: -1, costly: true}
	}
	return setting{file: v1Names.quota, value: millis * cpuPeriodUs / 1000, costly: true}
}

func (v1) readQuota(dir string) (quotaUs, periodUs int64) {
	quotaUs, _ = kernel.ReadNumber(dir+"/cpu.cfs_quota_us", "")
	periodUs, _ = kernel.ReadNumber(dir+"/cpu.cfs_period_us", "")
	return quotaUs, periodUs
}

func (v1) weights(s Shares) Weights {
	cpus, perProcess := s.sharedCPUs()
	return sharesFor(countWorkers(filepath.Dir(s.worker.CPUDir())), cpus, perProcess)
}

func (v1) entrance(dir string) (path string, mode int) { return dir + "/tasks", unix.O_WRONLY }

// wasLeftFrozen is false, since a sandbox is frozen in a cgroup apart from its slot's.
func (v1) wasLeftFrozen(*Group) bool { return false }

func (v1) watchMemory(c *Group) (err error) {
	if c.alarm != nil || c.parent != nil && c.parent.alarm == nil {
		return nil
	}
	c.alarm, err = newMemoryAlarm(c)
	if c.parent != nil {
		c.parentAlarms = c.parent.alarm.count()
	}
	return err
}

// hostMadeAnyKill compares two alarms. The parent's has no limit of its own, so it hears only of the cgroups above.
// Processes that run out at the same moment raise one alarm, so more kills than alarms prove nothing alone.
func (v1) hostMadeAnyKill(c *Group, kills int64) (bool, error) {
	all := c.alarm.count()
	above := c.parent.alarm.count() - c.parentAlarms
	own := all - above
	return own <= 0 || above > 0 && kills > own, nil
}

func (v1) resetPeak(c *Group) error {
	return c.Cache().Use(c.MemoryDir()+"/"+v1Names.memoryPeak, unix.O_WRONLY, func(fd int) error {
		_, err := unix.Pwrite(fd, []byte("0"), 0)
		return err
	})
}

// stuckBytes takes all of the kernel's own memory to be stuck.
func (v1) stuckBytes(m Memory) int64 {
	ofKernel, _ := kernel.ReadNumber(m.path("memory.kmem.usage_in_bytes"), "") // absent if that is not counted
	return ofKernel + m.sumStat(map[string]int64{"rss": 1, "shmem": 1, "unevictable": 1})
}

func (v1) swappedBytes(m Memory) int64 { return m.sumStat(map[string]int64{"swap": 1}) }

func (v1) reclaim(int64) (allowSwap, free setting) {
	return setting{file: "memory.swappiness", value: 100}, setting{file: "memory.force_empty", value: 1}
}
