package linux

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// AsVictim returns what an evictor calls each time that it picks the sandbox.
func AsVictim(p runtime.Process) func() {
	b := &borrower{process: p.(*process)}
	return func() { b.giveWay(apiv1.Supply_memory) }
}

// EndUnnoticed ends a sandbox's one program while its init is stopped, until the function that it returns is called.
func EndUnnoticed(t *testing.T, p runtime.Process) func() {
	threads := slices.DeleteFunc(p.(*process).slot.cgroups.threads(), func(tid int) bool { return !mayRunOn(tid) })
	require.Len(t, threads, 1)
	init, _, _ := processTimes(threads[0])
	require.Equal(t, "1", innermostPid(init))
	require.NoError(t, unix.Kill(init, unix.SIGSTOP))
	require.Eventually(t, func() bool { return isInState(init, "T") }, time.Minute, time.Millisecond)
	require.NoError(t, unix.Kill(threads[0], unix.SIGTERM))
	require.Eventually(t, func() bool { return isInState(threads[0], "Z") }, time.Minute, time.Millisecond)
	return func() { _ = unix.Kill(init, unix.SIGCONT) } // it may have been killed
}
