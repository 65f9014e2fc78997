package e2e

import (
	"context"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A lateScheduler holds back its answer to a key's first create. It names each sandbox after its key.
// It then has no room, so only a void create finds the sandbox.
type lateScheduler struct {
	apiv1.UnimplementedSwarmboxServer
	keys            sync.Map
	started, killed chan string
}

func (s *lateScheduler) CreateBatch(ctx context.Context, req *apiv1.CreateBatchRequest) (*apiv1.Answers, error) {
	key := req.Requests[0].Key
	if _, known := s.keys.LoadOrStore(key, true); !known {
		s.started <- key
		<-ctx.Done()
	} else if !req.Void {
		return nil, apiv1.Errorf(apiv1.Error_refused, "no room")
	}
	return &apiv1.Answers{Answers: []*apiv1.Answer{{Sandbox: &apiv1.Sandbox{Id: key}}}}, ctx.Err()
}

func (s *lateScheduler) Kill(_ context.Context, req *apiv1.SandboxRequest) (*apiv1.Sandbox, error) {
	s.killed <- req.Id
	return &apiv1.Sandbox{}, nil
}

func TestAnInterruptKillsASandboxWhoseCreateIsUnanswered(t *testing.T) {
	t.Parallel()
	s := &lateScheduler{started: make(chan string, 1), killed: make(chan string, 1)}
	run := swarmbox(t, "run", "--url", rpctest.Serve(t, &apiv1.Swarmbox_ServiceDesc, s), "sleep", "600").begin()
	within(t, patience, "the create", func() bool { return len(s.started) > 0 })
	run.signal(syscall.SIGINT).failsWith(125, "killed")
	require.Equal(t, <-s.started, <-s.killed)
}
