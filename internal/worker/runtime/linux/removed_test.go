package linux_test

import (
	"os"
	"path/filepath"
	"syscall"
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
		removed := 0
		for _, memoryMiB := range []uint32{64, 64, 128} {
			slots, _ := filepath.Glob(dir + "/[0-9]")
			require.NotEmpty(t, slots)
			for _, slot := range slots {
				if err := os.Remove(slot); err != nil {
					require.ErrorIs(t, err, syscall.EBUSY, "an init has stayed there")
				} else {
					removed++
				}
			}
			spec := runtimetest.Command("true")
			spec.MemoryMib = memoryMiB
			spec.WritableRoot = memoryMiB > 64 // after which no init stays
			runtimetest.RequireEnding(t, h.Run(spec), apiv1.Reason_completed, 0)
		}
		require.NotZero(t, removed, dir)
	}
}
