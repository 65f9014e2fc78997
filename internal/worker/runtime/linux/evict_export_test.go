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

// A Victim is a sandbox that an evictor has picked. That evictor's clock stands still, and its memory is as short as the test says.
type Victim struct {
	b       *borrower
	evictor *evictor
	memory  *fixedMemory
	now     time.Time
}

type fixedMemory struct {
	memorySupply
	room headroom
}

func (m *fixedMemory) headroom() headroom   { return m.room }
func (*fixedMemory) usedBy(*borrower) int64 { return 1 << 30 }

func AsVictim(p runtime.Process) *Victim {
	memory := new(fixedMemory)
	return &Victim{&borrower{process: p.(*process)}, newEvictor(memory), memory, time.Now()}
}

func (v *Victim) Pick() { v.b.giveWay(apiv1.Supply_memory) }

// Check has the evictor look once, with a margin of 100 MiB.
func (v *Victim) Check(freeMiB int64) {
	v.memory.room = headroom{freeMiB << 20, 100 << 20}
	v.evictor.check([]*borrower{v.b}, v.now)
}

// EndUnnoticed ends a sandbox's one program while its init is stopped, until the function that it returns is called.
func EndUnnoticed(t *testing.T, p runtime.Process) func() {
	threads := slices.DeleteFunc(p.(*process).slot.cgroups.threads(), func(tid int) bool { return innermostPid(tid) == "1" })
	require.Len(t, threads, 1)
	init, _, _ := processTimes(threads[0])
	require.Equal(t, "1", innermostPid(init))
	require.NoError(t, unix.Kill(init, unix.SIGSTOP))
	require.Eventually(t, func() bool { return isInState(init, "T") }, time.Minute, time.Millisecond)
	require.NoError(t, unix.Kill(threads[0], unix.SIGTERM))
	require.Eventually(t, func() bool { return isInState(threads[0], "Z") }, time.Minute, time.Millisecond)
	return func() { _ = unix.Kill(init, unix.SIGCONT) } // it may have been killed
}
