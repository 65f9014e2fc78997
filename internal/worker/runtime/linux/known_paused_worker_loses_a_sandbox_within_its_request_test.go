//go:build known

// Known issue (Verdicts): If sandboxes above their requests fill a worker's memory while it is paused, the kernel kills the largest process.
// Its sandbox reads `lost`, even if it was within its request.

package linux_test

import (
	"fmt"
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
)

func TestBugOnlyABorrowerIsLostWhileItsWorkerIsPaused(t *testing.T) {
	h := enclose(t, linux.Config{CapacityMiB: 1024})
	whole := h.Begin(holding(400, 6, 0, 450))
	whole.Output(awaitHeld)
	for range 4 {
		spec := holding(200, 2, 64, 250)
		spec.Command[2] = "import time; time.sleep(1); " + spec.Command[2]
		h.Begin(spec)
	}
	require.NoError(t, exec.Command("sh", "-c", fmt.Sprintf("kill -STOP %d; sleep 3; kill -CONT %[1]d", os.Getpid())).Run())
	if whole.Wait() == nil {
		t.Fatal("BUG: a sandbox that had reserved all its memory was lost")
	}
}
