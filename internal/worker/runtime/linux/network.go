package linux

import (
	"context"
	"encoding/binary"
	"errors"
	"net"
	"sync"

	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/worker/egress"
)

// This is the worker's side of helper/src/network.c.

// maxDialled bounds the connections into one sandbox, whose buffers are the worker's.
const maxDialled = 256

var errLeanHasNoNetwork = errors.New("this worker's sandboxes are lean, and have no network")

// sockets writes what send_listeners reads.
func (q *request) sockets(sockets []egress.Socket) {
	q.number(int64(len(sockets)))
	for _, s := range sockets {
		q.flag(s.TCP)
		q.flag(s.NewAddress)
		q.number(int64(binary.BigEndian.Uint32(s.Address.Addr().AsSlice())))
		q.number(int64(s.Address.Port()))
	}
}

func (p *process) Dial(ctx context.Context, port uint16) (tunnel.End, error) {
	if p.enclosure.lean {
		return nil, sandbox.BadRequest("%v", errLeanHasNoNetwork)
	}
	release := func() { p.dialled.Add(-1) }
	if p.dialled.Add(1) > maxDialled {
		release()
		return nil, sandbox.Refused("the sandbox has %d connections open", maxDialled)
	}
	conn, err := p.connect(ctx, port)
	if err != nil {
		release()
		return nil, err
	}
	// A socket of ours would keep the sandbox's network namespace alive.
	stop := context.AfterFunc(p.live, func() { conn.Close() })
	return dialled{conn, sync.OnceFunc(func() {
		stop()
		release()
	})}, nil
}

func (p *process) connect(ctx context.Context, port uint16) (*net.TCPConn, error) {
	v, err := p.visit(ctx)
	if err != nil {
		return nil, err
	}
	defer v.end()
	q := newRequest()
	q.number(visitConnect)
	q.number(int64(port))
	v.ask(q)
	answer, err := v.next()
	failed, _ := errors.AsType[*failure](err)
	switch {
	case failed != nil && failed.own:
		if _, err := p.vouch(); err != nil { // the host may have killed the server
			return nil, err
		}
		return nil, sandbox.NotFound("nothing in the sandbox accepts connections on port %d: %v", port, failed.errno)
	case failed != nil:
		return nil, sandbox.Unavailable("the worker's host could not make the connection: %v", failed)
	case err != nil:
		return nil, err
	case answer.file == nil:
		return nil, sandbox.Unavailable("%v", errNoDescriptor)
	}
	defer answer.file.Close()
	conn, err := net.FileConn(answer.file)
	if tcp, ok := conn.(*net.TCPConn); ok {
		return tcp, nil
	}
	return nil, sandbox.Unavailable("the connection into the sandbox cannot be used: %v", err)
}

type dialled struct {
	*net.TCPConn
	release func()
}

func (d dialled) Close() error {
	d.release()
	return d.TCPConn.Close()
}
