package pool

import (
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
)

func TestAFullWorkerWithMixedShapesSeldomChangesALimit(t *testing.T) {
	const slots, live, starts = 70, 66, 10_000
	shapes := []int64{1000, 1000, 1000, 1000, 1000, 500, 500, 500, 500, 1500}
	pool, random := New(slots, nil, &hostdir.Dock{}), rand.New(rand.NewPCG(1, 2))
	held, changes := make([]*Slot, live), 0
	for range starts {
		at, cpuMillis := random.IntN(live), shapes[random.IntN(len(shapes))]
		if held[at] != nil {
			pool.Give(held[at])
		}
		b := pool.choose(cgroup.Limits{QuotaMillis: cpuMillis}, InitKey{}, "")
		require.Contains(t, []int{-1, at}, slices.Index(held, b), "it is in use")
		held[at] = b
		if b.limits.QuotaMillis != cpuMillis {
			b.limits.QuotaMillis, b.used = cpuMillis, true
			changes++
		}
	}
	require.Less(t, changes, starts/15, "in turn it would be 58%")
	require.LessOrEqual(t, len(pool.all), SlotsFor(slots))
}

// A FIFO stands for a quota that takes long to write.
func TestSlotsAreTakenWhileASharedQuotaEnds(t *testing.T) {
	dock, slow := &cgroup.Group{Version: cgroup.V1, Dirs: []string{t.TempDir()}}, &Slot{Cgroups: &cgroup.Group{Version: cgroup.V1, Dirs: []string{t.TempDir()}}}
	require.NoError(t, os.WriteFile(dock.CPUDir()+"/cpu.cfs_quota_us", nil, 0o600))
	fifo := slow.Cgroups.CPUDir() + "/cpu.cfs_quota_us"
	require.NoError(t, unix.Mkfifo(fifo, 0o600))
	var shared sharedQuota
	require.NoError(t, shared.Begin(dock, 1000))
	shared.owed.Store(slow, int64(2000))
	go shared.end(dock)

	mayTake := func() bool { return shared.millis.Load() == 0 && shared.ending.TryRLock() }
	assert.Eventually(t, mayTake, 10*time.Second, time.Millisecond)
	require.NoError(t, os.WriteFile(fifo, nil, 0o600)) // it first reads the old quota
	require.Eventually(t, func() bool {
		written, _ := os.ReadFile(fifo)
		return string(written) == "200000"
	}, 10*time.Second, time.Millisecond)
}

func TestASteadyLoadKeepsToTheSlotsThatItHasUsed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := New(100, nil, &hostdir.Dock{})
		for pool.addSpare() {
		}
		freedAt := map[*Slot]time.Time{}
		for range 100 {
			b, err := pool.Take(DefaultLimits, InitKey{}, "")
			require.NoError(t, err)
			require.GreaterOrEqual(t, time.Since(freedAt[b]), restTime)
			pool.Give(b)
			freedAt[b] = time.Now()
			time.Sleep(restTime / 5)
		}
		require.Len(t, freedAt, 5)
	})
}
