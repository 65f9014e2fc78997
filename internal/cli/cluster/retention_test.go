package cluster

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAChangeOfRetentionOutlastsAStartThatFails(t *testing.T) {
	dir := t.TempDir()
	var command []string
	for _, retention := range []time.Duration{2 * time.Second, time.Hour, time.Hour} {
		c, err := New(Config{Plan: Plan{Cells: 1, Schedulers: 1, Workers: []Workers{{Count: 1, Slots: 1}}, Retention: retention}, Dir: dir})
		require.NoError(t, err)
		command = c.Role(Ledger)[0].Command
		c.Close()
	}
	require.Contains(t, strings.Join(command, " "), "--replace-retention 2s")
}

func TestADrainThatIsInterruptedFails(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	require.NoError(t, drainWorkers(ctx, nil))
	interrupt()
	require.ErrorContains(t, drainWorkers(ctx, nil), "interrupted")
}
