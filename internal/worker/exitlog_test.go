package worker

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestAnAcknowledgedExitOutlivesARestartAndLaterIncarnations(t *testing.T) {
	var dir string
	worker := startWorker(t, yesLedger{}, sandbox.Resources{Slots: 1, CPUMillis: 1000, MemoryMiB: 512}, func(cfg *Config) { dir = cfg.Dir })
	spec := &sandbox.Spec{Command: []string{"true"}}
	require.NoError(t, sandbox.Normalize(spec))
	id := place(t, worker, spec).Placements[0].Winner.Id

	var restarted *exitLog
	require.Eventually(t, func() bool {
		restarted = openExitLog(dir)
		defer restarted.file.Close()
		return len(restarted.latest.Load().Incarnations) > 0
	}, time.Minute, 10*time.Millisecond)
	restarted.keep(id.Incarnation+1, nil)
	restarted.keep(id.Incarnation+2, new(nodev1.SeqSet).With(7))
	kept := restarted.latest.Load().Incarnations
	require.Len(t, kept, 2)
	require.Equal(t, id.Incarnation, kept[1].Number)
	require.True(t, kept[1].Seqs.Has(id.Seq))
}
