package worker

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// find returns a live sandbox's box. It is called with mu held.
func (w *worker) find(text string) (*box, error) {
	id, err := sandbox.ParseID(text)
	if err != nil {
		return nil, err
	}
	if w.current == nil || w.current.number != id.Incarnation || id.Cell != uint32(w.cfg.Cell) {
		return nil, sandbox.Unavailable("the worker of sandbox %s has lost its lease or restarted", id)
	}
	if b := w.current.boxes[id.Seq]; b != nil {
		return b, nil
	}
	return nil, sandbox.Conflict("sandbox %s has ended", id)
}

// process waits for a sandbox to start, since a client can call as soon as it is accepted.
func (w *worker) process(ctx context.Context, id string) (runtime.Process, error) {
	for {
		w.mu.Lock()
		b, err := w.find(id)
		if err != nil || b.process != nil {
			defer w.mu.Unlock()
			if err != nil {
				return nil, err
			}
			return b.process, nil
		}
		if b.started == nil {
			b.started = make(chan struct{})
		}
		started := b.started
		w.mu.Unlock()
		select {
		case <-started:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (w *worker) Exec(req *apiv1.ExecRequest, stream grpc.ServerStreamingServer[apiv1.ExecEvent]) error {
	if err := sandbox.CheckExec(req); err != nil {
		return err
	}
	process, err := w.process(stream.Context(), req.Id)
	if err != nil {
		return err
	}
	return process.Exec(stream.Context(), req, func(event *apiv1.ExecEvent) error {
		// The fence's kill is the platform's fault, and must not look like the command's exit.
		if event.Exit.GetReason() == apiv1.Reason_killed && w.fenced(req.Id) {
			return sandbox.Unavailable("the worker of sandbox %s has lost its lease", req.Id)
		}
		return stream.Send(event)
	})
}

func (w *worker) fenced(text string) bool {
	id, _ := sandbox.ParseID(text) // it named a process
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.current == nil || w.current.number != id.Incarnation || !time.Now().Before(w.current.lease.Deadline())
}

func (w *worker) ReadFile(ctx context.Context, req *nodev1.ReadFileRequest) (*nodev1.ReadFileResponse, error) {
	process, err := w.process(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	file, err := process.ReadFile(ctx, req.Path)
	resp := &nodev1.ReadFileResponse{Bytes: uint64(len(file.GetContent()))}
	if resp.Bytes <= req.RoomBytes {
		resp.File = file
	}
	return resp, err
}

func (w *worker) WriteFile(ctx context.Context, req *apiv1.WriteFileRequest) (*apiv1.Empty, error) {
	if err := sandbox.CheckFile(req.File); err != nil {
		return nil, err
	}
	process, err := w.process(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	return &apiv1.Empty{}, process.WriteFile(ctx, req.File)
}

func (w *worker) Drain(_ context.Context, req *apiv1.DrainRequest) (*apiv1.Empty, error) {
	if req.Worker != w.cfg.Name {
		return nil, sandbox.Unavailable("worker %s now has the address of worker %s", w.cfg.Name, req.Worker)
	}
	w.cfg.Logger.Info("draining")
	w.mu.Lock()
	defer w.mu.Unlock()
	w.draining = true
	w.tell()
	return &apiv1.Empty{}, nil
}
