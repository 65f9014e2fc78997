package raftlog

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/ledger/raftlog/core"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// A greeting is a peer's stream that ends after its first message.
type greeting struct {
	grpc.ClientStreamingServer[ledgerv1.Delivery, apiv1.Empty]
	first *ledgerv1.Delivery
}

func (g *greeting) Recv() (first *ledgerv1.Delivery, _ error) {
	if first, g.first = g.first, nil; first == nil {
		return nil, io.EOF
	}
	return first, nil
}

func TestAMovedPeerIsHeardUnlessItGivesItsOldAddress(t *testing.T) {
	log := New(Config{Peers: []string{"a:1", "new:1", "c:1"}}, &idList{})
	log.SetMoved(map[int]string{1: "new:1"})
	isRefused := func(address string) bool {
		first := &ledgerv1.Delivery{From: 1, FromAddress: address, To: log.replicaCfg.Identity(0) + core.FormatSuffix}
		return apiv1.ErrorOf(receiver{log: log}.Deliver(&greeting{first: first})).GetCode() == apiv1.Error_conflict
	}
	require.True(t, isRefused("old:1"))
	require.False(t, isRefused("new:1"))
}
