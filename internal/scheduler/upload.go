package scheduler

import (
	"context"
	"io"
	"slices"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A large stdin or file goes to its worker in pieces, so that the worker need not hold it in memory that sandboxes have requested.
// A worker of an earlier version lacks that call, and is sent the whole request.

// uploadPieceBytes keeps a piece just under the size for which a worker must find room. A slow link carries one in each round trip.
const uploadPieceBytes = 1<<20 - 1<<10

// smallStdinBytes is less, since a command can leave its stdin unread for hours.
const smallStdinBytes = 64 << 10

type execEvents = grpc.ServerStreamingClient[apiv1.ExecEvent]

func sendExec(worker nodev1.WorkerClient, ctx context.Context, req *apiv1.ExecRequest, _ ...grpc.CallOption) (execEvents, error) {
	if len(req.Stdin) > smallStdinBytes {
		stdin := req.Stdin
		req.Stdin = nil
		events, err := upload(ctx, worker, &nodev1.UploadPiece{Request: &nodev1.UploadPiece_Exec{Exec: req}}, stdin)
		if req.Stdin = stdin; status.Code(err) != codes.Unimplemented {
			return events, err
		}
	}
	return worker.Exec(ctx, req)
}

func sendFile(worker nodev1.WorkerClient, ctx context.Context, req *apiv1.WriteFileRequest, _ ...grpc.CallOption) (*apiv1.Empty, error) {
	if len(req.File.Content) > uploadPieceBytes {
		content := req.File.Content
		req.File.Content = nil
		events, err := upload(ctx, worker, &nodev1.UploadPiece{Request: &nodev1.UploadPiece_WriteFile{WriteFile: req}}, content)
		if err == nil {
			_, err = events.Recv()
		}
		if req.File.Content = content; err == io.EOF {
			return &apiv1.Empty{}, nil
		} else if status.Code(err) != codes.Unimplemented {
			return nil, err
		}
	}
	return worker.WriteFile(ctx, req)
}

// upload returns the call once it has been sent. If the worker ends it sooner, the next Recv says why.
func upload(ctx context.Context, worker nodev1.WorkerClient, first *nodev1.UploadPiece, content []byte) (execEvents, error) {
	call, err := worker.Upload(ctx)
	if err != nil {
		return nil, err
	}
	first.Size = uint64(len(content))
	_ = call.Send(first) // Recv has the error
	if _, err := call.Recv(); err != nil {
		return nil, err
	}
	for piece := range slices.Chunk(content, uploadPieceBytes) {
		if call.Send(&nodev1.UploadPiece{Content: piece}) != nil {
			break
		}
	}
	return call, call.CloseSend()
}
