package operator

import (
	"context"
	"net"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/cli/cluster/clustertest"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/topology"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A laterLedger is of a cluster that has been raised to the next feature level.
type laterLedger struct {
	nodev1.UnimplementedLedgerServer
}

var laterMap = &nodev1.ClusterMap{FeatureLevel: topology.FeatureLevel + 1}

func (laterLedger) Join(context.Context, *nodev1.JoinRequest) (*nodev1.JoinResponse, error) {
	return &nodev1.JoinResponse{Map: laterMap}, nil
}

func (laterLedger) Announce(context.Context, *nodev1.AnnounceRequest) (*nodev1.AnnounceResponse, error) {
	return &nodev1.AnnounceResponse{FeatureLevel: laterMap.FeatureLevel}, nil
}

func (laterLedger) Watch(_ *nodev1.WatchRequest, stream grpc.ServerStreamingServer[nodev1.Digest]) error {
	return stream.Send(&nodev1.Digest{Map: laterMap})
}

func TestANodeExitsAtAFeatureLevelAboveItsOwn(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ledgers := topology.Ledgers{{listener.Addr().String()}}
	server := rpc.Network{Cluster: ledgers.Fingerprint()}.NewServer(0)
	nodev1.RegisterLedgerServer(server, laterLedger{})
	go func() { _ = rpc.Serve(t.Context(), server, listener) }()

	binary := clustertest.Binary(t)
	for _, role := range [][]string{{"scheduler"}, {"collector", "--store", t.TempDir()}, {"worker", "--runtime=simulated", "--dir", t.TempDir()}} {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		node := exec.CommandContext(ctx, binary, append(role, "--listen=127.0.0.1:0", "--ledgers", ledgers.String())...)
		said, _ := node.CombinedOutput()
		cancel()
		require.Equal(t, 1, node.ProcessState.ExitCode(), "%s", said)
		require.Contains(t, string(said), "upgrade this node")
	}
}
