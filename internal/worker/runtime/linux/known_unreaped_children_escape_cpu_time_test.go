//go:build known

// Known issue (Verdicts): While something else runs in its sandbox or its worker is paused, a command's `cpu_time_s` leaves out children that end while their parent ignores SIGCHLD.
// A sandbox's own counts them, so judge untrusted code as a sandbox's program, or as the only command in an idle one.

package linux_test

import (
	"testing"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestBugACommandsCPUTimeCountsChildrenThatNobodyReaps(t *testing.T) {
	s := enclose(t, linux.Config{}).Begin(runtimetest.Shell("while sleep 0.05; do :; done"))
	if result := s.Do(&apiv1.ExecRequest{Command: []string{"python3", "-c", burnsInUnreapedChildren}, CpuTimeS: 0.4}); result.Reason != apiv1.Reason_cpu_limit {
		t.Fatalf("BUG: it used 1 s of its 0.4, and ended with %v", result)
	}
}
