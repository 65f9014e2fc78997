package rpc

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/swarmbox/swarmbox/internal/rpc/credentials"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

func TestEveryCallHasARule(t *testing.T) {
	var services []protoreflect.ServiceDescriptor
	for _, file := range nodeFiles() {
		for i := range file.Services().Len() {
			services = append(services, file.Services().Get(i))
		}
	}
	require.NotEmpty(t, services)
	for _, service := range services {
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
	publishTo := func(server Network) error {
		conn := load(t, ours.WorkerDir("a"), worker).DialNode(Target{Address: serveLedger(t, server)})
		defer conn.Close()
		_, err := nodev1.NewLedgerClient(conn).Publish(t.Context(), &nodev1.PublishRequest{Name: "a"})
		return err
	}

	require.NoError(t, publishTo(load(t, ours.RoleDir(ledger), ledger)))
	err := publishTo(load(t, ours.WorkerDir("b"), worker))
	require.ErrorContains(t, err, "a worker may not answer")
	require.True(t, apiv1.ErrorOf(err).Retryable, "the caller should go on to another replica")
	require.ErrorContains(t, publishTo(load(t, theirs.RoleDir(ledger), ledger)), "certificate")
	require.ErrorContains(t, publishTo(Network{}), "handshake")
}

func TestAWorkerMaySendOnlyWhatAnHonestOneCould(t *testing.T) {
	set := credentials.Set(t.TempDir())
	require.NoError(t, set.Issue(credentials.Plan{Workers: []string{"a"}}))
	conn := load(t, set.WorkerDir("a"), worker).DialNode(Target{Address: serveLedger(t, load(t, set.RoleDir(ledger), ledger))})
	defer conn.Close()
	long := strings.Repeat("x", maxPublishBytes)
	for why, req := range map[string]*nodev1.PublishRequest{
		"bytes of a publish": {Changes: slices.Repeat([]*nodev1.Change{{Run: long[:100]}}, 20_000)},
		"bytes of a change":  {Changes: []*nodev1.Change{{Key: []byte(long[:maxChangeBytes])}}},
		"a run's name":       {Changes: []*nodev1.Change{{Run: long[:maxRunBytes+1]}}},
		"not UTF-8":          {Changes: []*nodev1.Change{{Run: "\xff"}}},
	} {
		req.Name = "a"
		_, err := nodev1.NewLedgerClient(conn).Publish(t.Context(), req)
		require.ErrorContains(t, err, why)
		require.Equal(t, apiv1.Error_bad_request, apiv1.ErrorOf(err).Code)
	}
	_, err := nodev1.NewLedgerClient(conn).Decide(t.Context(), &nodev1.DecideRequest{Candidates: []*nodev1.Binding{{Run: long}}})
	require.ErrorContains(t, err, "bytes of a binding")
	_, err = nodev1.NewLedgerClient(conn).Adopt(t.Context(), &nodev1.AdoptRequest{Winners: []*nodev1.Binding{{Worker: "b"}}, Fenced: true})
	require.ErrorContains(t, err, "cannot speak for")
}

func TestIsLoopback(t *testing.T) {
	for address, want := range map[string]bool{
		"127.0.0.1:1": true, "127.9.9.9:1": true, "[::1]:1": true, "localhost:1": true,
		":1": false, "0.0.0.0:1": false, "[::]:1": false, "10.0.0.1:1": false, "nonsense": false,
	} {
		require.Equal(t, want, IsLoopback(address), address)
	}
}

func TestOnlyTheWorkerThatACallIsMeantForGetsIt(t *testing.T) {
	set := credentials.Set(t.TempDir())
	require.NoError(t, set.Issue(credentials.Plan{Workers: []string{"a", "b-*"}}))
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := load(t, set.WorkerDir("b-*"), worker).NewServer(0)
	nodev1.RegisterWorkerServer(server, willingWorker{})
	go func() { _ = Serve(t.Context(), server, listener) }()

	caller := load(t, set.RoleDir(scheduler), scheduler)
	for _, dial := range []func(Target) Conn{caller.DialNode, caller.DialToListen} {
		kill := func(name string) error {
			conn := dial(Target{Address: listener.Addr().String(), Worker: name})
			defer conn.Close()
			_, err := nodev1.NewWorkerClient(conn).Kill(t.Context(), &apiv1.SandboxRequest{})
			return err
		}
		require.NoError(t, kill("b-1"))
		require.ErrorContains(t, kill("a"), `is not "a"`)
	}
}

type willingWorker struct {
	nodev1.UnimplementedWorkerServer
}

func (willingWorker) Kill(context.Context, *apiv1.SandboxRequest) (*apiv1.Empty, error) {
	return &apiv1.Empty{}, nil
}

func TestAWorkerMayPublishTheLongestRunOfAnyTenant(t *testing.T) {
	tenant := sandbox.TenantAddedIn(strings.Repeat("t", sandbox.MaxTenantBytes), 1<<64-1)
	require.NoError(t, checkRun(sandbox.Scoped(tenant, strings.Repeat("r", maxNameBytes))))
}
