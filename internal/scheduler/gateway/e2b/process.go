package e2b

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// keepaliveEvery is less than the minute after which the SDKs give up on a silent stream.
const keepaliveEvery = 30 * time.Second

// A command with so short a timeout is sent at once, since it has no time to spare for a reading of its worker's clock.
const briefTimeoutS = 1

type processConfig struct {
	Cmd  string            `json:"cmd"`
	Args []string          `json:"args"`
	Envs map[string]string `json:"envs,omitempty"`
	Cwd  string            `json:"cwd,omitempty"`
}

type pty struct{ Size struct{ Cols, Rows uint32 } }

func (p *pty) terminal() *apiv1.Terminal {
	if p == nil {
		return nil
	}
	return &apiv1.Terminal{Rows: p.Size.Rows, Columns: p.Size.Cols}
}

type startRequest struct {
	Process processConfig
	Pty     *pty
	Stdin   *bool // absent means open
}

// A processRequest is any request about a running command.
type processRequest struct {
	Process struct{ Pid uint32 }
	Input   struct{ Stdin, Pty []byte }
	Signal  string
	Pty     *pty
}

type processResponse struct {
	Event processEvent `json:"event"`
}

type processEvent struct {
	Start     *startEvent `json:"start,omitempty"`
	Data      *dataEvent  `json:"data,omitempty"`
	End       *endEvent   `json:"end,omitempty"`
	Keepalive *empty      `json:"keepalive,omitempty"`
}

type startEvent struct {
	Pid uint32 `json:"pid"`
}

type dataEvent struct {
	Stdout []byte `json:"stdout,omitempty"`
	Stderr []byte `json:"stderr,omitempty"`
	Pty    []byte `json:"pty,omitempty"`
}

type endEvent struct {
	ExitCode int32  `json:"exitCode"`
	Exited   bool   `json:"exited"`
	Status   string `json:"status"`
	Error    string `json:"error,omitempty"`
}

// start runs a command that outlives the call, but not the call's deadline.
func (s server) start(ctx context.Context, to target, request *startRequest, send func(*processResponse) error) error {
	cwd, err := s.expandHome(ctx, to, request.Process.Cwd)
	if err != nil {
		return err
	}
	exec := &apiv1.ExecRequest{
		Id: to.id, User: to.user, Key: rand.Text(), Cwd: cwd, Env: request.Process.Envs,
		DropUnread: true, // E2B can only follow a command from now on, so nobody could read what it printed before
		Command:    append([]string{request.Process.Cmd}, request.Process.Args...),
		Terminal:   request.Pty.terminal(), OpenStdin: request.Pty == nil && (request.Stdin == nil || *request.Stdin),
	}
	if deadline, has := ctx.Deadline(); has {
		exec.TimeoutS = max(time.Until(deadline), time.Millisecond).Seconds()
	}
	return s.relay(ctx, to, exec.Key, request.Pty != nil, send, func(events execStream) (err error) {
		if exec.TimeoutS == 0 || exec.TimeoutS > briefTimeoutS {
			exec.ArriveByUs, err = s.arriveByUs(events.ctx, to.id, 0)
			if err != nil {
				return err
			}
		}
		return s.api.Exec(exec, events)
	})
}

// attach follows what a command prints from now on.
func (s server) attach(ctx context.Context, to target, request *processRequest, send func(*processResponse) error) error {
	command, err := s.find(ctx, to, request)
	if err != nil {
		return err
	}
	attach := &apiv1.AttachExecRequest{Id: to.id, Key: command.Key, FromEnd: true}
	return s.relay(ctx, to, command.Key, command.Terminal, send, func(events execStream) error { return s.api.AttachExec(attach, events) })
}

// relay sends the events of a call as E2B's, with keepalives between them.
func (s server) relay(ctx context.Context, to target, key string, terminal bool, send func(*processResponse) error, call func(execStream) error) error {
	var mu sync.Mutex
	sendEvent := func(event processEvent) error {
		mu.Lock()
		defer mu.Unlock()
		return send(&processResponse{event})
	}
	var background sync.WaitGroup
	defer background.Wait()
	attached := make(chan struct{})
	ctx, stop := s.watchDeadline(ctx, to.id, key, attached)
	defer stop()
	background.Go(func() {
		for ctxtime.Sleep(ctx, keepaliveEvery) {
			_ = sendEvent(processEvent{Keepalive: &empty{}}) // the next event fails too
		}
	})

	var exit *apiv1.ExecEvent_Exit
	var lastStderr string
	err := s.follow(ctx, to.id, key, call, func(event *apiv1.ExecEvent) error {
		exit = event.Exit
		if event.Attached != nil {
			close(attached)
		}
		if len(event.Stderr) > 0 {
			lastStderr = fmt.Sprintf("%.500q", bytes.TrimSpace(event.Stderr))
		}
		for _, translated := range translate(event, terminal) {
			if err := sendEvent(translated); err != nil {
				return err
			}
		}
		return nil
	})
	switch {
	case err != nil && context.Cause(ctx) == errUnconfirmed:
		return errUnconfirmed
	case err != nil:
		return s.blame(ctx, to.id, err)
	case exit.GetReason() == apiv1.Reason_failed_to_start:
		return sandbox.BadRequest("the command could not start: %s", lastStderr)
	case exit.GetReason() == apiv1.Reason_timeout:
		return context.DeadlineExceeded
	}
	return sendEvent(processEvent{End: newEndEvent(exit)})
}

func translate(event *apiv1.ExecEvent, terminal bool) (events []processEvent) {
	if event.Attached != nil {
		events = append(events, processEvent{Start: &startEvent{event.Attached.Pid}})
	}
	if len(event.Stdout) > 0 && terminal {
		events = append(events, processEvent{Data: &dataEvent{Pty: event.Stdout}})
	} else if len(event.Stdout) > 0 {
		events = append(events, processEvent{Data: &dataEvent{Stdout: event.Stdout}})
	}
	if len(event.Stderr) > 0 {
		events = append(events, processEvent{Data: &dataEvent{Stderr: event.Stderr}})
	}
	return events
}

func newEndEvent(exit *apiv1.ExecEvent_Exit) *endEvent {
	end := &endEvent{ExitCode: exit.GetExitCode(), Exited: exit.GetReason() == apiv1.Reason_completed, Status: exit.GetReason().String()}
	if end.Exited {
		end.Status = fmt.Sprint("exit status ", end.ExitCode)
	}
	if end.ExitCode != 0 {
		end.Error = end.Status
	}
	return end
}

// execStream has only the two methods that Exec and AttachExec use.
type execStream struct {
	grpc.ServerStream
	ctx  context.Context
	send func(*apiv1.ExecEvent) error
}

func (s execStream) Context() context.Context          { return s.ctx }
func (s execStream) Send(event *apiv1.ExecEvent) error { return s.send(event) }

type processInfo struct {
	Config processConfig `json:"config"`
	Pid    uint32        `json:"pid"`
}

type processList struct {
	Processes []processInfo `json:"processes,omitempty"`
}

func (s server) listProcesses(ctx context.Context, to target, _ *empty) (*processList, error) {
	details, err := s.inspect(ctx, to.id)
	list := &processList{}
	for _, c := range details.GetCommands() {
		config := processConfig{Cwd: c.Cwd}
		if len(c.Command) > 0 {
			config.Cmd, config.Args = c.Command[0], c.Command[1:]
		}
		list.Processes = append(list.Processes, processInfo{config, c.Pid})
	}
	return list, err
}

// find returns the running command that a request is about. E2B names it by its process ID.
func (s server) find(ctx context.Context, to target, request *processRequest) (*apiv1.Details_Command, error) {
	details, err := s.inspect(ctx, to.id)
	if err != nil {
		return nil, err
	}
	i := slices.IndexFunc(details.Commands, func(c *apiv1.Details_Command) bool { return c.Pid == request.Process.Pid })
	if i < 0 {
		return nil, sandbox.NotFound("no running command has the process ID %d", request.Process.Pid)
	}
	return details.Commands[i], nil
}

// onCommand changes the command that a request is about.
func (s server) onCommand(ctx context.Context, to target, request *processRequest, send func(key string, call *apiv1.CallID) error) (*empty, error) {
	command, err := s.find(ctx, to, request)
	if err != nil {
		return nil, err
	}
	return &empty{}, s.change(ctx, to.id, func(call *apiv1.CallID) error { return send(command.Key, call) })
}

func (s server) sendInput(ctx context.Context, to target, request *processRequest) (*empty, error) {
	command, err := s.find(ctx, to, request)
	if err != nil {
		return nil, err
	}
	for piece := range slices.Chunk(append(request.Input.Stdin, request.Input.Pty...), sandbox.MaxStdinWriteBytes) {
		err := s.change(ctx, to.id, func(call *apiv1.CallID) error {
			return s.writeStdin(ctx, &apiv1.WriteStdinRequest{Id: to.id, Key: command.Key, Data: piece, Call: call})
		})
		if err != nil {
			return nil, err
		}
	}
	return &empty{}, nil
}

// writeStdin waits for a command that is not reading.
func (s server) writeStdin(ctx context.Context, req *apiv1.WriteStdinRequest) error {
	for {
		resp, err := retry(ctx, s.api.WriteStdin, req)
		if err != nil || resp.Unwritten == 0 {
			return err
		}
	}
}

func (s server) closeStdin(ctx context.Context, to target, request *processRequest) (*empty, error) {
	return s.onCommand(ctx, to, request, func(key string, call *apiv1.CallID) error {
		return s.writeStdin(ctx, &apiv1.WriteStdinRequest{Id: to.id, Key: key, Close: true, Call: call})
	})
}

func (s server) sendSignal(ctx context.Context, to target, request *processRequest) (*empty, error) {
	signal, known := map[string]syscall.Signal{"SIGNAL_SIGTERM": syscall.SIGTERM, "SIGNAL_SIGKILL": syscall.SIGKILL}[request.Signal]
	if !known {
		return nil, sandbox.BadRequest("the signal must be SIGNAL_SIGTERM or SIGNAL_SIGKILL")
	}
	return s.onCommand(ctx, to, request, func(key string, call *apiv1.CallID) error {
		_, err := retry(ctx, s.api.SignalExec, &apiv1.SignalExecRequest{Id: to.id, Key: key, Signal: int32(signal), Call: call})
		return err
	})
}

func (s server) resize(ctx context.Context, to target, request *processRequest) (*empty, error) {
	return s.onCommand(ctx, to, request, func(key string, call *apiv1.CallID) error {
		_, err := retry(ctx, s.api.ResizeTerminal, &apiv1.ResizeTerminalRequest{Id: to.id, Key: key, Terminal: request.Pty.terminal(), Call: call})
		return err
	})
}
