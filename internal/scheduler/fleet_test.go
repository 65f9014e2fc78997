package scheduler

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// digestOfOne has one empty worker, which is the latest to have joined.
func digestOfOne(incarnation, size uint32, address string) *nodev1.Digest {
	column := &nodev1.Digest_Column{Unit: 1, Amounts: []uint32{size}}
	capacity := &apiv1.Resources{Slots: int64(size), CpuMillis: int64(size), MemoryMib: int64(size)}
	return &nodev1.Digest{
		Joined: []*nodev1.WorkerInfo{{Name: fmt.Sprint("w", incarnation), Address: address, Incarnation: incarnation, Capacity: capacity}},
		Slots:  column, CpuMillis: column, MemoryMib: column, NextIncarnation: incarnation + 1,
	}
}

type joinsLedger struct {
	nodev1.UnimplementedLedgerServer
	asked func() (next uint32)
}

func (joinsLedger) ReadMap(context.Context, *nodev1.MapNews) (*nodev1.MapNews, error) {
	return &nodev1.MapNews{}, nil
}

func (l joinsLedger) Status(context.Context, *nodev1.StatusRequest) (*nodev1.StatusResponse, error) {
	return &nodev1.StatusResponse{NextIncarnation: l.asked()}, nil
}

func TestNoWorkerIsSaidToBeMissingUntilTheLedgerAgrees(t *testing.T) {
	for name, c := range map[string]struct {
		asked            func(*Scheduler) (next uint32)
		created, drained apiv1.Error_Code
	}{
		"none has joined":    {func(*Scheduler) uint32 { return 2 }, apiv1.Error_bad_request, apiv1.Error_not_found},
		"the view is behind": {func(*Scheduler) uint32 { return 3 }, apiv1.Error_unavailable, apiv1.Error_unavailable},
		"it catches up": {func(s *Scheduler) uint32 {
			s.view.Update(time.Now(), 0, digestOfOne(2, 1<<20, rpctest.Dead), true)
			return 3
		}, apiv1.Error_unavailable, apiv1.Error_unavailable},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			built := make(chan struct{})
			var s *Scheduler
			ledger := joinsLedger{asked: func() uint32 { <-built; return c.asked(s) }}
			s = New(Config{Ledgers: topology.Ledgers{{rpctest.Serve(t, &nodev1.Ledger_ServiceDesc, ledger)}}})
			close(built)
			defer s.ledgers().Close()
			defer s.view.Close()
			s.view.Update(time.Now().Add(time.Hour), 0, digestOfOne(1, 1000, rpctest.Dead), true) // so that it stays recent

			_, err := s.Create(t.Context(), &apiv1.CreateRequest{Command: []string{"true"}, CpuMillis: 2000})
			require.Equal(t, c.created, apiv1.ErrorOf(err).GetCode(), err)
			_, err = s.Drain(t.Context(), &apiv1.DrainRequest{Worker: "w2"})
			require.Equal(t, c.drained, apiv1.ErrorOf(err).GetCode(), err)
		})
	}
}
