package worker

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/lab/simulated"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestOnlyADiskThatCouldNeverHoldTheDefaultQuotaLowersIt(t *testing.T) {
	for _, test := range []struct {
		scratchMiB, slots  int64
		largest, byDefault uint32
	}{
		{0, 70, 0, 4096}, {1 << 32, 70, 0, 4096}, {4096, 70, 4096, 4096},
		{4000, 70, 4000, 500}, {4000, 4, 4000, 1000}, {4000, 1, 4000, 2000}, {20, 8, 20, 16},
	} {
		cfg := Config{ScratchMiB: test.scratchMiB, Capacity: sandbox.Resources{Slots: test.slots}, Logger: slog.New(slog.DiscardHandler)}
		w := &worker{cfg: cfg, runtime: simulated.New(nil, 0), info: &nodev1.WorkerInfo{Images: true}}
		w.sizeDisks()
		require.Equal(t, test.largest, w.info.LargestDiskMib, test)
		require.Equal(t, test.byDefault, w.defaultDiskMiB, test)
	}
}
