package scheduler

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

type datingLedger struct {
	joinsLedger
	date      *nodev1.PauseDate
	cancelled atomic.Bool
}

func (l *datingLedger) FindKills(context.Context, *nodev1.KeptKills) (*nodev1.FoundKills, error) {
	return &nodev1.FoundKills{Date: l.date}, nil
}

func (l *datingLedger) CancelRun(context.Context, *nodev1.CancelRunRequest) (*apiv1.Empty, error) {
	l.cancelled.Store(true)
	return &apiv1.Empty{}, nil
}

func TestACopyOfAKillSparesACellThatHasBeenRepairedSince(t *testing.T) {
	for repairedAgo, isRefused := range map[time.Duration]bool{time.Minute: true, 2 * time.Hour: false} {
		remembers := &datingLedger{date: &nodev1.PauseDate{Order: uint64(time.Now().Add(-time.Hour).UnixMicro())}}
		repaired := &datingLedger{date: &nodev1.PauseDate{RepairedMs: new(repairedAgo.Milliseconds())}}
		s := New(Config{Ledgers: topology.Ledgers{
			{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, remembers)}, {rpctest.ServeInCell(t, 1, &nodev1.Ledger_ServiceDesc, repaired)},
		}})
		t.Cleanup(s.ledgers().Close)
		for cell := range uint32(2) {
			s.view.Update(time.Now().Add(time.Hour), cell, &nodev1.Digest{}, true) // so that it stays recent
		}

		_, err := s.KillRun(t.Context(), &apiv1.KillRunRequest{Run: "r", Key: "call"})
		require.Equal(t, isRefused, apiv1.ErrorOf(err).GetCode() == apiv1.Error_conflict, err)
		require.Equal(t, !isRefused, repaired.cancelled.Load())
	}
}
