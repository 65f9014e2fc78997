//go:build known

// Known issue (Verdicts): A test runner that is starved is scored if it times its tests without a signal, and no process exits with an error when they fail.
// Have such a runner exit with 1.

package linux_test

import (
	"testing"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
)

func TestBugAStarvedRunnerThatOnlyReadsTheClockIsNotScored(t *testing.T) {
	result := crowd(t, linux.Config{}).start(`python3 -S -c '
import time
began = time.time()
while time.process_time() < 0.25: pass
print("passed" if time.time() - began < 1 else "failed", end="")'`).Wait()
	if string(result.GetStdout()) == "failed" && sandbox.CheckScorable(result) == nil {
		t.Fatalf("BUG: a sound test has failed, and may be scored: %v", result)
	}
}
