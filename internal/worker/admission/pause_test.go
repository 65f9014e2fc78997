package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAResumeWaitsForItsCPUAheadOfCreates(t *testing.T) {
	d := New(Config{Kind: sandbox.Kind{Capacity: sandbox.Resources{Slots: 9, CPUMillis: 1000, MemoryMiB: 900}}, Host: Host{Starts: &Starts{}}})
	hold := func(cpuMillis int64) *Ticket {
		ticket := &Ticket{shape: sandbox.Resources{Slots: 1, CPUMillis: cpuMillis, MemoryMiB: 100}, WonAt: time.Unix(1, 0)}
		d.used = d.used.Plus(ticket.shape)
		return ticket
	}
	large, killed := hold(800), hold(200)
	d.Pause(large)
	d.Pause(large)
	d.Pause(killed)
	require.Equal(t, sandbox.Resources{Slots: 2, MemoryMiB: 200}, d.Used())

	first, second := hold(500), hold(500)
	require.False(t, d.Resume(Conditions{}, large))
	require.False(t, d.Resume(Conditions{}, killed))
	d.Release(killed)
	d.Release(first)
	require.False(t, d.Resume(Conditions{}, large))
	require.GreaterOrEqual(t, d.Used().CPUMillis, int64(1000), "no create gets what was freed")
	d.Release(second)
	require.True(t, d.Resume(Conditions{}, large))
	require.False(t, d.AnyAwaitsCPU())
	d.Release(large)
	require.Zero(t, d.Used())
}

// neighbours returns two workers of one host, whose sandboxes all have the same needs.
func neighbours(supplies, needs Supplies) (one, other *worker) {
	promises := new(Promises)
	join := func(row int) *worker {
		w := newWorker(new(Starts))
		w.cfg.Host.Promises, w.cfg.Host.Row, w.Supplies = promises, row, supplies
		w.cfg.Needs = func(*sandbox.Spec) Supplies { return needs }
		w.cfg.Host.DrawFrom(Sources{CPU: 1, Memory: 1, Processes: 1})
		w.Report(w.Conditions, new(nodev1.PublishRequest))
		return w
	}
	return join(0), join(1)
}

func TestAPauseGivesItsCPUToTheWholeHost(t *testing.T) {
	one, other := neighbours(Supplies{CPUMillis: 1000}, Supplies{CPUMillis: 1000})
	take := func(w *worker) *Ticket {
		tickets := w.take(0, 2, false)
		require.Len(t, tickets, 1)
		w.cfg.Capacity.CPUMillis, w.used.CPUMillis, tickets[0].shape.CPUMillis = 1000, 1000, 1000
		return tickets[0]
	}
	first := take(one)
	one.Pause(first)
	second := take(other)
	other.Pause(second)
	third := take(one)
	require.False(t, one.Resume(one.Conditions, first))
	require.False(t, other.Resume(other.Conditions, second))
	one.Release(third)
	require.True(t, other.Resume(other.Conditions, second))
	require.False(t, one.Resume(one.Conditions, first))
	other.Release(second)
	require.Empty(t, other.take(0, 1, false), "a resume comes before a neighbour's creates")
	require.True(t, one.Resume(one.Conditions, first))
}
