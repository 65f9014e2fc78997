package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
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
	require.False(t, d.Resume(large))
	require.False(t, d.Resume(killed))
	d.Release(killed)
	d.Release(first)
	require.False(t, d.Resume(large))
	require.GreaterOrEqual(t, d.Used().CPUMillis, int64(1000), "no create gets what was freed")
	d.Release(second)
	require.True(t, d.Resume(large))
	require.False(t, d.AnyAwaitsCPU())
	d.Release(large)
	require.Zero(t, d.Used())
}
