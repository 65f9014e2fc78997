package linux_test

import (
	"fmt"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/diskspace"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/runtimetest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// holding is a sandbox that takes so much memory as fast as it can, and keeps it for a time.
func holding(mib int, seconds float64, requestMiB, limitMiB uint32) *sandbox.Spec {
	spec := runtimetest.Command("python3", "-c", fmt.Sprintf("import time; x = b'x' * (%d << 20); open('held', 'w'); time.sleep(%v)", mib, seconds))
	spec.MemoryRequestMib, spec.MemoryMib = requestMiB, limitMiB
	return spec
}

const awaitHeld = "until test -e held; do sleep 0.05; done"

func evictionOf(s *runtimetest.Sandbox) *apiv1.Eviction {
	return s.Process.(runtime.Evictable).Eviction()
}

func TestOnlyASandboxAboveItsRequestIsEvictedThoughOthersAreLarger(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{CapacityMiB: 1536})
	whole, within := h.Begin(holding(500, 1000, 0, 550)), h.Begin(holding(500, 1000, 550, 1024))
	whole.Output(awaitHeld)
	within.Output(awaitHeld)

	greedy := h.Begin(holding(900, 1000, 64, 1024))
	require.Nil(t, greedy.Wait())
	require.Equal(t, apiv1.Supply_memory, evictionOf(greedy).GetShortOf())
	require.Greater(t, evictionOf(greedy).Usage.PeakMemoryMib, 64.0)
	require.Positive(t, evictionOf(greedy).Usage.CpuS)
	whole.Output("true")
	within.Output("true")

	overrun := h.Run(holding(200, 0, 16, 100))
	runtimetest.RequireEnding(t, overrun, apiv1.Reason_out_of_memory, runtime.KilledExitCode)
}

func TestAProgramThatHasEndedIsNotEvictedUnlessItsSandboxLingers(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{})
	for name, c := range map[string]struct {
		pick    func(*linux.Victim, *runtimetest.Sandbox)
		evicted bool
	}{
		"once":                     {func(v *linux.Victim, _ *runtimetest.Sandbox) { v.Pick() }, false},
		"twice":                    {func(v *linux.Victim, _ *runtimetest.Sandbox) { v.Pick(); v.Pick() }, true},
		"in each of two shortages": {func(v *linux.Victim, _ *runtimetest.Sandbox) { v.Pick(); v.Check(1000); v.Pick() }, false},
		"with nothing free": {func(v *linux.Victim, s *runtimetest.Sandbox) {
			require.Eventually(t, func() bool { v.Check(0); return evictionOf(s) != nil }, runtimetest.Patience, time.Millisecond)
		}, true},
	} {
		s := h.Begin(runtimetest.Command("sleep", "1000"))
		notice := linux.EndUnnoticed(t, s.Process)
		c.pick(linux.AsVictim(s.Process), s)
		notice()
		s.Wait() // it is lost either way, for the signal from its host
		require.Equal(t, c.evicted, evictionOf(s) != nil, name)
	}
}

func TestAPausedSandboxAboveItsRequestIsEvictedAndOneWithinItIsNot(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{CapacityMiB: 1536})
	above, within := h.Begin(holding(700, 1000, 64, 800)), h.Begin(holding(100, 1000, 150, 800))
	for _, s := range []*runtimetest.Sandbox{above, within} {
		s.Output(awaitHeld)
		require.NoError(t, s.Pause(t.Context()))
	}
	runtimetest.RequireEnding(t, h.Run(holding(900, 0, 0, 1024)), apiv1.Reason_completed, 0)
	require.Nil(t, above.Wait())
	require.Equal(t, apiv1.Supply_memory, evictionOf(above).GetShortOf())
	within.Resume()
	within.Output("true")
}

func TestTheKernelWouldKillABorrowerBeforeALargerSandboxWithinItsRequest(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{CapacityMiB: 1000})
	const awaitScore = "until test $(cat /proc/$$/oom_score_adj) = %d; do sleep 0.05; done"
	for requestMiB, score := range map[uint32]int{0: 500, 100: 900} {
		spec := runtimetest.Shell(fmt.Sprintf(awaitScore+"; touch held; sleep 1000", score))
		spec.MemoryRequestMib, spec.MemoryMib = requestMiB, 400
		s := h.Begin(spec)
		s.Output(awaitHeld)
		s.Output(fmt.Sprintf("sleep 0.2; "+awaitScore, score))
	}
}

func TestSandboxesWhosePeaksDoNotFitTogetherTakeTurns(t *testing.T) {
	needRoot(t)
	t.Parallel()
	h := enclose(t, linux.Config{CapacityMiB: 1536})
	var all []*runtimetest.Sandbox
	for range 3 {
		all = append(all, h.Begin(holding(600, 2, 64, 768)))
	}
	for _, s := range all {
		runtimetest.RequireEnding(t, s.Wait(), apiv1.Reason_completed, 0)
	}
}

func TestASandboxThatFillsTheDiskIsEvictedAndOneThatRemovesItsFilesIsNot(t *testing.T) {
	needRoot(t)
	t.Parallel()
	begin := borrowersOfDisk(t, smallDisk(t))
	tidy := begin("sleep 1000")
	tidy.Output("dd if=/dev/zero of=/f bs=1M count=70 oflag=direct && rm /f")
	greedy := begin("dd if=/dev/zero of=/f bs=1M count=300 oflag=direct && sleep 1000") // if it outruns the worker, its write fails
	require.Nil(t, greedy.Wait())
	require.Equal(t, apiv1.Supply_disk, evictionOf(greedy).GetShortOf())
	tidy.Output("dd if=/dev/zero of=/f bs=1M count=10 oflag=direct")
}

func TestASandboxWithinItsDiskRequestIsNotEvictedForWhatItHasRemoved(t *testing.T) {
	needRoot(t)
	t.Parallel()
	disk := smallDisk(t)
	s := borrowersOfDisk(t, disk)("sleep 1000")
	s.Output("dd if=/dev/zero of=/f bs=1M count=26 oflag=direct && rm /f")
	nearlyAll := (&diskspace.Account{Dir: disk}).Measure().FreeBytes - 12<<20
	require.NoError(t, exec.Command("fallocate", "-l", fmt.Sprint(nearlyAll), disk+"/ballast").Run())
	time.Sleep(2 * time.Second) // in which the evictor looks many times
	s.Output("dd if=/dev/zero of=/f bs=1M count=10 oflag=direct")
}

// borrowersOfDisk starts sandboxes that request 20 MiB, and may write 1,000.
func borrowersOfDisk(t *testing.T, disk string) (begin func(script string) *runtimetest.Sandbox) {
	r := open(t, linux.Config{Dir: disk + "/worker", Slots: 2})
	require.NoError(t, r.CheckImages())
	pinned, h := mountBusybox(t, r), runtimetest.Enclose(t, r, runtimetest.Patience*10)
	return func(script string) *runtimetest.Sandbox {
		spec := runtimetest.Shell(script)
		spec.Image, spec.DiskMib, spec.DiskRequestMib = "busybox", 1000, 20
		require.NoError(t, sandbox.Normalize(spec))
		spec.PinnedImage = pinned
		release, err := r.ReserveDisk(spec)
		require.NoError(t, err)
		t.Cleanup(release)
		s, err := h.TryNormalized(spec)
		require.NoError(t, err)
		return s
	}
}
