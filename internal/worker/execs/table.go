// Package execs keeps the commands that have keys. A key runs once in its sandbox, the command outlives
// the call that started it, and any number of calls can read its output from any offset.
//
// All of it is in the memory of the sandbox's worker, since a sandbox dies with its worker anyway.
// table.go starts and controls commands, output.go keeps what they print, sessions.go keeps calls that change
// a sandbox from landing twice or late, and store.go holds the bounds that a worker's sandboxes share.
package execs

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/admission"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const (
	// MaxKeys is for one sandbox. A key is never forgotten, or its command could run again.
	MaxKeys = 100_000
	// keyBytes is about what a key takes once its command has ended and its output has been dropped.
	keyBytes = 256
	// listedBytes bounds what is kept of a running command's arguments, and of its directory.
	listedBytes = 4 << 10
)

// A Starter starts a command, as runtime.Process.Exec does.
type Starter func(context.Context, *apiv1.ExecRequest) (runtime.Command, error)

// A Queue waits until it is a command's turn, or ctx ends. The caller must call the Starter that it returns.
type Queue func(context.Context, *apiv1.ExecRequest) (Starter, error)

// A Table has the keyed commands of one sandbox.
type Table struct {
	store *Store
	queue Queue

	borrowing sync.Mutex // guards these two and the log's mostBytes; taken before mu
	loan      admission.Supplies
	refusedAt time.Time

	mu       sync.Mutex
	byKey    map[digest]*exec
	sessions map[digest]*session
	log      outputLog
}

type digest [16]byte

func digestOf(b []byte) digest {
	sum := sha256.Sum256(b)
	return digest(sum[:])
}

// An exec is one key's command. The table's mu guards it.
type exec struct {
	request digest // zero if the key was killed before any request came
	pid     uint32
	running *running // nil once it has ended
	output  output
	// stdinOffset needs no lock. It changes only in the running command's stdinTurn.
	stdinOffset atomic.Uint64
	// One of these is set at the end. An error means that the platform cannot say how it ended.
	exit *apiv1.ExecEvent_Exit
	err  error
}

// refused reports whether the host has turned out to have no room for a command that seemed to have started. It never
// ran, so its key is free. Until the key is used again, calls that name it get the refusal.
func (e *exec) refused() bool { return apiv1.ErrorOf(e.err).GetCode() == apiv1.Error_refused }

// running is what is needed only while a command runs.
type running struct {
	started  chan struct{} // closed once command is set, or the start has failed
	command  runtime.Command
	listed   *apiv1.Details_Command
	withdraw context.CancelCauseFunc // ends its wait for its turn

	stdinTurn chan struct{} // holds a token while a call writes, and guards what follows
	stdinOpen bool
	starter   string // the first that a write has named
}

// Exec starts the request's command, unless its key has one, and then follows the output.
func (t *Table) Exec(ctx context.Context, req *apiv1.ExecRequest, emit func(*apiv1.ExecEvent) error) error {
	key := digestOf([]byte(req.Key))
	var e *exec
	err := t.attempt(ctx, req, func(c *call) (err error) {
		c.unfinished = true // each attempt must find the command, and its key already makes it run once
		waiting, withdraw := context.WithCancelCause(ctx)
		defer withdraw(nil)
		var fresh bool
		e, fresh, err = t.claim(key, c.request, req, withdraw)
		if err == nil && fresh {
			t.run(waiting, key, e, req)
		}
		return err
	})
	if err != nil {
		return err
	}
	return t.follow(ctx, e, req.Follower, req.Offset, false, emit)
}

// claim returns the key's exec, and whether the caller has just made it.
func (t *Table) claim(key, request digest, req *apiv1.ExecRequest, withdraw context.CancelCauseFunc) (e *exec, fresh bool, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	e = t.holder(key)
	switch {
	case e != nil && e.request != request && e.request != digest{}:
		return nil, false, sandbox.Conflict("the key %.64q was used for a different command", req.Key)
	case e != nil:
		return e, false, nil
	case req.Offset > 0:
		return nil, false, errNoSuchKey(req.Key)
	}
	e = &exec{request: request, output: output{dropUnread: req.DropUnread}, running: &running{
		started: make(chan struct{}), listed: listed(req), withdraw: withdraw,
		stdinTurn: make(chan struct{}, 1), stdinOpen: req.OpenStdin || req.Terminal != nil,
	}}
	return e, true, t.add(key, e)
}

// holder returns nil if the key is free. It is called with mu held.
func (t *Table) holder(key digest) *exec {
	if e := t.byKey[key]; e != nil && !e.refused() {
		return e
	}
	return nil
}

// add is called with mu held.
func (t *Table) add(key digest, e *exec) error {
	if t.byKey[key] == nil && len(t.byKey) >= MaxKeys {
		return sandbox.BadRequest("the sandbox has had %d commands with keys, which is the limit", MaxKeys)
	}
	t.byKey[key] = e
	return nil
}

func errNoSuchKey(key string) error {
	return sandbox.NotFound("the sandbox has no command with the key %.64q", key)
}

func listed(req *apiv1.ExecRequest) *apiv1.Details_Command {
	const stringBytes = 16
	c := &apiv1.Details_Command{Key: req.Key, Terminal: req.Terminal != nil}
	if len(req.Cwd) <= listedBytes {
		c.Cwd = req.Cwd
	}
	left := listedBytes
	for _, arg := range shown(req) {
		left -= len(arg) + stringBytes
		if left < 0 {
			break
		}
		c.Command = append(c.Command, arg)
	}
	return c
}

var (
	errKilledInQueue = errors.New("it was killed before its turn")
	errLeftQueue     = sandbox.Unavailable("the command has not run, since the call that waited for its turn has ended")
)

// run starts a command that no call's end can kill, unless ctx ends before its turn. If nothing is started, the key is free again.
func (t *Table) run(ctx context.Context, key digest, e *exec, req *apiv1.ExecRequest) {
	var command runtime.Command
	start, err := t.queue(ctx, req)
	if err == nil {
		command, err = start(context.WithoutCancel(ctx), req)
	} else if err == ctx.Err() {
		err = errLeftQueue
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	defer close(e.running.started)
	if err != nil && context.Cause(ctx) == errKilledInQueue {
		e.running, e.exit = nil, killedBeforeStart()
		return
	}
	if err != nil {
		delete(t.byKey, key)
		e.running, e.err = nil, err
		return
	}
	e.pid, e.running.command = command.Pid(), command
	t.log.open(e)
	go t.record(e, command)
}

// find returns a key's exec once it has started, and what it needs while it runs, or nil.
func (t *Table) find(ctx context.Context, key string) (*exec, *running, error) {
	t.mu.Lock()
	e := t.byKey[digestOf([]byte(key))]
	t.mu.Unlock()
	if e == nil {
		return nil, nil, errNoSuchKey(key)
	}
	r, err := t.awaitStart(ctx, e)
	return e, r, err
}

func (t *Table) awaitStart(ctx context.Context, e *exec) (*running, error) {
	t.mu.Lock()
	r, refused := e.running, e.refused()
	t.mu.Unlock()
	if refused {
		return nil, e.err
	}
	if r == nil {
		return nil, nil
	}
	select {
	case <-r.started:
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if r.command == nil {
		return nil, e.err
	}
	return r, nil
}

// Attach follows the output of a key's command.
func (t *Table) Attach(ctx context.Context, req *apiv1.AttachExecRequest, emit func(*apiv1.ExecEvent) error) error {
	if err := sandbox.CheckKey(req.Follower); err != nil {
		return err
	}
	e, _, err := t.find(ctx, req.Key)
	if err != nil {
		return err
	}
	if req.Unfollow {
		_ = t.unfollow(e, req.Follower) // nothing is kept for one that is refused
		return emit(&apiv1.ExecEvent{})
	}
	return t.follow(ctx, e, req.Follower, req.Offset, req.FromEnd, emit)
}

// WriteStdin writes to a key's command.
func (t *Table) WriteStdin(ctx context.Context, req *apiv1.WriteStdinRequest) (*apiv1.WriteStdinResponse, error) {
	e, r, err := t.find(ctx, req.Key)
	if err != nil {
		return nil, err
	}
	if r == nil && apiv1.ErrorOf(e.err).GetCode() == apiv1.Error_lost {
		return nil, e.err
	}
	var unwritten int
	err = t.attempt(ctx, req, func(c *call) error {
		left, err := e.writeStdin(ctx, r, req, req.Data[c.stdinBytes:])
		unwritten, c.stdinBytes, c.unfinished = left, len(req.Data)-left, left > 0
		return err
	})
	return &apiv1.WriteStdinResponse{Offset: e.stdinOffset.Load(), Unwritten: uint32(unwritten)}, err
}

// writeStdin returns how many bytes at the end of data are yet to be written. If the command has ended, r is nil.
func (e *exec) writeStdin(ctx context.Context, r *running, req *apiv1.WriteStdinRequest, data []byte) (unwritten int, err error) {
	if r != nil {
		select {
		case r.stdinTurn <- struct{}{}:
			defer func() { <-r.stdinTurn }()
		case <-ctx.Done():
			return len(data), ctx.Err()
		}
	}

	offset := e.stdinOffset.Load()
	if req.Offset != nil && *req.Offset > offset {
		return len(data), sandbox.BadRequest("offset %d is beyond the %d bytes that have been written", *req.Offset, offset)
	} else if req.Offset != nil {
		data = data[min(offset-*req.Offset, uint64(len(data))):]
	}
	switch isOpen := r != nil && r.stdinOpen; {
	case !isOpen && len(data) > 0:
		return len(data), sandbox.Conflict("the command has ended, or its stdin is closed")
	case !isOpen:
		return 0, nil // it may be a retry of what ended the command
	case req.Close && r.listed.Terminal:
		return len(data), sandbox.BadRequest("a terminal's input cannot be closed: write Ctrl-D (0x04) to it")
	case req.Starter != "" && r.starter != "" && req.Starter != r.starter:
		return len(data), sandbox.BadRequest("the command has had input from an earlier start with its key: " +
			"to add more, use `swarmbox attach -i`, or a client's command(key)")
	}
	r.starter = cmp.Or(r.starter, req.Starter)

	ctx, cancel := context.WithTimeout(ctx, sandbox.StdinWait)
	defer cancel()
	written, err := r.command.WriteStdin(ctx, data, req.Close)
	r.stdinOpen = err != nil || !req.Close
	e.stdinOffset.Add(uint64(written))
	if errors.Is(err, context.DeadlineExceeded) && written < len(data) {
		err = nil
	}
	return len(data) - written, err
}

// Signal signals a key's command. A kill that overtakes its command keeps that from starting.
func (t *Table) Signal(ctx context.Context, req *apiv1.SignalExecRequest) error {
	if req.Signal == sandbox.SIGKILL {
		if err := t.bar(digestOf([]byte(req.Key))); err != nil {
			return err
		}
	}
	if slices.Contains(endingSignals, syscall.Signal(req.Signal)) {
		t.withdraw(digestOf([]byte(req.Key)))
	}
	e, r, err := t.find(ctx, req.Key)
	if r == nil {
		return err
	}
	if req.Cancel {
		r.command.Cancel()
	} else {
		r.command.Signal(int(req.Signal))
	}
	if req.Signal == sandbox.SIGKILL {
		t.noteKilled(e)
	}
	return nil
}

func (t *Table) bar(key digest) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.holder(key) != nil {
		return nil
	}
	return t.add(key, &exec{exit: killedBeforeStart()})
}

// endingSignals end a command that is waiting for its turn. Any other waits for it to start.
var endingSignals = []syscall.Signal{syscall.SIGHUP, syscall.SIGINT, syscall.SIGQUIT, syscall.SIGKILL, syscall.SIGTERM}

func (t *Table) withdraw(key digest) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if e := t.byKey[key]; e != nil && e.running != nil {
		e.running.withdraw(errKilledInQueue)
	}
}

func killedBeforeStart() *apiv1.ExecEvent_Exit {
	return &apiv1.ExecEvent_Exit{ExitCode: runtime.KilledExitCode, Reason: apiv1.Reason_killed, Usage: &apiv1.Usage{}}
}

// Resize changes the size of a command's terminal.
func (t *Table) Resize(ctx context.Context, req *apiv1.ResizeTerminalRequest) error {
	_, r, err := t.find(ctx, req.Key)
	if r == nil {
		return err
	}
	if !r.listed.Terminal {
		return sandbox.BadRequest("the command has no terminal")
	}
	r.command.Resize(req.Terminal)
	return nil
}

// Running lists the commands that have not ended, in order of start.
func (t *Table) Running() (list []*apiv1.Details_Command) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, e := range t.log.active {
		if e.running != nil {
			c := e.running.listed.CloneVT()
			c.Pid = e.pid
			if e.output.waits.heldUp() <= sandbox.MaxFrozen {
				c.ElapsedS = e.running.command.Elapsed().Seconds()
			}
			list = append(list, c)
		}
	}
	return list
}
