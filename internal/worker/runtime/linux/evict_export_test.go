package linux

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/evict"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/kernel"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A Victim is a sandbox that an evictor has picked. That evictor's clock stands still, and its memory is as short as the test says.
type Victim struct {
	b       *evict.Borrower
	evictor *evict.Evictor
	memory  *fixedMemory
	now     time.Time
}

type fixedMemory struct {
	evict.MemorySupply
	room evict.Headroom
}

func (m *fixedMemory) Headroom() evict.Headroom   { return m.room }
func (*fixedMemory) UsedBy(*evict.Borrower) int64 { return 1 << 30 }

func AsVictim(p runtime.Process) *Victim {
	memory := new(fixedMemory)
	return &Victim{&evict.Borrower{Sandbox: watchedProcess{p.(*process)}}, evict.New(memory), memory, time.Now()}
}

func (v *Victim) Pick() { v.b.GiveWay(apiv1.Supply_memory) }

// Check has the evictor look once, with a margin of 100 MiB.
func (v *Victim) Check(freeMiB int64) {
	v.memory.room = evict.Headroom{FreeBytes: freeMiB << 20, MarginBytes: 100 << 20}
	v.evictor.Check([]*evict.Borrower{v.b}, v.now)
}

// EndUnnoticed ends a sandbox's one program while its init is stopped, until the function that it returns is called.
func EndUnnoticed(t *testing.T, p runtime.Process) func() {
	threads := slices.DeleteFunc(p.(*process).slot.Cgroups.Threads(), func(tid int) bool { return kernel.InnermostPid(tid) == "1" })
	require.Len(t, threads, 1)
	init, _, _ := kernel.ProcessTimes(threads[0])
	require.Equal(t, "1", kernel.InnermostPid(init))
	require.NoError(t, unix.Kill(init, unix.SIGSTOP))
	require.Eventually(t, func() bool { return kernel.IsInState(init, "T") }, time.Minute, time.Millisecond)
	require.NoError(t, unix.Kill(threads[0], unix.SIGTERM))
	require.Eventually(t, func() bool { return kernel.IsInState(threads[0], "Z") }, time.Minute, time.Millisecond)
	return func() { _ = unix.Kill(init, unix.SIGCONT) } // it may have been killed
}
