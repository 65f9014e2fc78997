//go:build known

// Known issue (Verdicts): A broker's threads count towards `max_processes`. In a sandbox that has no room for them, a `sendfile` or `splice` that blocks
// holds up all others and ignores signals, and under cgroup v2 the first one waits for room. The program can then time out.

package linux_test

import (
	"testing"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

func TestBugAProgramAtItsLimitOfProcessesCanSplice(t *testing.T) {
	needRoot(t)
	spec := runtimetest.Command("python3", "-c", `
import os, socket, time
(out, into), (ours, theirs) = os.pipe(), socket.socketpair()
if os.fork() == 0:
    time.sleep(0.3)
    os.sendfile(into, os.open("/bin/sh", os.O_RDONLY), 0, 10)
else:
    os.splice(out, ours.fileno(), 10)`)
	spec.MaxProcesses, spec.TimeoutS = 2, 5
	runtimetest.RequireEnding(t, enclose(t, linux.Config{}).Run(spec), apiv1.Reason_completed, 0)
}
