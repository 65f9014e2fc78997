package e2b

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/swarmbox/swarmbox/client"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// keepaliveEvery is less than the minute after which the SDKs give up on a silent stream.
const keepaliveEvery = 30 * time.Second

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
	exec := &apiv1.ExecRequest{
		Id: to.id, User: to.user, Env: request.Process.Envs, Follower: rand.Text(),
		KillScope: apiv1.ExecRequest_process,
		// Any command may be a test runner that prints its failures, and E2B's callers cannot say which.
		OutputIsVerdict: true,
		DropUnread:      true, // E2B can only follow a command from now on, so nobody could read what it printed before
		Command:         append([]string{request.Process.Cmd}, request.Process.Args...),
		Terminal:        request.Pty.terminal(), OpenStdin: request.Pty == nil && (request.Stdin == nil || *request.Stdin),
	}
	if deadline, has := ctx.Deadline(); has {
		exec.TimeoutS = max(time.Until(deadline), time.Millisecond).Seconds()
	}
	preparing, cancel := beforeDeadline(ctx)
	defer cancel()
	cwd, err := s.expandHome(preparing, to, request.Process.Cwd)
	if err != nil {
		return explain(preparing, err)
	}
	exec.Cwd = cwd
	command := s.client.NewCommand(exec)
	err = s.relay(ctx, command, command.Follow, &apiv1.Details_Command{Key: command.Key, Terminal: request.Pty != nil}, send)
	// A command outlives a failure only if its caller has its ID to come back with, and it has time left.
	outOfTime := err == errTimedOut || err == errOutOfTime && ctx.Err() != context.Canceled
	if outOfTime || err != nil && command.Pid == 0 && isPlatforms(err) {
		command.Abandon()
	}
	return err
}

// attach follows what a command prints from now on.
func (s server) attach(ctx context.Context, to target, request *processRequest, send func(*processResponse) error) error {
	preparing, cancel := beforeDeadline(ctx)
	defer cancel()
	found, err := s.find(preparing, to, request)
	if err != nil {
		return explain(preparing, err)
	}
	command := s.client.Command(to.id, found.Key)
	command.Follower = rand.Text()
	return s.relay(ctx, command, command.FollowFromNow, found, send)
}

type follower func(ctx context.Context, stdout, stderr io.Writer) (*apiv1.ExecEvent_Exit, error)

// An output sends each piece that is written to it.
type output func([]byte) error

func (send output) Write(p []byte) (int, error) { return len(p), send(bytes.Clone(p)) }

// relay sends a command's output and exit as E2B's events, with keepalives between them. before is the command as it was
// when the call began.
func (s server) relay(call context.Context, command *client.Command, follow follower, before *apiv1.Details_Command, send func(*processResponse) error) error {
	var mu sync.Mutex
	sendEvent := func(event processEvent) error {
		mu.Lock()
		defer mu.Unlock()
		return send(&processResponse{event})
	}
	var background sync.WaitGroup
	defer background.Wait()
	attached := make(chan struct{})
	ctx, stop := unlessOverrun(call, attached, s.stopwatchOf(command.ID, before))
	defer stop()
	ctx = unlessSlowToStart(ctx, attached)
	command.Attached = func() error {
		close(attached)
		background.Go(func() { // the SDKs want the start first
			for ctxtime.Sleep(ctx, keepaliveEvery) {
				_ = sendEvent(processEvent{Keepalive: &empty{}}) // the next event fails too
			}
		})
		return sendEvent(processEvent{Start: &startEvent{command.Pid}})
	}

	name := commandName{command.ID, command.Key}
	killedHere, stopWatching := s.kills.watch(name)
	defer stopWatching()
	data := &backlog{send: sendEvent, isShared: func() bool { return s.kills.isShared(name) }}
	var lastStderr string
	exit, err := follow(ctx, output(func(p []byte) error {
		if before.Terminal {
			return data.add(processEvent{Data: &dataEvent{Pty: p}})
		}
		return data.add(processEvent{Data: &dataEvent{Stdout: p}})
	}), output(func(p []byte) error {
		lastStderr = fmt.Sprintf("%.500q", bytes.TrimSpace(p))
		return data.add(processEvent{Data: &dataEvent{Stderr: p}})
	}))
	if err != nil && command.Pid != 0 {
		go command.Unfollow(context.WithoutCancel(ctx)) // if this fails, the worker soon forgets the follower
	}
	err = cmp.Or(err, data.flush())
	switch {
	case err != nil && context.Cause(ctx) == errTimedOut:
		return errTimedOut
	case err != nil:
		err = s.blame(ctx, command.ID, explain(ctx, err))
		if hungUp := context.Cause(call) == context.Canceled; isPlatforms(err) && !hungUp {
			s.countSpoiled(cmp.Or(client.CauseOf(nil, err), apiv1.Unscored_waited))
		}
		return err
	case sandbox.CheckScorable(exit) != nil:
		s.countSpoiled(client.CauseOf(exit, nil))
		return sandbox.Unavailable("the command's outcome says nothing about it: %v", sandbox.CheckScorable(exit))
	case exit.Reason == apiv1.Reason_failed_to_start:
		return sandbox.BadRequest("the command could not start: %s", lastStderr)
	case exit.Reason == apiv1.Reason_timeout:
		return errTimedOut
	case exit.Reason == apiv1.Reason_killed && !killedHere.Load():
		if err := s.checkKill(ctx, command.ID); err != nil {
			if isPlatforms(err) {
				s.countSpoiled(apiv1.Unscored_killed)
			}
			return err
		}
	}
	return sendEvent(processEvent{End: newEndEvent(exit)})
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
		if slices.Contains(c.Command, script) {
			continue
		}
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
func (s server) onCommand(ctx context.Context, to target, request *processRequest, change func(*client.Command) error) (*empty, error) {
	found, err := s.find(ctx, to, request)
	if err != nil {
		return nil, err
	}
	return &empty{}, s.blame(ctx, to.id, change(s.client.Command(to.id, found.Key)))
}

func (s server) sendInput(ctx context.Context, to target, request *processRequest) (*empty, error) {
	return s.onCommand(ctx, to, request, func(c *client.Command) error {
		return c.WriteStdin(ctx, append(request.Input.Stdin, request.Input.Pty...))
	})
}

func (s server) closeStdin(ctx context.Context, to target, request *processRequest) (*empty, error) {
	return s.onCommand(ctx, to, request, func(c *client.Command) error { return c.CloseStdin(ctx) })
}

func (s server) sendSignal(ctx context.Context, to target, request *processRequest) (*empty, error) {
	signal, known := map[string]syscall.Signal{"SIGNAL_SIGTERM": syscall.SIGTERM, "SIGNAL_SIGKILL": syscall.SIGKILL}[request.Signal]
	if !known {
		return nil, sandbox.BadRequest("the signal must be SIGNAL_SIGTERM or SIGNAL_SIGKILL")
	}
	return s.onCommand(ctx, to, request, func(c *client.Command) error {
		if signal == syscall.SIGKILL {
			s.kills.note(commandName{c.ID, c.Key})
			return c.Cancel(ctx) // E2B's daemon kills only the first process
		}
		return c.Signal(ctx, signal)
	})
}

func (s server) resize(ctx context.Context, to target, request *processRequest) (*empty, error) {
	if request.Pty == nil {
		return nil, sandbox.BadRequest("the terminal's size is missing")
	}
	return s.onCommand(ctx, to, request, func(c *client.Command) error { return c.Resize(ctx, request.Pty.Size.Rows, request.Pty.Size.Cols) })
}
