package worker

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type runtimeWithDisk struct {
	runtime.Runtime
	sizeMiB int64
}

func (r runtimeWithDisk) DiskMiB() int64 { return r.sizeMiB }

func TestOnlyADiskThatCouldNeverHoldTheDefaultQuotaPromisesLess(t *testing.T) {
	for _, test := range []struct{ diskMiB, scratchMiB, slots, largest, share int64 }{
		{0, 0, 70, 0, 0}, {1 << 32, 0, 70, 0, 0}, {4096, 0, 70, 4096, 0},
		{4000, 0, 70, 4000, 500}, {4000, 0, 4, 4000, 1000}, {4000, 0, 1, 4000, 2000}, {20, 0, 8, 20, 16},
		{1000, 1 << 32, 70, 0, 0}, {1 << 32, 4000, 70, 4000, 0},
	} {
		cfg := Config{ScratchMiB: test.scratchMiB, Capacity: sandbox.Resources{Slots: test.slots}, Logger: slog.New(slog.DiscardHandler)}
		w := &worker{cfg: cfg, runtime: runtimeWithDisk{sizeMiB: test.diskMiB}, info: &nodev1.WorkerInfo{Images: true}}
		require.Equal(t, test.share, w.sizeDisks(), test)
		require.EqualValues(t, test.largest, w.info.LargestDiskMib, test)
		require.Equal(t, test.share != 0, w.info.TinyDisk, test)
	}
}
