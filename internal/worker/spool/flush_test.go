package spool

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A patientCollector answers a batch only once it is awaited.
type patientCollector struct {
	nodev1.UnimplementedCollectorServer
	arrived, hurried chan struct{}
}

func (c patientCollector) Ship(_ context.Context, req *nodev1.ShipRequest) (*nodev1.ShipResponse, error) {
	switch {
	case len(req.Shipments) == 0 && req.Awaited:
		close(c.hurried)
	case !req.Awaited:
		close(c.arrived)
		<-c.hurried
	}
	return &nodev1.ShipResponse{}, nil
}

func TestAFlushHurriesTheBatchThatIsOnItsWayAndThenItsOwn(t *testing.T) {
	c, s := patientCollector{arrived: make(chan struct{}), hurried: make(chan struct{})}, open(t, waltest.NewDisk(1))
	ship(t, s, rpctest.Serve(t, &nodev1.Collector_ServiceDesc, c))
	<-record(s, 1, 0)
	<-c.arrived
	synced := make(chan struct{})
	s.Record(&nodev1.Shipment{Incarnation: 3, Exit: &nodev1.Change{Seq: 2}}, func() { close(synced) })
	<-synced
	require.NoError(t, s.Flush(t.Context(), 3, 9), "one that it does not have")
	require.Positive(t, s.Bytes())
	require.NoError(t, s.Flush(t.Context(), 3, 2))
	require.Zero(t, s.Bytes())
}

func TestASyncThatIsWantedWaitsForNoCompany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, began := open(t, waltest.NewDisk(1)), time.Now()
		for seq := range uint64(100) {
			record(s, 2*seq, 0)
			synced := record(s, 2*seq+1, 0)
			s.SyncSoon()
			<-synced
		}
		require.Zero(t, time.Since(began))
	})
}
