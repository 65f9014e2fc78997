package worker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
)

type runtimeWithDisk struct {
	runtime.Runtime
	sizeMiB int64
}

func (r runtimeWithDisk) DiskMiB() int64 { return r.sizeMiB }

func TestTheLargestDiskGoesByTheFlagOrElseByTheDisksSize(t *testing.T) {
	for _, test := range []struct{ diskMiB, scratchMiB, largest int64 }{
		{0, 0, 0}, {1 << 32, 0, 0}, {4000, 0, 4000}, {1000, 1 << 32, 0}, {1 << 32, 4000, 4000},
	} {
		w := &worker{cfg: Config{ScratchMiB: test.scratchMiB}, runtime: runtimeWithDisk{sizeMiB: test.diskMiB}}
		require.EqualValues(t, test.largest, w.largestDiskMiB(), test)
	}
}
