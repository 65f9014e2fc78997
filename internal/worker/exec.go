package worker

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/execs"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

type eventStream = grpc.ServerStreamingServer[apiv1.ExecEvent]

func (w *worker) Exec(req *apiv1.ExecRequest, stream eventStream) error {
	return w.exec(stream.Context(), req, stream.Send)
}

func (w *worker) exec(ctx context.Context, req *apiv1.ExecRequest, send func(*apiv1.ExecEvent) error) error {
	if err := sandbox.CheckExec(req); err != nil {
		return err
	}
	if req.Service != "" {
		if _, err := w.startedWith(ctx, req.Id, req.Service); err == error(errNoServices) { // an ended sandbox may still have the key
			return err
		}
	}
	emit := w.unlessFenced(req.Id, send)
	if req.Key != "" {
		table, err := w.table(ctx, req.Id)
		if err != nil {
			return err
		}
		return table.Exec(ctx, req, emit)
	}
	b, err := w.started(ctx, req.Id)
	if err != nil {
		return err
	}
	start, err := w.queueOf(b)(ctx, req)
	if err != nil {
		return err
	}
	command, err := start(ctx, req)
	if err != nil {
		return err
	}
	return command.Follow(emit)
}

// unlessFenced keeps the fence's kill, which is the platform's fault, from looking like a command's exit.
func (w *worker) unlessFenced(text string, send func(*apiv1.ExecEvent) error) func(*apiv1.ExecEvent) error {
	return func(event *apiv1.ExecEvent) error {
		if event.Exit.GetReason() == apiv1.Reason_killed && w.fenced(text) {
			return sandbox.Unavailable("the worker of sandbox %s has lost its lease", text)
		}
		return send(event)
	}
}

func (w *worker) fenced(text string) bool {
	id, _ := sandbox.ParseID(text) // it named a process
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.current == nil || w.current.number != id.Incarnation || !time.Now().Before(w.current.lease.Deadline())
}

// table returns the keyed commands of a sandbox that is live, or has lately ended.
func (w *worker) table(ctx context.Context, text string) (*execs.Table, error) {
	b, err := w.started(ctx, text)
	if err == nil {
		if table := w.liveTable(b); table != nil {
			return table, nil
		}
		_, err = w.started(ctx, text) // it has just gone, and this says how
	}
	if apiv1.ErrorOf(err).Code == apiv1.Error_conflict {
		id, _ := sandbox.ParseID(text) // it named a sandbox
		if table := w.execs.Ended(id); table != nil {
			return table, nil
		}
	}
	return nil, err
}

// liveTable makes the table when it is first needed. It returns nil if the sandbox has just ended.
func (w *worker) liveTable(b *box) *execs.Table {
	w.mu.Lock()
	defer w.mu.Unlock()
	if b.execs == nil && b.stage < released {
		b.execs = w.execs.NewTable(w.queueOf(b), b.memoryMiB)
	}
	return b.execs
}

// checkedTable is table, for a request whose check has given the error.
func (w *worker) checkedTable(ctx context.Context, text string, bad error) (*execs.Table, error) {
	if bad != nil {
		return nil, bad
	}
	return w.table(ctx, text)
}

func (w *worker) AttachExec(req *apiv1.AttachExecRequest, stream eventStream) error {
	table, err := w.checkedTable(stream.Context(), req.Id, sandbox.CheckExecKey(req.Key))
	if err != nil {
		return err
	}
	return table.Attach(stream.Context(), req, w.unlessFenced(req.Id, stream.Send))
}

func (w *worker) WriteStdin(ctx context.Context, req *apiv1.WriteStdinRequest) (*apiv1.WriteStdinResponse, error) {
	table, err := w.checkedTable(ctx, req.Id, sandbox.CheckWriteStdin(req))
	if err != nil {
		return nil, err
	}
	return table.WriteStdin(ctx, req)
}

func (w *worker) SignalExec(ctx context.Context, req *apiv1.SignalExecRequest) (*apiv1.Empty, error) {
	table, err := w.checkedTable(ctx, req.Id, sandbox.CheckSignal(req))
	if err != nil {
		return nil, err
	}
	return &apiv1.Empty{}, table.Once(ctx, req, func() error { return table.Signal(ctx, req) })
}

func (w *worker) ResizeTerminal(ctx context.Context, req *apiv1.ResizeTerminalRequest) (*apiv1.Empty, error) {
	table, err := w.checkedTable(ctx, req.Id, sandbox.CheckResize(req))
	if err != nil {
		return nil, err
	}
	return &apiv1.Empty{}, table.Once(ctx, req, func() error { return table.Resize(ctx, req) })
}

func (w *worker) AbandonCall(ctx context.Context, req *apiv1.AbandonCallRequest) (*apiv1.Empty, error) {
	table, err := w.table(ctx, req.Id)
	if err != nil {
		return nil, err
	}
	return &apiv1.Empty{}, table.Abandon(ctx, req.Call)
}
