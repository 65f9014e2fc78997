package client

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"syscall"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// outputWindowBytes bounds a command's output in flight. What is lost with a scheduler is asked for again, and the smallest
// sandbox keeps only 2 MiB of what it has sent.
const outputWindowBytes = 512 << 10

// A Command is one that runs, or has run, under a key in a sandbox. Follow may be called while the
// other methods are, but not twice at once.
type Command struct {
	ID, Key string
	// Pid is its process ID inside the sandbox, once it is known.
	Pid uint32
	// Offset is where Follow goes on from. It counts the bytes of stdout and stderr together.
	Offset uint64
	// Follower, if set, is a name under which output is kept for Follow. See apiv1.AttachExecRequest.
	Follower string
	// Attached, if set, is called once, when Follow has learnt Pid and before it copies any output. An error ends Follow.
	Attached func() error

	client  *Client
	start   *apiv1.ExecRequest // nil once the worker is known to have it
	starter string             // empty unless this client sent the start
	minted  bool               // this client made the key up
	fromEnd bool               // Offset is yet to be learnt
}

// Exec runs one more command in a live sandbox, and copies its output as it comes. The command runs
// once, and each byte is copied once, whichever schedulers fail meanwhile.
//
// If the request has a key and Exec fails, the command may run on, and the same request finds it again.
// If it has none, Exec makes one up, and cancels the command if it fails or the client is closed.
func (c *Client) Exec(ctx context.Context, req *apiv1.ExecRequest, stdout, stderr io.Writer) (*apiv1.ExecEvent_Exit, error) {
	command := c.newCommand(req)
	if command.minted {
		var done func()
		ctx, done = c.changes.untilClose(ctx)
		defer done()
	}
	exit, err := command.Follow(ctx, stdout, stderr)
	failure, callFailed := errors.AsType[*Error](err)
	if callFailed {
		failure.Key = command.Key
	}
	if err != nil && req.Key == "" && (ctx.Err() != nil || !callFailed) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), c.config.AttemptTimeout)
		defer cancel()
		_ = command.Cancel(ctx) // if this fails, it is sent again
	} else if req.Key == "" && (isUnsettled(err) || errors.Is(err, ErrExpired)) {
		c.doubt(req.Id, command.sendCancel)
	}
	return exit, err
}

// StartExec returns once the command has started. If the request has no key, StartExec makes one up, and cancels
// the command if it fails.
func (c *Client) StartExec(ctx context.Context, req *apiv1.ExecRequest) (*Command, error) {
	command := c.newCommand(req)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if _, err := command.attach(ctx); err != nil {
		if req.Key == "" && isUnsettled(err) {
			c.doubt(req.Id, command.sendCancel)
		}
		return nil, err
	}
	return command, nil
}

// Command returns the command that a key has started, without asking whether there is one.
func (c *Client) Command(id, key string) *Command { return &Command{client: c, ID: id, Key: key} }

func (c *Client) newCommand(req *apiv1.ExecRequest) *Command {
	command := &Command{client: c, ID: req.Id, Key: req.Key, Offset: req.Offset, Follower: req.Follower, start: req, starter: rand.Text()}
	if req.Key == "" {
		command.Key, command.start, command.minted = rand.Text(), req.CloneVT(), true
		command.start.Key = command.Key
	}
	return command
}

// An attachment is a call that has had its first event.
type attachment struct {
	events grpc.ServerStreamingClient[apiv1.ExecEvent]
	first  *apiv1.ExecEvent
	via    *scheduler

	answered chan error // says that first is set, or why it will not be
	hangUp   func()
}

// attach opens a call that lasts until ctx ends. Only the wait for its first event is retried.
func (c *Command) attach(ctx context.Context) (a *attachment, err error) {
	// A start under the caller's key is abandoned if it fails. One under a key of ours is killed.
	if c.start != nil && !c.minted {
		err = c.client.change(ctx, c.ID, func(callID *apiv1.CallID) error {
			start := c.start.CloneVT()
			start.Call = callID
			a, err = c.open(ctx, start)
			return err
		})
		return a, err
	}
	if err := c.client.settle(ctx, c.ID); err != nil {
		return nil, err
	}
	return c.open(ctx, c.start)
}

// open sends start, or attaches if that is nil.
func (c *Command) open(ctx context.Context, start *apiv1.ExecRequest) (*attachment, error) {
	again := &apiv1.AttachExecRequest{Id: c.ID, Key: c.Key, Offset: c.Offset, FromEnd: c.fromEnd, Follower: c.Follower}
	open := func(s *scheduler, attempt context.Context, _ *apiv1.AttachExecRequest, _ ...grpc.CallOption) (_ *attachment, err error) {
		ctx, cancel := context.WithCancel(ctx)
		defer context.AfterFunc(attempt, cancel)()
		a := &attachment{via: s, answered: make(chan error, 1), hangUp: cancel}
		if start != nil {
			a.events, err = s.output.Exec(ctx, start)
		} else {
			a.events, err = s.output.AttachExec(ctx, again)
		}
		if err == nil {
			err = c.awaitFirstOrQueue(attempt, a)
		}
		return a, err
	}
	var a *attachment
	for a == nil || !c.awaitTurn(ctx, a) {
		var err error
		if a, err = call(ctx, c.client, open, again, manner{wait: timeToSend(len(start.GetStdin()))}); err != nil {
			return nil, err
		}
	}
	c.start = nil
	if c.fromEnd {
		c.Offset, c.fromEnd = a.first.GetAttached().GetOffset(), false
	}
	if pid := a.first.GetAttached().GetPid(); pid != c.Pid { // once it is known, the caller may be reading it
		c.Pid = pid
	}
	return a, nil
}

// Follow copies the command's output from Offset, and returns its exit.
func (c *Command) Follow(ctx context.Context, stdout, stderr io.Writer) (*apiv1.ExecEvent_Exit, error) {
	for {
		exit, err := c.followOnce(ctx, stdout, stderr)
		if exit != nil || err != nil {
			return exit, err
		}
	}
}

// followOnce returns nothing if the call breaks or falls quiet, or its scheduler is silent. One that is cut off from
// the worker looks just like a command that prints nothing, and a new call tells them apart.
func (c *Command) followOnce(ctx context.Context, stdout, stderr io.Writer) (*apiv1.ExecEvent_Exit, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	a, err := c.attach(ctx)
	if err != nil {
		return nil, err
	}
	defer a.via.follow(cancel)()
	if attached := c.Attached; attached != nil {
		c.Attached = nil
		if err := attached(); err != nil {
			return nil, err
		}
	}
	for event := a.first; ; {
		// Offset counts both streams, so nothing may be copied after a gap.
		if err := copyCounting(stdout, event.Stdout, &c.Offset); err != nil {
			return nil, err
		}
		if err := copyCounting(stderr, event.Stderr, &c.Offset); err != nil {
			return nil, err
		}
		if event.Exit != nil {
			return event.Exit, nil
		}
		quiet := time.AfterFunc(longPoll, cancel)
		event, err = a.events.Recv()
		quiet.Stop()
		if apiv1.ErrorOf(err).GetCode() == apiv1.Error_refused { // it never ran, and attaching would not start it
			return nil, errorOf(err)
		}
		if err != nil {
			return nil, nil // if it is for good, the next call says so
		}
		a.via.following.hasOutput.Store(true)
	}
}

func copyCounting[N uint32 | uint64](to io.Writer, output []byte, offset *N) error {
	if len(output) == 0 {
		return nil
	}
	written, err := to.Write(output)
	*offset += N(written)
	return err
}

// WriteStdin appends to the input of a command that was started with OpenStdin or a terminal. Each byte is written
// once, and it waits for a command that is not reading. If it fails, a first part may have been written.
//
// If StartExec found a command that has had input from an earlier start, this gives ErrBadRequest, since that
// input would be repeated. Client.Command gives a Command that can add to it.
func (c *Command) WriteStdin(ctx context.Context, data []byte) error {
	for piece := range slices.Chunk(data, sandbox.MaxStdinWriteBytes) {
		if err := c.writeStdin(ctx, &apiv1.WriteStdinRequest{Data: piece}); err != nil {
			return err
		}
	}
	return nil
}

// CloseStdin ends the command's input.
func (c *Command) CloseStdin(ctx context.Context) error {
	return c.writeStdin(ctx, &apiv1.WriteStdinRequest{Close: true})
}

func (c *Command) writeStdin(ctx context.Context, req *apiv1.WriteStdinRequest) error {
	return c.client.change(ctx, c.ID, func(callID *apiv1.CallID) error {
		req.Id, req.Key, req.Starter, req.Call = c.ID, c.Key, c.starter, callID
		for {
			resp, err := call(ctx, c.client, bulk(apiv1.SwarmboxClient.WriteStdin), req, manner{wait: sandbox.StdinWait})
			if err != nil || resp.Unwritten == 0 {
				return err
			}
		}
	})
}

// Kill kills the command and every descendant, or keeps it from ever starting. If it fails with ErrUnavailable, the
// kill is sent again before this client's next call on the sandbox.
func (c *Command) Kill(ctx context.Context) error { return c.ensure(ctx, c.sendKill) }

// Cancel is Kill, but it kills only what the command's timeout would: by default, all but its daemons.
func (c *Command) Cancel(ctx context.Context) error { return c.ensure(ctx, c.sendCancel) }

func (c *Command) ensure(ctx context.Context, send func(context.Context) error) error {
	err := send(ctx)
	if isUnsettled(err) {
		c.client.doubt(c.ID, send)
	}
	return err
}

func (c *Command) sendKill(ctx context.Context) error   { return c.sendSignal9(ctx, false) }
func (c *Command) sendCancel(ctx context.Context) error { return c.sendSignal9(ctx, true) }

// sendSignal9 needs no CallID, since a second kill does nothing.
func (c *Command) sendSignal9(ctx context.Context, cancel bool) error {
	req := &apiv1.SignalExecRequest{Id: c.ID, Key: c.Key, Signal: sandbox.SIGKILL, Cancel: cancel}
	_, err := call(ctx, c.client, (*scheduler).SignalExec, req, manner{})
	return err
}

// Signal signals the command's process group, once. The number must be Linux's.
func (c *Command) Signal(ctx context.Context, signal syscall.Signal) error {
	return c.client.change(ctx, c.ID, func(callID *apiv1.CallID) error {
		req := &apiv1.SignalExecRequest{Id: c.ID, Key: c.Key, Signal: int32(signal), Call: callID}
		_, err := call(ctx, c.client, (*scheduler).SignalExec, req, manner{})
		return err
	})
}

// Resize changes the size of the command's terminal.
func (c *Command) Resize(ctx context.Context, rows, columns uint32) error {
	return c.client.change(ctx, c.ID, func(callID *apiv1.CallID) error {
		req := &apiv1.ResizeTerminalRequest{Id: c.ID, Key: c.Key, Terminal: &apiv1.Terminal{Rows: rows, Columns: columns}, Call: callID}
		_, err := call(ctx, c.client, (*scheduler).ResizeTerminal, req, manner{})
		return err
	})
}

// Inspect returns a live sandbox's deadline, and its running commands that have keys.
func (c *Client) Inspect(ctx context.Context, id string) (*apiv1.Details, error) {
	if err := c.settle(ctx, id); err != nil {
		return nil, err
	}
	return call(ctx, c, (*scheduler).Inspect, &apiv1.SandboxRequest{Id: id}, manner{})
}

// SetTimeout moves a live sandbox's deadline to so long from now.
func (c *Client) SetTimeout(ctx context.Context, id string, timeout time.Duration) (details *apiv1.Details, err error) {
	err = c.change(ctx, id, func(callID *apiv1.CallID) (err error) {
		req := &apiv1.SetTimeoutRequest{Id: id, TimeoutS: timeout.Seconds(), Call: callID}
		details, err = call(ctx, c, (*scheduler).SetTimeout, req, manner{})
		return err
	})
	return details, err
}
