package worker

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/execs"
	"github.com/swarmbox/swarmbox/internal/worker/group"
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
	if !w.isCurrent(id) {
		if slices.ContainsFunc(w.losses, func(l loss) bool { return sandbox.IDOf(l.binding.Id) == id && l.lease.Overdue(time.Now()) }) {
			return nil, sandbox.Lost("sandbox %s was lost", id) // as Fenced says
		}
		return nil, errOtherIncarnation(id)
	}
	if b := w.current.boxes[id.Seq]; b != nil {
		return b, nil
	}
	if notice := w.current.notices[id.Seq]; notice != nil && w.current.lost[id.Seq] {
		return nil, sandbox.Lost("sandbox %s was lost: %s", id, notice.Describe())
	}
	if w.current.lost[id.Seq] {
		return nil, sandbox.Lost("sandbox %s was lost", id)
	}
	return nil, sandbox.Conflict("sandbox %s has ended", id)
}

// isCurrent is called with mu held.
func (w *worker) isCurrent(id sandbox.ID) bool {
	return w.current != nil && w.current.number == id.Incarnation && id.Cell == uint32(w.cfg.Cell)
}

func errOtherIncarnation(id sandbox.ID) error {
	return sandbox.Unavailable("the worker of sandbox %s has lost its lease or restarted", id)
}

// started waits for a sandbox to start, since a client can call as soon as it is accepted.
func (w *worker) started(ctx context.Context, id string) (*box, error) {
	for {
		w.mu.Lock()
		b, err := w.find(id)
		if err != nil || b.process != nil {
			w.mu.Unlock()
			return b, err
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

func (w *worker) ReadFile(req *apiv1.ReadFileRequest, stream grpc.ServerStreamingServer[nodev1.FilePiece]) error {
	b, err := w.startedWith(stream.Context(), req.Id, req.Service)
	if err != nil {
		return err
	}
	return b.process.ReadFile(stream.Context(), req, stream.Send)
}

func (w *worker) WriteFile(ctx context.Context, req *apiv1.WriteFileRequest) (*apiv1.Empty, error) {
	if err := sandbox.CheckWrite(req); err != nil {
		return nil, err
	}
	b, err := w.startedWith(ctx, req.Id, req.Service)
	if err != nil {
		return nil, err
	}
	_, err = w.changeOnce(ctx, req.Id, req, func(p runtime.Process) error {
		// A write that has begun is finished. Stopping it would leave half a file, and a writer that may not have died yet.
		ctx := context.WithoutCancel(ctx)
		if req.Staged == nil {
			return p.WriteFile(ctx, req)
		}
		return b.staged.use(req.Staged, func(content runtime.Content) error { return p.WriteFile(runtime.WithContent(ctx, content), req) })
	})
	return &apiv1.Empty{}, err
}

// changeOnce changes a live sandbox, unless that call has been done or abandoned.
func (w *worker) changeOnce(ctx context.Context, id string, req execs.Request, change func(runtime.Process) error) (*box, error) {
	b, err := w.started(ctx, id)
	if err != nil {
		return nil, err
	}
	if req.GetCall() == nil {
		return b, change(b.process)
	}
	table, err := w.table(ctx, id)
	if err != nil {
		return nil, err
	}
	return b, table.Once(ctx, req, func() error { return change(b.process) })
}

func (w *worker) Inspect(ctx context.Context, req *apiv1.SandboxRequest) (*apiv1.Details, error) {
	b, err := w.started(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	w.mu.Lock()
	if _, err = w.find(req.Id); b.stage == recording { // its box stays for as long as the disk hangs
		err = runtime.ErrEnded
	}
	w.mu.Unlock()
	if err != nil {
		return nil, err
	}
	var services []*apiv1.ServiceStatus
	if g, ok := b.process.(*group.Group); ok {
		if services, err = g.Services(ctx); err != nil {
			return nil, err
		}
	}
	details := w.details(b)
	details.Services = services
	if process, ok := b.process.(runtime.Metered); ok {
		if details.Usage, details.MemoryKills, err = process.SoFar(ctx); err != nil {
			return nil, err
		}
		details.Usage.QueuedS = w.timeQueued(b).Seconds()
	}
	return details, nil
}

func (w *worker) details(b *box) *apiv1.Details {
	details := &apiv1.Details{CpuMillis: b.cpuMillis, MemoryMib: b.memoryMiB, Tag: b.tag, Isolation: b.isolation}
	details.Entrypoint = sandbox.Entrypoint(b.image.GetConfig())
	details.Network = b.process.Network()
	w.describePause(b, details)
	w.describeRaise(b, details)
	details.StartedUs, details.DeadlineUs = b.process.Lifetime()
	if table := w.liveTable(b); table != nil {
		details.Commands = table.Running()
	}
	return details
}

func (w *worker) SetTimeout(ctx context.Context, req *apiv1.SetTimeoutRequest) (*apiv1.Details, error) {
	if err := sandbox.CheckSetTimeout(req); err != nil {
		return nil, err
	}
	b, err := w.changeOnce(ctx, req.Id, req, func(p runtime.Process) error { return p.SetTimeout(sandbox.Seconds(req.TimeoutS)) })
	if err != nil {
		return nil, err
	}
	return w.details(b), nil
}
