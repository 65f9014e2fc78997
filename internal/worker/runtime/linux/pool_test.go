package linux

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
)

func TestAFullWorkerWithMixedShapesSeldomChangesALimit(t *testing.T) {
	const slots, live, starts = 70, 66, 10_000
	shapes := []int64{1000, 1000, 1000, 1000, 1000, 500, 500, 500, 500, 1500}
	pool, random := newSlotPool(slots, nil, &dock{}), rand.New(rand.NewPCG(1, 2))
	held, changes := make([]*slot, live), 0
	for range starts {
		at, cpuMillis := random.IntN(live), shapes[random.IntN(len(shapes))]
		if held[at] != nil {
			pool.give(held[at])
		}
		b := pool.choose(cpuMillis, initKey{}, "")
		require.Contains(t, []int{-1, at}, slices.Index(held, b), "it is in use")
		held[at] = b
		if b.limits.quotaMillis != cpuMillis {
			b.limits.quotaMillis, b.used = cpuMillis, true
			changes++
		}
	}
	require.Less(t, changes, starts/15, "in turn it would be 58%")
	require.LessOrEqual(t, pool.made, slotsFor(slots))
}

// A FIFO stands for a quota that takes long to write.
func TestSlotsAreTakenWhileASharedQuotaEnds(t *testing.T) {
	dock, slow := &cgroups{dirs: []string{t.TempDir()}}, &slot{cgroups: &cgroups{dirs: []string{t.TempDir()}}}
	require.NoError(t, os.WriteFile(dock.cpuDir()+"/cpu.cfs_quota_us", nil, 0o600))
	fifo := slow.cgroups.cpuDir() + "/cpu.cfs_quota_us"
	require.NoError(t, unix.Mkfifo(fifo, 0o600))
	var shared sharedQuota
	require.NoError(t, shared.begin(dock, 1000))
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
		pool := newSlotPool(100, nil, &dock{})
		for pool.addSpare() {
		}
		freedAt := map[*slot]time.Time{}
		for range 100 {
			b, err := pool.take(defaultLimits, initKey{}, "")
			require.NoError(t, err)
			require.GreaterOrEqual(t, time.Since(freedAt[b]), restTime)
			pool.give(b)
			freedAt[b] = time.Now()
			time.Sleep(restTime / 5)
		}
		require.Len(t, freedAt, 5)
	})
}
