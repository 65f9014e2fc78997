//go:build known

// Known issue (Verdicts): A command's `cpu_time_s` and `usage.cpu_s` leave out children that end while their parent ignores SIGCHLD.
// A sandbox's own count them, so judge untrusted code as a sandbox's program.

package linux_test

import (
	"testing"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestBugACommandsCPUTimeCountsChildrenThatNobodyReaps(t *testing.T) {
	const program = `
import os, signal, time
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
for _ in range(10):
    ended, held = os.pipe()
    if os.fork() == 0:
        while time.process_time() < 0.1: pass
        os._exit(0)
    os.close(held), os.read(ended, 1)`
	s := enclose(t, linux.Config{}).Begin(runtimetest.Command("sleep", "1000"))
	if result := s.Do(&apiv1.ExecRequest{Command: []string{"python3", "-c", program}, CpuTimeS: 0.4}); result.Reason != apiv1.Reason_cpu_limit {
		t.Fatalf("BUG: it used 1 s of its 0.4, and ended with %v", result)
	}
}
