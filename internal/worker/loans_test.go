package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/simulated"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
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
