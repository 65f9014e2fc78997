package scheduler

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// An event of a batch waits eventLinger for others to share its message, unless that is full.
	eventLinger       = time.Millisecond
	eventMessageBytes = 64 << 10
	// lastAnswersTake is how long a scheduler that is stopping gives short calls to end, and a command's exit to be sent.
	lastAnswersTake = 250 * time.Millisecond
)

// Exec implements the API.
func (s *Scheduler) Exec(req *apiv1.ExecRequest, out apiv1.Swarmbox_ExecServer) error {
	return s.exec(out.Context(), req, out.Send)
}

func (s *Scheduler) exec(ctx context.Context, req *apiv1.ExecRequest, emit func(*apiv1.ExecEvent) error) error {
	if err := sandbox.CheckExec(req); err != nil {
		return err
	}
	if req.Key == "" { // it cannot be followed through another scheduler
		s.awaitedCalls.Add(1)
		defer s.awaitedCalls.Add(-1)
	}
	return relay(ctx, s, sendExec, req, emit)
}

// AwaitCalls is for a scheduler that takes no more calls. It waits until ctx ends for the commands that have no key.
func (s *Scheduler) AwaitCalls(ctx context.Context) {
	for {
		hadNone := s.awaitedCalls.Load() == 0
		if !ctxtime.Sleep(ctx, lastAnswersTake) || hadNone && s.awaitedCalls.Load() == 0 {
			return
		}
	}
}

// AttachExec implements the API.
func (s *Scheduler) AttachExec(req *apiv1.AttachExecRequest, out apiv1.Swarmbox_AttachExecServer) error {
	if err := sandbox.CheckExecKey(req.Key); err != nil {
		return err
	}
	return relay(out.Context(), s, nodev1.WorkerClient.AttachExec, req, out.Send)
}

// WriteStdin implements the API.
func (s *Scheduler) WriteStdin(ctx context.Context, req *apiv1.WriteStdinRequest) (*apiv1.WriteStdinResponse, error) {
	if err := sandbox.CheckWriteStdin(req); err != nil {
		return nil, err
	}
	return ask(ctx, s, sandbox.StdinWait+callTimeout, nodev1.WorkerClient.WriteStdin, req)
}

// SignalExec implements the API.
func (s *Scheduler) SignalExec(ctx context.Context, req *apiv1.SignalExecRequest) (*apiv1.Empty, error) {
	if err := sandbox.CheckSignal(req); err != nil {
		return nil, err
	}
	return ask(ctx, s, callTimeout, nodev1.WorkerClient.SignalExec, req)
}

// ResizeTerminal implements the API.
func (s *Scheduler) ResizeTerminal(ctx context.Context, req *apiv1.ResizeTerminalRequest) (*apiv1.Empty, error) {
	if err := sandbox.CheckResize(req); err != nil {
		return nil, err
	}
	return ask(ctx, s, callTimeout, nodev1.WorkerClient.ResizeTerminal, req)
}

// AbandonCall implements the API. It may have to wait for a file's write.
func (s *Scheduler) AbandonCall(ctx context.Context, req *apiv1.AbandonCallRequest) (*apiv1.Empty, error) {
	return ask(ctx, s, fileTimeout, nodev1.WorkerClient.AbandonCall, req)
}

// ExecBatch implements the API.
func (s *Scheduler) ExecBatch(req *apiv1.ExecBatchRequest, out apiv1.Swarmbox_ExecBatchServer) error {
	var commands sync.WaitGroup
	defer commands.Wait()
	ctx, cancel := context.WithCancel(out.Context())
	defer cancel()

	items := make(chan *apiv1.ExecBatchEvents_Item)
	tell := func(item *apiv1.ExecBatchEvents_Item) error {
		select {
		case items <- item:
		case <-ctx.Done():
		}
		return ctx.Err()
	}
	for i, one := range req.Requests {
		commands.Go(func() {
			index, exited := uint32(i), false
			var attached *apiv1.ExecEvent_Attached
			err := s.exec(ctx, one, func(event *apiv1.ExecEvent) error {
				exited = event.Exit != nil
				event.Attached, attached = cmp.Or(event.Attached, attached), nil
				if !exited && len(event.Stdout)+len(event.Stderr) == 0 {
					attached = event.Attached // an event costs a client as much as a third of a command
					return nil
				}
				return tell(&apiv1.ExecBatchEvents_Item{Index: index, Event: event})
			})
			if !exited {
				failure := cmp.Or(apiv1.ErrorOf(err), sandbox.Unavailable("the command's output ended before its exit"))
				_ = tell(&apiv1.ExecBatchEvents_Item{Index: index, Error: failure})
			}
		})
	}
	return sendEvents(ctx, len(req.Requests), items, out.Send)
}

// sendEvents passes items on, several to a message, until so many commands have ended.
func sendEvents(ctx context.Context, running int, items <-chan *apiv1.ExecBatchEvents_Item, send func(*apiv1.ExecBatchEvents) error) error {
	for running > 0 {
		some, bytes := &apiv1.ExecBatchEvents{}, 0
		var due <-chan time.Time
		for running > 0 && bytes < eventMessageBytes {
			select {
			case item := <-items:
				some.Events, bytes = append(some.Events, item), bytes+item.SizeVT()
				if item.Error != nil || item.Event.Exit != nil {
					running--
				}
				if due == nil {
					due = time.After(eventLinger)
				}
				continue
			case <-ctx.Done():
				return ctx.Err()
			case <-due:
			}
			break
		}
		if err := send(some); err != nil {
			return err
		}
	}
	return nil
}
