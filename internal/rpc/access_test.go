package rpc

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/credentials"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestEveryCallHasARule(t *testing.T) {
	services := nodev1.File_node_v1_node_proto.Services()
	for i := range services.Len() {
		service := services.Get(i)
		require.Contains(t, servers, string(service.FullName()))
		for j := range service.Methods().Len() {
			require.Contains(t, callers, "/"+string(service.FullName())+"/"+string(service.Methods().Get(j).Name()))
		}
	}
}

type willingLedger struct {
	nodev1.UnimplementedLedgerServer
}

func (willingLedger) Publish(context.Context, *nodev1.PublishRequest) (*nodev1.PublishResponse, error) {
	return &nodev1.PublishResponse{Renewed: true}, nil
}

func TestOnlyTheClustersOwnLedgerCanRenewALease(t *testing.T) {
	ours, theirs := credentials.Set(t.TempDir()), credentials.Set(t.TempDir())
	require.NoError(t, ours.Issue(credentials.Plan{Workers: []string{"a", "b"}}))
	require.NoError(t, theirs.Issue(credentials.Plan{}))
	load := func(dir string, role credentials.Role) Network {
		node, err := credentials.LoadNode(dir, role)
		require.NoError(t, err)
		return Network{Node: node}
	}
	publishTo := func(server *grpc.Server) error {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		nodev1.RegisterLedgerServer(server, willingLedger{})
		go func() { _ = Serve(t.Context(), server, listener) }()
		conn := load(ours.WorkerDir("a"), worker).Dial(listener.Addr().String())
		defer conn.Close()
		_, err = nodev1.NewLedgerClient(conn).Publish(t.Context(), &nodev1.PublishRequest{Name: "a"})
		return err
	}

	require.NoError(t, publishTo(load(ours.RoleDir(ledger), ledger).NewServer()))
	err := publishTo(load(ours.WorkerDir("b"), worker).NewServer())
	require.ErrorContains(t, err, "a worker may not answer")
	require.True(t, apiv1.ErrorOf(err).Retryable, "the caller should go on to another replica")
	require.ErrorContains(t, publishTo(load(theirs.RoleDir(ledger), ledger).NewServer()), "certificate")
	require.ErrorContains(t, publishTo(Network{}.NewServer()), "handshake")
}

func TestIsLoopback(t *testing.T) {
	for address, want := range map[string]bool{
		"127.0.0.1:1": true, "127.9.9.9:1": true, "[::1]:1": true, "localhost:1": true,
		":1": false, "0.0.0.0:1": false, "[::]:1": false, "10.0.0.1:1": false, "nonsense": false,
	} {
		require.Equal(t, want, IsLoopback(address), address)
	}
}
