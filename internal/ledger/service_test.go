package ledger

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/ledger/raftlog"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A startingLog catches up at a set time, and then takes any entry.
type startingLog struct {
	Log
	caughtUpAt time.Time
}

func (l startingLog) Generation() uint64 {
	if time.Now().Before(l.caughtUpAt) {
		return 0
	}
	return 1
}

func (startingLog) Append(context.Context, []byte) error { return nil }

func (startingLog) Leader() (int, bool) { return 0, false }

func TestAPublishThatCameBeforeAReplicaCaughtUpIsNotLoggedAfterwards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := startingLog{caughtUpAt: time.Now().Add(time.Millisecond)}
		l := newLedger(t.Context(), Config{Ledgers: [][]string{{"a:1"}}, Logger: slog.New(slog.DiscardHandler)}, func(raftlog.Machine) Log { return log })
		for range 4 * leaseWritesPerS { // enough that one would wait in the queue
			_, err := l.Publish(t.Context(), &nodev1.PublishRequest{})
			require.Error(t, err)
		}
		time.Sleep(time.Until(log.caughtUpAt))
		_, err := l.Publish(t.Context(), &nodev1.PublishRequest{})
		require.NoError(t, err)
	})
}
