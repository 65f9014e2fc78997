package meter

import (
	"fmt"
	"math"
	"os"
	goruntime "runtime"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
)

// The sandbox's one thread is the test's own, so each look finds it runnable. Every counter is written.
func TestAProgramWhoseCPUIsStoppedUnderItKeepsItsTime(t *testing.T) {
	const ms = time.Millisecond
	goruntime.LockOSThread()
	defer goruntime.UnlockOSThread()
	for stolenS, isUsedUp := range map[float64]bool{2: false, 0: true} {
		dir, now := t.TempDir(), time.Now().Add(time.Hour) // so that no sample is stale
		write := func(file string, value any) {
			require.NoError(t, os.WriteFile(dir+"/"+file, fmt.Appendln(nil, value), 0o600))
		}
		write("tasks", unix.Gettid())
		var cpu procfs.CPUStat
		sample := func() *cpuSample { return &cpuSample{now, []CPUTimes{timesOf(0, cpu)}} }
		limit := &Timeout{length: 1500 * ms, began: now}
		m := &Meter{cgroups: &cgroup.Group{Version: cgroup.V1, Dirs: []string{dir}}, host: &HostCPUs{}, LimitCores: 1, lookedAt: now, sample: sample(), timeouts: []*Timeout{limit}}
		lookAfter := func(gap, used time.Duration) {
			now = now.Add(gap)
			write("cpuacct.usage", int64(m.used+used))
			m.host.latest.Store(sample())
			m.threads = map[int]threadTimes{unix.Gettid(): {ran: math.MaxInt64}} // which hides its real times
			m.measure(now)
			limit.noteStall(limit.stall(m, now), now)
		}

		cpu = procfs.CPUStat{User: 0.4, Steal: stolenS} // it shares that CPU with seven others
		lookAfter(2400*ms, 50*ms)
		cpu.User += 0.025
		lookAfter(25*ms, 25*ms)
		require.Equal(t, isUsedUp, limit.settleDeadline(m, now))
		require.False(t, limit.starved)
	}
}

func TestOnlyASandboxThatStaysAwakeWhileCPUsAreStolenIsExcused(t *testing.T) {
	const s = time.Second
	asleep, awake := func() bool { return false }, func() bool { return true }
	var u unexplainedTime
	require.Equal(t, s*8/10, u.excuse(s, 0, 10*s, awake), "never all of it, so every timeout passes")
	require.Equal(t, s/10, u.excuse(s, 0, s/10, awake))
	require.Zero(t, u.excuse(s, 0, 10*s, asleep))
	require.Zero(t, u.excuse(s, 0, 10*s, awake), "it may only just have woken")
	require.Zero(t, u.excuse(s, 0, 0, awake))
}
