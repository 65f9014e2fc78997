package hostdir

import (
	"crypto/rand"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/worker/admission"
)

// vacantSource returns a name whose short hash neither this test nor any worker on the machine has a promise under.
func vacantSource(taken map[int64]bool) string {
	s := OpenStrangers("", 0)
	defer s.Close()
	for p := &s.Memory; ; {
		name := rand.Text()
		if p.DrawFrom(name); !taken[p.source] && p.lockedIn(p.startOf(0), p.startOf(1<<groupBits)) == 0 {
			taken[p.source] = true
			return name
		}
	}
}

func TestWorkersThatShareNoFilesCountEachOthersPromises(t *testing.T) {
	type sources struct{ memory, processes string }
	taken := map[int64]bool{}
	vacant := func() sources { return sources{vacantSource(taken), vacantSource(taken)} }
	source, heard := vacant(), int64(1)
	if os.Geteuid() != 0 {
		heard = 0
	}
	promise := func(source sources, group string, worker int, amount int64) *Strangers {
		s := OpenStrangers(group, worker)
		s.Memory.DrawFrom(source.memory)
		s.Processes.DrawFrom(source.processes)
		s.Tell(admission.Supplies{MemoryMiB: amount, Processes: 2 * amount})
		return s
	}
	own, kin, elsewhere := promise(source, "a", 0, 64), promise(source, "a", 1, 128), promise(vacant(), "b", 2, 256)
	first, second, third := promise(source, "b", 0, 512), promise(source, "b", 1, 1024), promise(source, "c", 0, 2048)
	for _, s := range []*Strangers{own, kin, elsewhere, first, second} {
		defer s.Close()
	}
	require.Equal(t, admission.Supplies{MemoryMiB: 3584 * heard, Processes: 7168 * heard}, own.Promised())
	second.Tell(admission.Supplies{MemoryMiB: 32})
	require.NoError(t, third.Close())
	require.Equal(t, admission.Supplies{MemoryMiB: 544 * heard, Processes: 1024 * heard}, own.Promised())
}
