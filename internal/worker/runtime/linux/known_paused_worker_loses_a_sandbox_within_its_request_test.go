//go:build known

// Known issue (Verdicts): If sandboxes above their requests fill a worker's memory while it is paused, the kernel chooses by single processes.
// So if theirs are all small, a sandbox that is within a request below its limit can read `lost`. So can one that uses over half of the worker's memory.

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
	whole := h.Begin(holding(400, 6, 420, 450))
	whole.Output(awaitHeld)
	for range 4 {
		spec := holding(50, 2, 128, 250)
		spec.Command[2] = "import os, time; time.sleep(1); os.fork(); os.fork(); " + spec.Command[2]
		h.Begin(spec)
	}
	require.NoError(t, exec.Command("sh", "-c", fmt.Sprintf("kill -STOP %d; sleep 3; kill -CONT %[1]d", os.Getpid())).Run())
	if whole.Wait() == nil {
		t.Fatal("BUG: a sandbox that was within its request was lost")
	}
}
