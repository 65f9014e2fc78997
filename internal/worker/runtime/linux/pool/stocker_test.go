package pool

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/cgroup"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/fence"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/hostdir"
)

func TestSparesGiveWayToStartsThatAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spares = 5
		s := &Stocker{
			Pool: New(3*spares, nil, &hostdir.Dock{}), Fence: fence.New(time.Now().Add(time.Hour)), Wanted: Spares{Slots: spares},
			Host: &admission.Host{Starts: &admission.Starts{}, Boot: time.Now()},
			Gate: &hostdir.Gate{Shared: new(hostdir.SharedGate)}, HostLacksMemory: new(atomic.Bool),
		}
		restock := func() time.Duration {
			began := time.Now()
			s.RefillSlots(t.Context())
			require.Equal(t, s.Wanted.Slots, s.Pool.FreeCount())
			return time.Since(began)
		}
		require.Zero(t, restock())
		s.Host.Wait(time.Now(), 1)
		time.Sleep(time.Second)
		for range spares {
			s.Pool.choose(cgroup.Limits{}, InitKey{}, "")
		}
		require.Equal(t, spares*hostdir.RestockDelay, restock())
		s.Wanted.Slots, s.Pool = 3*spares, New(3*spares, nil, &hostdir.Dock{})
		require.Equal(t, hostdir.RestockDelay, restock(), "a worker that has no room to offer yet gives way less often")
	})
}

func TestFewSlotsAreMadeUnderLoadAndTheRestOnceTheHostIsIdle(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const spares = 2 * spareSlotsUnderLoad
		s := &Stocker{
			Pool: New(3*spares, nil, &hostdir.Dock{}), Fence: fence.New(time.Now().Add(time.Hour)), Wanted: Spares{Slots: spares},
			Host: &admission.Host{Starts: &admission.Starts{}, Boot: time.Now()}, Drawn: make(chan struct{}, 1),
			Gate: &hostdir.Gate{Shared: new(hostdir.SharedGate)}, HostLacksMemory: new(atomic.Bool),
		}
		s.Fence.Broken = t.Context()
		go s.KeepFilled(func() {})
		synctest.Wait()
		require.Equal(t, spares, s.Pool.FreeCount())

		for range spares {
			s.Pool.choose(cgroup.Limits{}, InitKey{}, "")
		}
		s.NoteDrawn()
		time.Sleep(2 * hostdir.RestockDelay)
		require.Equal(t, spareSlotsUnderLoad, s.Pool.FreeCount())

		began := time.Now()
		s.Host.Wait(began, 1)
		s.Sweep()
		require.Equal(t, spareSlotsUnderLoad, s.Pool.FreeCount(), "a start is waiting")
		s.Host.Wait(began, -1)
		s.Sweep()
		require.Equal(t, spares, s.Pool.FreeCount())
	})
}
