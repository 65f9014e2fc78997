package linux_test

import (
	goruntime "runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// holdAfterLaunch stops an init's thread once its next program has begun, as that program's debt of CPU can.
func holdAfterLaunch(tid int) (release func()) {
	isHeld, released := make(chan struct{}), make(chan struct{})
	go func() {
		goruntime.LockOSThread()
		defer goruntime.UnlockOSThread()
		// It fails if there is no such thread, as under cgroup v2.
		_, _, errno := unix.Syscall6(unix.SYS_PTRACE, unix.PTRACE_SEIZE, uintptr(tid), 0, unix.PTRACE_O_TRACEVFORKDONE, 0, 0)
		close(isHeld)
		if <-released; errno == 0 { // these fail only if it has ended
			_ = unix.PtraceInterrupt(tid)
			_, _ = unix.Wait4(tid, nil, unix.WALL, nil)
			_ = unix.PtraceDetach(tid)
		}
	}()
	<-isHeld
	return func() { close(released) }
}

func TestAVerdictDoesNotWaitForTheThreadInTheSandboxsCgroups(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	h.Run(runtimetest.Command("true")) // a run's first init does not stay
	last := h.Begin(runtimetest.Command("true"))
	<-last.Gone()
	defer holdAfterLaunch(linux.InitThreadOf(last.Process))()

	spec := runtimetest.Command("sh", "-c", `orphan=$(sleep 0.1 & echo $!); while [ -e /proc/$orphan ]; do sleep 0.02; done`)
	runtimetest.RequireEnding(t, h.Begin(spec).Verdict(), apiv1.Reason_completed, 0)
}

func TestAnInitsThreadNeitherTakesNorAddsAProcess(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{Slots: 1})
	for range 2 { // with a new init, and then with one that has stayed
		spec := runtimetest.Shell("while :; do sleep 1000 & echo; done")
		spec.MaxProcesses = 4
		require.Equal(t, "\n\n\n", string(h.Run(spec).Stdout))
		h.Run(runtimetest.Command("true"))
	}
}
