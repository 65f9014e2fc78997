package spool

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/wal/waltest"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestSmallResultsThatAreLateGoAheadWithTenantsTakingTurns(t *testing.T) {
	s, c := open(t, waltest.NewDisk(1)), newCollector(t)
	s.SendAhead()
	const large, small, quiet = 3, 40, 100
	recorded := make(chan struct{}, quiet)
	add := func(run string, seq uint64, bytes int) {
		s.Record(&nodev1.Shipment{Exit: &nodev1.Change{Seq: seq, Run: run}, Result: append(label(seq), make([]byte, bytes)...)}, func() { recorded <- struct{}{} })
	}
	for seq := range uint64(large) {
		add("flood~r", seq, 1<<20)
	}
	for seq := range uint64(small) {
		add("flood~r", large+seq, 50<<10)
	}
	add("quiet~r", quiet, 200)
	for range large + small + 1 {
		<-recorded
	}
	require.Less(t, s.BytesOf("quiet"), int64(300))

	ctx, stop := context.WithCancel(t.Context())
	to := Shipping{
		Peers: rpctest.Peers(t), Collectors: func() (uint64, []string) { return 0, []string{c.address} },
		Linger: func() time.Duration { return -lateAfter }, // so that all are late together
	}
	wait := s.env.Start(func() { s.ShipAhead(ctx, to) })
	require.Eventually(t, func() bool { return len(c.got()) == small+1 }, patience, poll)
	stop()
	wait()
	require.EqualValues(t, quiet, c.got()[0])
	require.EqualValues(t, large, slices.Min(c.got()), "a large one went ahead")

	defer ship(t, s, c.address)()
	awaitShipped(t, s)
	require.GreaterOrEqual(t, len(c.got()), large+2*(small+1), "each is still shipped in its order")
	require.Zero(t, s.BytesOf("flood"))
}

// spoolOfTwoTenants has a large result, and then another tenant's small one, whose number is 2.
func spoolOfTwoTenants(t *testing.T, disk *waltest.Disk) *Spool {
	s, recorded := open(t, disk), make(chan struct{}, 2)
	s.SendAhead()
	note := func() { recorded <- struct{}{} }
	s.Record(&nodev1.Shipment{Exit: &nodev1.Change{Seq: 1, Run: "flood~r"}, Result: append(label(1), make([]byte, 1<<20)...)}, note)
	s.Record(&nodev1.Shipment{Exit: &nodev1.Change{Seq: 2, Run: "quiet~r"}, Result: label(2)}, note)
	<-recorded
	<-recorded
	return s
}

// awaitSmallAhead runs ShipAhead, which finds no collector in its first so many tries.
func awaitSmallAhead(t *testing.T, s *Spool, failures int32) {
	c := newCollector(t)
	var tries atomic.Int32
	to := Shipping{Peers: rpctest.Peers(t), Linger: func() time.Duration { return -lateAfter }, Collectors: func() (uint64, []string) {
		if tries.Add(1) <= failures {
			return 0, nil
		}
		return 0, []string{c.address}
	}}
	ctx, stop := context.WithCancel(t.Context())
	defer s.env.Start(func() { s.ShipAhead(ctx, to) })()
	defer stop()
	require.Eventually(t, func() bool { return slices.Contains(c.got(), 2) }, patience, poll)
}

func TestASmallResultStillGoesAheadAfterAnOutage(t *testing.T) {
	awaitSmallAhead(t, spoolOfTwoTenants(t, waltest.NewDisk(1)), 2)
}

func TestResultsFromBeforeARestartCountAsTheirTenants(t *testing.T) {
	disk := waltest.NewDisk(1)
	spoolOfTwoTenants(t, disk).Close()
	s := open(t, disk)
	require.Greater(t, s.BytesOf("flood"), int64(1<<20), "before they have been read")
	s.SendAhead()
	awaitSmallAhead(t, s, 0)
	require.Greater(t, s.BytesOf("flood"), int64(1<<20))
	require.Less(t, s.BytesOf("quiet"), int64(300))

	defer ship(t, s, newCollector(t).address)()
	awaitShipped(t, s)
	require.Zero(t, s.BytesOf("flood"))
}
