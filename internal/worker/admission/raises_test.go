package admission

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// packers returns two workers of 4 cores each, on one host that has 4.
func packers() (one, other *worker) {
	one, other = neighbours(Supplies{CPUMillis: 4000}, Supplies{})
	for _, w := range []*worker{one, other} {
		w.cfg.Capacity.CPUMillis, w.cfg.Features = 4000, sandbox.Raises
		w.cfg.Needs = func(spec *sandbox.Spec) Supplies { return Supplies{CPUMillis: sandbox.Shape(spec).CPUMillis} }
	}
	return one, other
}

// create returns nil if the sandbox is refused.
func (w *worker) create(floor, full uint32) *Ticket {
	spec := &sandbox.Spec{CpuMillis: 4000, CpuRequestMillis: floor, FullCpuRequestMillis: full, MemoryMib: 1}
	tickets, _ := w.Admit(w.Conditions, &nodev1.PlaceRequest{Specs: []*sandbox.Spec{spec}}, false)
	if t := tickets[0]; t != nil {
		w.Decide(w.Conditions, t, &nodev1.Binding{Id: t.ID.Proto()})
		w.Started(w.Now, t, true)
	}
	return tickets[0]
}

func TestAFullWorkerGrantsItsRaisesOneByOne(t *testing.T) {
	w, neighbour := packers()
	var all []*Ticket
	for ticket := w.create(100, 1000); ticket != nil; ticket = w.create(100, 1000) {
		all = append(all, ticket)
	}
	require.Len(t, all, 31)
	require.Nil(t, w.create(100, 0))
	require.Nil(t, neighbour.create(100, 0))
	for _, ticket := range all {
		w.Raise(ticket, false)
	}
	for _, ticket := range all {
		require.Equal(t, []*Ticket{ticket}, w.GrantRaises(w.Conditions))
		w.Lower(ticket)
	}
}

func TestARaiseThatWaitsComesBeforeCreatesAndHigherFloors(t *testing.T) {
	w, neighbour := packers()
	first, second, small := w.create(100, 2500), w.create(100, 2500), w.create(100, 300)
	w.Raise(first, false)
	w.Raise(second, false)
	w.Raise(small, false)
	require.Equal(t, []*Ticket{first}, w.GrantRaises(w.Conditions), "the small one would fit, but waits its turn")
	require.Nil(t, w.create(10, 0))
	require.Nil(t, neighbour.create(10, 0))
	require.False(t, w.SetFloor(w.Conditions, small, 200))
	w.Release(first)
	require.Equal(t, []*Ticket{second, small}, w.GrantRaises(w.Conditions))
	require.NotNil(t, neighbour.create(1200, 0))
}

func TestProgramsThatWakeAgainAndAgainStarveNoCommand(t *testing.T) {
	w, _ := packers()
	wakers, command := []*Ticket{w.create(10, 3000), w.create(10, 3000), w.create(10, 3000)}, w.create(10, 3000)
	w.Raise(command, false)
	for _, waker := range wakers {
		w.Raise(waker, true)
	}
	var order []*Ticket
	for range maxPasses + 1 {
		granted := w.GrantRaises(w.Conditions)
		require.Len(t, granted, 1)
		order = append(order, granted[0])
		w.Lower(granted[0])
		w.Raise(granted[0], true)
	}
	require.True(t, slices.Equal(append(wakers, wakers[0], command), order))
}

func TestATenantIsChargedForFullRequests(t *testing.T) {
	w, _ := packers()
	ticket := w.create(100, 1000)
	requireUse := func(notInUse int64) {
		use := w.Uses(w.Now)[0]
		require.EqualValues(t, 1000, use.Held.CpuMillis)
		require.Equal(t, notInUse, use.PausedCpuMillis)
	}
	requireUse(900)
	require.True(t, w.SetFloor(w.Conditions, ticket, 400))
	requireUse(600)
	w.Raise(ticket, false)
	w.GrantRaises(w.Conditions)
	requireUse(0)
	w.Pause(ticket)
	requireUse(1000)
}

// Whatever has happened, the host is not oversold, every raise is granted once the others are given back, and nothing is left over.
func TestRaisesNeverOversellOrDeadlock(t *testing.T) {
	type held struct {
		*Ticket
		*worker
	}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		one, other := packers()
		var live []held
		isPaused := func(h held) bool { return h.pausedCPU > 0 || h.awaitsCPU }
		for range 200 {
			w := []*worker{one, other}[random.IntN(2)]
			if floor := 10 + random.Uint32N(500); len(live) == 0 || random.IntN(4) == 0 {
				if ticket := w.create(floor, floor+random.Uint32N(3)*random.Uint32N(1000)); ticket != nil {
					live = append(live, held{ticket, w})
				}
				continue
			}
			i := random.IntN(len(live))
			switch h := live[i]; random.IntN(7) {
			case 0, 1:
				h.Raise(h.Ticket, random.IntN(2) == 0)
			case 2:
				h.Lower(h.Ticket)
			case 3:
				h.Pause(h.Ticket)
			case 4:
				h.Resume(h.Conditions, h.Ticket)
			case 5:
				if _, full := h.CPURequest(); !isPaused(h) {
					h.SetFloor(h.Conditions, h.Ticket, 1+random.Int64N(full-1))
				}
			case 6:
				h.Release(h.Ticket)
				live = slices.Delete(live, i, i+1)
			}
			w.GrantRaises(w.Conditions)
			var reserved int64
			for _, h := range live {
				if now, _ := h.CPURequest(); !isPaused(h) {
					reserved += now
				}
			}
			require.LessOrEqual(t, reserved, int64(4000), "seed %d", seed)
		}
		for _, h := range live {
			h.Lower(h.Ticket)
		}
		for _, h := range live {
			h.Raise(h.Ticket, false)
			h.GrantRaises(h.Conditions)
			require.False(t, h.AwaitsRaise(), "seed %d", seed)
			h.Lower(h.Ticket)
		}
		for _, h := range live {
			h.Release(h.Ticket)
		}
		for _, w := range []*worker{one, other} {
			require.Zero(t, w.Used(), "seed %d", seed)
			require.Zero(t, w.promised, "seed %d", seed)
			require.False(t, w.AnyAwaitsCPU(), "seed %d", seed)
			for _, use := range w.uses {
				require.Zero(t, use.held)
				require.Zero(t, use.pausedCPU)
			}
		}
	}
}
