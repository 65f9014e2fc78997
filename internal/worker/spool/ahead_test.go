package spool

import (
	"context"
	"slices"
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
