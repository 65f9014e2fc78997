package execs

import (
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// MaxSessions is for one sandbox. A session is never forgotten, or one of its old calls could still land.
const MaxSessions = 100_000

var errAbandoned = sandbox.Conflict("the call was abandoned, or its session has made a later one")

// A session is one client's calls that change a sandbox, made one at a time: see CallID in api.proto.
type session struct {
	// turn holds a token while an attempt runs, and guards the rest.
	turn chan struct{}
	last call
}

// A call is how far the attempts with one CallID have got.
type call struct {
	number uint64
	// request is the first attempt's, or zero if there has been none.
	request digest
	// stdinBytes is how much of a WriteStdin's data has been written.
	stdinBytes int
	// unfinished says that the next attempt has something to do, though the last succeeded.
	unfinished bool
	done       bool
	err        error
}

// A Request changes a sandbox, and may have a CallID.
type Request interface {
	proto.Message
	GetCall() *apiv1.CallID
}

// digestOfRequest leaves out the fields that may differ in a retry.
func digestOfRequest(ctx context.Context, req Request) digest {
	var bulk []byte // which may be too large to copy
	switch r := req.(type) {
	case *apiv1.ExecRequest:
		id, offset, follower, call := r.Id, r.Offset, r.Follower, r.Call
		bulk, r.Id, r.Offset, r.Follower, r.Stdin, r.Call = r.Stdin, "", 0, "", nil, nil
		defer func() { r.Id, r.Offset, r.Follower, r.Stdin, r.Call = id, offset, follower, bulk, call }()
	case *apiv1.SetNetworkRequest: // whose scheduler looks the version up for each attempt
		r = r.CloneVT()
		req, r.IfVersion = r, nil
	case *apiv1.WriteFileRequest:
		bulk, r.File.Content = r.File.Content, nil
		defer func() { r.File.Content = bulk }()
	}
	encoded, _ := proto.MarshalOptions{Deterministic: true}.MarshalAppend([]byte(proto.MessageName(req)), req) // its text has been checked
	ofBulk := runtime.ContentOf(ctx, bulk).SHA256()
	return digestOf(append(encoded, ofBulk[:]...))
}

// Once runs change, unless an earlier attempt at the request's call has, or the call has been abandoned. With no CallID it always runs it.
func (t *Table) Once(ctx context.Context, req Request, change func() error) error {
	return t.attempt(ctx, req, func(*call) error { return change() })
}

// Abandon returns once the call is not running and never will.
func (t *Table) Abandon(ctx context.Context, id *apiv1.CallID) error {
	if id == nil {
		return sandbox.BadRequest("call must name the call to abandon")
	}
	return t.inSession(ctx, id, func(last *call) error {
		if last.number == id.Number {
			last.done, last.err = true, errAbandoned
		}
		return nil
	})
}

func (t *Table) attempt(ctx context.Context, req Request, change func(*call) error) error {
	id, request := req.GetCall(), digestOfRequest(ctx, req)
	if id == nil {
		return change(&call{request: request})
	}
	return t.inSession(ctx, id, func(last *call) error {
		if last.number > id.Number {
			return errAbandoned
		}
		if last.request != request && last.request != (digest{}) {
			return sandbox.Conflict("call %d of the session %.64q was a different request", id.Number, id.Session)
		}
		if !last.done {
			last.request = request
			last.err = change(last)
			// A final error is kept too, or a late copy of a call that failed could succeed.
			last.done = last.err == nil && !last.unfinished || last.err != nil && !apiv1.ErrorOf(last.err).Retryable
		}
		return last.err
	})
}

// inSession waits for the session's turn, and gives use its last call, which is the ID's unless there has been a later one.
func (t *Table) inSession(ctx context.Context, id *apiv1.CallID, use func(last *call) error) error {
	s, err := t.session(id.Session)
	if err != nil {
		return err
	}
	select {
	case s.turn <- struct{}{}:
		defer func() { <-s.turn }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if id.Number > s.last.number {
		s.last = call{number: id.Number}
	}
	return use(&s.last)
}

func (t *Table) session(name string) (*session, error) {
	if name == "" {
		return nil, sandbox.BadRequest("a call must name its session")
	}
	key := digestOf([]byte(name))
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.sessions[key] == nil {
		if len(t.sessions) >= MaxSessions {
			return nil, sandbox.BadRequest("the sandbox has had %d sessions, which is the limit", MaxSessions)
		}
		t.sessions[key] = &session{turn: make(chan struct{}, 1)}
	}
	return t.sessions[key], nil
}
