package meter

import (
	"fmt"
	"os"
	goruntime "runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/tracing"
)

// The kernel finishes a system call beyond the quota, and then holds the sandbox back for as long as it takes to repay that.
// The sandbox's one thread is the test's own, so each look finds it runnable. Every counter is written.
func TestRepayingALongSystemCallStarvesNothing(t *testing.T) {
	goruntime.LockOSThread()
	defer goruntime.UnlockOSThread()
	for _, isThrottled := range []bool{true, false} {
		dir, now := t.TempDir(), time.Now().Add(time.Hour) // so that no sample is stale
		write := func(file string, value ...any) {
			require.NoError(t, os.WriteFile(dir+"/"+file, fmt.Appendln(nil, value...), 0o600))
		}
		write("tasks", unix.Gettid())
		write("cpuacct.usage", 0)
		limit := &Timeout{length: time.Hour, began: now}
		m := &Meter{
			cgroups: &cgroup.Group{Version: cgroup.V1, Dirs: []string{dir}}, LimitCores: 0.05, timeouts: []*Timeout{limit},
			lookedAt: now, rate: 0.5, kernel: kernelCount{count: new(tracing.StallCount)},
		}
		for look := 1; look <= 20; look++ {
			if isThrottled {
				write("cpu.stat", "nr_periods 1\nnr_throttled", 5*look)
			}
			now = now.Add(UsualLookGap)
			m.measure(now)
			limit.noteStall(limit.stall(m, now), now)
		}
		require.Equal(t, !isThrottled, limit.starved)
	}
}

func TestAStretchStarvesOnlyTheCommandsThatItStalled(t *testing.T) {
	began := time.Now()
	for name, test := range map[string]struct {
		counted tracing.Stalls
		starved bool
	}{
		"its own":                   {tracing.Stalls{Total: 11 * time.Second, StarvedAt: began.Add(time.Second)}, true},
		"an earlier command's":      {tracing.Stalls{Total: 11 * time.Second, StarvedAt: began}, false},
		"the end of an earlier one": {tracing.Stalls{Total: 10*time.Second + starvedAfter, StarvedAt: began.Add(time.Second)}, false},
		"none, in a long stall":     {tracing.Stalls{Total: time.Hour}, false},
	} {
		limit := &Timeout{began: began, countedBefore: 10 * time.Second}
		limit.noteCount(test.counted)
		require.Equal(t, test.starved, limit.starved, name)
	}
}
