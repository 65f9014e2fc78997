package claim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	"github.com/swarmbox/swarmbox/internal/topology"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func noLedgers() *ledgerclient.Directory {
	return ledgerclient.NewDirectory(rpc.Network{}, topology.NewNewest(nil, 0))
}

type intruderWithEmptyMap struct {
	nodev1.UnimplementedWitnessServer
}

func (intruderWithEmptyMap) Copy(_ *nodev1.CopyRequest, stream grpc.ServerStreamingServer[nodev1.CopyChunk]) error {
	return stream.Send(&nodev1.CopyChunk{Name: "intruder"})
}

func TestAWorkerWithAnothersBootDoesNotStandInForItsEarlierMap(t *testing.T) {
	panel := &nodev1.Panel{EarlierMaps: []*nodev1.Seat{
		{Name: "intruder", Boot: 1, Address: rpctest.Serve(t, &nodev1.Witness_ServiceDesc, intruderWithEmptyMap{})},
		{Name: "honest", Boot: 1, Address: rpctest.Dead},
	}}
	c := &catchUp{keeper: &Keeper{claimant: NewClaimant(noLedgers(), rpctest.Peers(t))}, began: time.Now().Add(time.Hour)} // its wait never ends
	defer c.close()
	_, err := c.inherit(t.Context(), panel)
	require.ErrorContains(t, err, "honest")
}
