package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/swarmbox/swarmbox/internal/lab/simulated"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/spool"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

type shortOfMemory struct{ runtime.Runtime }

func (shortOfMemory) SpareMemoryBytes() int64 { return 40 << 20 }

func TestAWorkerReceivesNoFileThatItsHostHasNoRoomFor(t *testing.T) {
	worker := startWorker(t, yesLedger{}, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512}, func(cfg *Config) {
		cfg.OpenRuntime = func(string) (runtime.Runtime, error) { return shortOfMemory{simulated.New(nil, 0)}, nil }
	})
	isReceived := func(mib int) bool {
		_, err := worker.WriteFile(t.Context(), &apiv1.WriteFileRequest{Id: "no ID", File: &apiv1.File{Path: "f", Content: make([]byte, mib<<20)}})
		return !apiv1.ErrorOf(err).GetRetryable()
	}
	require.False(t, isReceived(16))
	for range 2 { // each gives its room back
		require.Eventually(t, func() bool { return isReceived(12) }, time.Minute, 10*time.Millisecond)
	}
}

func TestSeveralLargeRequestsTakeNoMemoryThatHasBeenPromised(t *testing.T) {
	results, err := spool.Open(waltest.NewDisk(1), "/spool")
	require.NoError(t, err)
	defer results.Close()
	// The simulated host has memory free, but none to promise. So it lends only the 128 MiB of its margin.
	w := &worker{desk: admission.New(admission.Config{}), spool: results, runtime: simulated.New(nil, 0)}
	w.requestMargin = semaphore.NewWeighted(marginRequestBytes)
	for range 2 { // each gives its room back
		var releases []func()
		isHeld := func(mib int) bool {
			release := w.holdRequest(mib << 20)
			if release != nil {
				releases = append(releases, release)
			}
			return release != nil
		}
		require.False(t, isHeld(100), "not even the first")
		require.True(t, isHeld(20) && isHeld(21))
		require.False(t, isHeld(20))
		require.True(t, isHeld(10), "it fits the margin")
		for _, release := range releases {
			release()
		}
		require.True(t, w.Borrow(admission.Supplies{MemoryMiB: 128}))
		require.False(t, w.Borrow(admission.Supplies{MemoryMiB: 1}))
		w.Repay(admission.Supplies{MemoryMiB: 128})
	}
}
