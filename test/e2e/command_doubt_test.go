package e2e

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/rpc"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A createHolder is a proxy that keeps each create for the test to deliver, and answers that its outcome is unknown.
type createHolder struct {
	apiv1.UnimplementedSwarmboxServer
	cluster *client.Client
	held    chan *apiv1.CreateRequest

	deliversAtOnce, failsVoids bool
}

func (h *createHolder) CreateBatch(ctx context.Context, batch *apiv1.CreateBatchRequest) (*apiv1.Answers, error) {
	req, unknown := batch.Requests[0], apiv1.Errorf(apiv1.Error_unavailable, "held up")
	if batch.Void && h.failsVoids {
		return nil, unknown
	}
	if batch.Void {
		sb, err := h.cluster.Void(ctx, req)
		return &apiv1.Answers{Answers: []*apiv1.Answer{{Sandbox: sb}}}, err
	}
	h.held <- req.CloneVT()
	if h.deliversAtOnce {
		if _, err := h.cluster.Create(ctx, req); err != nil {
			return nil, err
		}
	}
	return nil, unknown
}

func (h *createHolder) Kill(ctx context.Context, req *apiv1.SandboxRequest) (*apiv1.Sandbox, error) {
	return h.cluster.Kill(ctx, req.Id)
}

func testRunUndoesACreateInDoubt(t *testing.T, a api, urls []string) {
	cluster, err := client.New(client.Config{URLs: urls})
	require.NoError(t, err)
	defer cluster.Close()

	// runThrough lets `swarmbox run` fail, and then delivers its create. It returns the error's text and the sandbox.
	runThrough := func(h *createHolder, flags ...string) (string, *apiv1.Sandbox) {
		h.cluster, h.held = cluster, make(chan *apiv1.CreateRequest, 1)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := rpc.Network{}.NewPublicServer()
		apiv1.RegisterSwarmboxServer(server, h)
		go server.Serve(listener)
		defer server.Stop()

		args := append([]string{"run", "--url", listener.Addr().String(), "--retry-for", "0"}, flags...)
		run := swarmbox(t, append(args, "--", "sleep", "600")...)
		run.failsWith(125, "held up")
		sb, err := cluster.Create(t.Context(), <-h.held)
		require.NoError(t, err)
		return run.stderr.String(), sb
	}
	requireLeftRunning := func(sb *apiv1.Sandbox) {
		a.waitForState(sb.Id, "running")
		_, err := cluster.Kill(t.Context(), sb.Id)
		require.NoError(t, err)
	}

	for _, deliversAtOnce := range []bool{true, false} {
		message, sb := runThrough(&createHolder{deliversAtOnce: deliversAtOnce})
		require.NotContains(t, message, "may yet run")
		require.Equal(t, "killed", a.result(sb.Id).Reason)
	}

	message, sb := runThrough(&createHolder{failsVoids: true})
	require.Regexp(t, `may yet run, under the key \S+`, message)
	requireLeftRunning(sb)

	_, sb = runThrough(&createHolder{}, "--key", "to-send-again")
	requireLeftRunning(sb)
}
