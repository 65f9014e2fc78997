package linux_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestSlotsWhoseCgroupsTheHostRemovesLoseNoSandbox(t *testing.T) {
	needRoot(t)
	t.Parallel()
	r := open(t, linux.Config{Slots: 3})
	h := runtimetest.Enclose(t, r, time.Hour)
	for _, dir := range linux.CgroupsOf(r) {
		for _, memoryMiB := range []uint32{64, 64, 128} {
			slots, _ := filepath.Glob(dir + "/[0-9]")
			require.NotEmpty(t, slots)
			for _, slot := range slots {
				require.NoError(t, os.Remove(slot))
			}
			spec := runtimetest.Command("true")
			spec.MemoryMib = memoryMiB
			runtimetest.RequireEnding(t, h.Run(spec), apiv1.Reason_completed, 0)
		}
	}
}
