// Package egress lets a sandbox reach the destinations that its request names, and nothing else.
//
// A sandbox's network has no route out. For each destination the worker listens on the sandbox's own
// loopback, and makes the real connection itself. An address is given to that loopback as it is. A name
// gets a loopback address from a resolver that the worker also serves there. So programs need no proxy
// settings, TLS works from end to end, and not even a DNS query leaves the sandbox.
package egress

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/rpc/port"
	"github.com/swarmbox/swarmbox/internal/rpc/tunnel"
	"github.com/swarmbox/swarmbox/internal/sandbox"
)

const (
	// These bound what one sandbox can make its worker hold and do. Further connections wait.
	maxConnections = 128
	eventsPerS     = 500 // connections and queries
	dialTimeout    = 10 * time.Second
	acceptPause    = 100 * time.Millisecond
)

var (
	// resolver is where every C library and Go ask, if there is no resolv.conf.
	resolver        = netip.MustParseAddrPort("127.0.0.1:53")
	firstOfTheNames = netip.MustParseAddr("127.53.0.1")
)

// MostDescriptors is how many a sandbox with so many destinations can make its worker hold. Each connection has two ends.
// Each destination has a listener, and one connection that waits for its turn. There may be a resolver too.
func MostDescriptors(destinations int) int64 {
	if destinations == 0 {
		return 0
	}
	return int64(2*maxConnections + 2*destinations + 1)
}

// A Socket is one that the runtime is to bind inside the sandbox, before its program starts.
type Socket struct {
	Address netip.AddrPort
	// TCP is false for the resolver's.
	TCP bool
	// NewAddress says that the loopback has to be given the address first.
	NewAddress  bool
	destination sandbox.Destination
}

// A Plan says how one sandbox's destinations look from inside.
type Plan struct {
	Sockets []Socket
	names   map[string]netip.Addr
}

// NewPlan returns an empty plan for no destinations.
func NewPlan(destinations []string) (plan Plan, err error) {
	next := firstOfTheNames
	for _, text := range destinations {
		d, err := sandbox.ParseDestination(text)
		if err != nil {
			return Plan{}, err
		}
		inside := d.Address
		switch {
		case d.Name == "localhost":
			inside = resolver.Addr()
		case d.Name != "" && plan.names[d.Name].IsValid():
			inside = plan.names[d.Name]
		case d.Name != "":
			inside, next = next, next.Next()
		}
		plan.add(d, netip.AddrPortFrom(inside, d.Port))
	}
	return plan, nil
}

func (p *Plan) add(d sandbox.Destination, inside netip.AddrPort) {
	if d.Name != "" && p.names == nil {
		p.names, p.Sockets = map[string]netip.Addr{}, append(p.Sockets, Socket{Address: resolver})
	}
	if d.Name != "" {
		p.names[d.Name] = inside.Addr()
	}
	if slices.ContainsFunc(p.Sockets, func(s Socket) bool { return s.TCP && s.Address == inside }) {
		return
	}
	known := inside.Addr().IsLoopback() || slices.ContainsFunc(p.Sockets, func(s Socket) bool { return s.Address.Addr() == inside.Addr() })
	p.Sockets = append(p.Sockets, Socket{Address: inside, TCP: true, NewAddress: !known, destination: d})
}

// A Sandbox is what Serve needs to know of one.
type Sandbox struct {
	// Live ends when the sandbox can make no more connections.
	Live context.Context
	// End wraps a connection that the sandbox has made.
	End func(*net.TCPConn) tunnel.End
	// HeldUp is told, again and again, how long a socket has been waiting for something that the host is short of.
	HeldUp func(time.Duration)
}

type server struct {
	Plan
	ctx         context.Context
	box         Sandbox
	pace        *rate.Limiter
	connections chan struct{}
	working     sync.WaitGroup
}

// Serve serves the plan's sockets, given in its order, until the sandbox has ended and all that it sent has been passed on.
// If ctx ends first, it resets the connections.
func (p Plan) Serve(ctx context.Context, box Sandbox, sockets []*os.File) {
	s := &server{Plan: p, ctx: ctx, box: box, pace: rate.NewLimiter(eventsPerS, eventsPerS), connections: make(chan struct{}, maxConnections)}
	for i, file := range sockets {
		if p.Sockets[i].TCP {
			s.working.Go(func() { s.accept(file, p.Sockets[i].destination) })
		} else {
			s.working.Go(func() { s.resolve(file) })
		}
	}
	s.working.Wait()
}

func (s *server) accept(file *os.File, d sandbox.Destination) {
	listener, err := despiteShortage(s.ctx, s.box, func() (net.Listener, error) { return net.FileListener(file) })
	file.Close()
	if err != nil {
		return
	}
	defer listener.Close()
	tcp := listener.(*net.TCPListener)
	defer context.AfterFunc(s.ctx, func() { tcp.Close() })()
	defer context.AfterFunc(s.box.Live, func() { _ = tcp.SetDeadline(time.Now()) })()
	// A program may connect, send and exit before its connection has been accepted.
	for ended := false; s.ctx.Err() == nil && (!ended || hasWaiting(tcp)); {
		conn, err := s.acceptDespiteShortage(tcp)
		switch {
		case err == nil:
			s.admit(s.box.End(conn), d)
		case errors.Is(err, os.ErrDeadlineExceeded):
			ended = true
			_ = tcp.SetDeadline(time.Time{})
		default:
			ctxtime.Sleep(s.ctx, acceptPause)
		}
	}
}

// An accept fails for want of a descriptor even if no connection has come, and that holds up nothing.
func (s *server) acceptDespiteShortage(listener *net.TCPListener) (*net.TCPConn, error) {
	conn, err := listener.AcceptTCP()
	if err != nil && isShortage(err) && hasWaiting(listener) {
		return despiteShortage(s.ctx, s.box, listener.AcceptTCP)
	}
	return conn, err
}

// hasWaiting reports whether a connection is waiting to be accepted.
func hasWaiting(listener *net.TCPListener) (has bool) {
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			// For a listener, this field is the length of its queue.
			info, err := unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)
			has = err == nil && info.Unacked > 0
		})
	}
	return has
}

// admit waits until there is room for a connection, and serves it in the background.
func (s *server) admit(inside tunnel.End, d sandbox.Destination) {
	_ = s.pace.Wait(s.ctx) // if that has ended, so will the dial
	s.connections <- struct{}{}
	s.working.Go(func() {
		defer func() { <-s.connections }()
		s.connect(inside, d)
	})
}

func (s *server) connect(inside tunnel.End, d sandbox.Destination) {
	conn, err := despiteShortage(s.ctx, s.box, func() (net.Conn, error) { return dial(s.ctx, d) })
	if err != nil {
		inside.Close() // a reset, so that it does not read as an empty answer
		return
	}
	tcp := conn.(*net.TCPConn)
	outside := tunnel.NewSocket(tcp, tcp)
	defer context.AfterFunc(s.ctx, func() {
		inside.Close()
		outside.Close()
	})()
	tunnel.Join(inside, outside)
}

var errForbidden = errors.New("no sandbox may reach that address")

func dial(ctx context.Context, d sandbox.Destination) (net.Conn, error) {
	// Control sees each address that the name resolves to, just before it is tried.
	dialer := net.Dialer{Timeout: dialTimeout, Control: func(network, address string, socket syscall.RawConn) error {
		resolved, err := netip.ParseAddrPort(address)
		if err != nil || !d.MayReach(resolved.Addr()) {
			return fmt.Errorf("%s: %w", address, errForbidden)
		}
		return port.MarkAsSandboxes(network, socket)
	}}
	return dialer.DialContext(ctx, "tcp", d.String())
}
