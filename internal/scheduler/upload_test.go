package scheduler

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/rpc/rpctest"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// workerWithoutUpload reports the size of what it is sent.
type workerWithoutUpload struct {
	nodev1.UnimplementedWorkerServer
	sizes chan int
}

func (w workerWithoutUpload) Exec(req *apiv1.ExecRequest, out grpc.ServerStreamingServer[apiv1.ExecEvent]) error {
	w.sizes <- len(req.Stdin)
	return out.Send(&apiv1.ExecEvent{})
}

func (w workerWithoutUpload) WriteFile(_ context.Context, req *apiv1.WriteFileRequest) (*apiv1.Empty, error) {
	w.sizes <- len(req.File.Content)
	return &apiv1.Empty{}, nil
}

func TestAWorkerOfAnEarlierVersionIsSentWholeRequests(t *testing.T) {
	old, service := workerWithoutUpload{sizes: make(chan int, 2)}, nodev1.Worker_ServiceDesc
	service.Streams = slices.DeleteFunc(slices.Clone(service.Streams), func(s grpc.StreamDesc) bool { return s.StreamName == "Upload" })
	worker := nodev1.NewWorkerClient(rpctest.Peers(t).Conn(rpc.Target{Address: rpctest.Serve(t, &service, old)}))
	content := make([]byte, 2*uploadPieceBytes)
	events, err := sendExec(worker, t.Context(), &apiv1.ExecRequest{Stdin: content})
	require.NoError(t, err)
	_, err = events.Recv()
	require.NoError(t, err)
	_, err = sendFile(worker, t.Context(), &apiv1.WriteFileRequest{File: &apiv1.File{Content: content}})
	require.NoError(t, err)
	require.Equal(t, []int{len(content), len(content)}, []int{<-old.sizes, <-old.sizes})
}
