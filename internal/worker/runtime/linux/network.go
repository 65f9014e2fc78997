package linux

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"

	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/egress"
	"github.com/swarmbox/swarmbox/internal/worker/runtime"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/conns"
	"github.com/swarmbox/swarmbox/internal/worker/runtime/linux/wire"
)

// This is the worker's side of helper/src/network.c.

var errLeanHasNoNetwork = errors.New("this worker's sandboxes are lean, and have no network")

func (p *process) Dial(ctx context.Context, port uint16) (tunnel.End, error) {
	if p.enclosure.lean {
		return nil, sandbox.BadRequest("%v", errLeanHasNoNetwork)
	}
	if p.suspension.pause.Load() != nil {
		return nil, sandbox.ErrPaused
	}
	if !p.inbound.Take() {
		return nil, sandbox.Refused("the sandbox has %d connections open", conns.MaxDialled)
	}
	d := &conns.Dialled{Places: &p.inbound}
	if !p.enclosure.calls.TryAcquire(1) {
		p.inbound.Leave(d)
		return nil, errTooManyCalls
	}
	release := func() {
		p.enclosure.calls.Release(1)
		p.inbound.Leave(d)
	}
	conn, err := p.wayOut.connect(ctx, port)
	if err != nil {
		release()
		return nil, err
	}
	p.needsWorker.Store(true)
	flow := &conns.Outflow{}
	connected, disconnect := p.wayOut.connected(flow)
	connected, d.Drop = context.WithCancelCause(connected)
	d.End = p.wayOut.endsOf(connected, flow)(conn)
	// A socket of ours would keep the sandbox's network namespace alive.
	context.AfterFunc(connected, func() { d.End.Close() })
	d.Release = sync.OnceFunc(func() {
		disconnect()
		release()
	})
	return d, nil
}

// connected returns a context that ends when the sandbox's connections must be broken. That is at once if it is lost. After its
// own end they have some time, since what its programs sent last may still be in the kernel.
func (w *wayOut) connected(flow *conns.Outflow) (context.Context, func()) {
	p := w.process
	ctx, cancel := context.WithCancelCause(context.Background())
	stop := context.AfterFunc(p.live, func() {
		if context.Cause(p.live) == runtime.ErrEnded {
			giveUp := func() { cancel(sandbox.Unavailable("the last bytes of sandbox %s were not taken in time", p.id)) }
			defer context.AfterFunc(p.enclosure.Broken, giveUp)()
			flow.Await(ctx)
			giveUp()
		}
		cancel(context.Cause(p.live))
	})
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// An insideEnd is the worker's end of a connection whose other end is a program's.
type insideEnd struct {
	*tunnel.Socket
	process   *process
	connected context.Context
	flow      *conns.Outflow
	// These are safe to call twice.
	noteFinished, noteClosed func()
}

func (w *wayOut) endsOf(connected context.Context, flow *conns.Outflow) func(*net.TCPConn) egress.End {
	p := w.process
	return func(conn *net.TCPConn) egress.End {
		flow.Unfinished.Add(1)
		p.enclosure.connections.Add(1)
		return insideEnd{
			Socket: tunnel.NewSocket(conn, conn), process: p, connected: connected, flow: flow,
			noteFinished: sync.OnceFunc(func() { flow.Unfinished.Add(-1) }),
			noteClosed:   sync.OnceFunc(func() { p.enclosure.connections.Add(-1) }),
		}
	}
}

func (e *enclosure) Connected() bool { return e.connections.Load() > 0 }

func (e insideEnd) Close() error {
	defer e.noteClosed()
	e.noteFinished()
	return e.Socket.Close()
}

func (e insideEnd) SpliceTo(pipe, n int) (int, error) {
	e.flow.Reads.Add(1)
	return e.Socket.SpliceTo(pipe, n)
}

// Read tells what the program did from what the platform did. The kernel closes the sockets of a killed program in order.
func (e insideEnd) Read(p []byte) (int, error) {
	n, err := e.Socket.Read(p)
	e.flow.Reads.Add(1)
	if err == nil {
		return n, nil
	}
	e.noteFinished()
	if lost := e.process.wayOut.loss(); lost != nil {
		return n, lost
	}
	switch {
	case err == io.EOF:
		return n, err
	case e.connected.Err() != nil:
		return n, context.Cause(e.connected)
	}
	return n, sandbox.Conflict("the sandbox's program broke the connection: %v", err)
}

// loss returns an error if the fence or the host has begun to kill the sandbox, though we may not have heard of that yet.
func (w *wayOut) loss() error {
	p := w.process
	if p.live.Err() == nil && p.enclosure.Fenced() {
		return sandbox.Unavailable("the worker of sandbox %s has lost its lease", p.id)
	}
	p.probe.awaitInit()
	if cause := context.Cause(p.live); cause != nil && cause != runtime.ErrEnded {
		return cause
	}
	_, lost := p.vouch()
	return lost
}

func (w *wayOut) connect(ctx context.Context, port uint16) (*net.TCPConn, error) {
	v, err := w.process.visitors.visit(ctx)
	if err != nil {
		return nil, err
	}
	defer v.end()
	q := wire.NewRequest()
	q.Number(visitConnect)
	q.Number(int64(port))
	v.ask(q)
	answer, err := v.next()
	failed, _ := errors.AsType[*wire.Failure](err)
	switch {
	case failed != nil && failed.Own:
		if _, err := w.process.vouch(); err != nil { // the host may have killed the server
			return nil, err
		}
		return nil, sandbox.NotFound("nothing in the sandbox accepts connections on port %d: %v", port, failed.Errno)
	case failed != nil:
		return nil, sandbox.Unavailable("the worker's host could not make the connection: %v", failed)
	case err != nil:
		return nil, err
	case answer.File == nil:
		return nil, sandbox.Unavailable("%v", wire.ErrNoDescriptor)
	}
	defer answer.File.Close()
	conn, err := net.FileConn(answer.File)
	if tcp, ok := conn.(*net.TCPConn); ok {
		return tcp, nil
	}
	return nil, sandbox.Unavailable("the connection into the sandbox cannot be used: %v", err)
}
