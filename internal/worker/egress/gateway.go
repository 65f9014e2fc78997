package egress

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"sync/atomic"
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
	// eventsPerS bounds one sandbox's connections, and again its queries. Further ones wait.
	eventsPerS  = 500
	dialTimeout = 10 * time.Second
	acceptPause = 100 * time.Millisecond
)

// Sockets are made in a sandbox's network namespace.
type Sockets struct {
	// Firewall speaks NETLINK_NETFILTER, and Diagnostics NETLINK_SOCK_DIAG. The others are transparent, and bound to gatewayAddress.
	Firewall, Listener, Resolver, Diagnostics *os.File
}

// Close is safe if some are nil.
func (s Sockets) Close() {
	s.Firewall.Close()
	s.Listener.Close()
	s.Resolver.Close()
	s.Diagnostics.Close()
}

// A Sandbox is what a gateway needs to know of one.
type Sandbox struct {
	// Live ends when the sandbox can make no more connections.
	Live context.Context
	// End wraps a connection that the sandbox has made.
	End func(*net.TCPConn) End
	// HeldUp is told, again and again, how long a socket has been waiting for something that the host is short of.
	HeldUp func(time.Duration)
	// Peers are the services of its group that it may reach, with itself. No policy changes that.
	Peers []Peer
}

// A Peer is reached through a device of the sandbox's own, and not through the gateway.
type Peer struct {
	Address netip.Addr
	Names   []string
}

// A Gateway is one sandbox's way out.
type Gateway struct {
	box         Sandbox
	firewall    *firewall
	diagnostics *os.File
	listener    *net.TCPListener
	resolver    *net.UDPConn
	descriptors *account
	relay       *relay

	mu          sync.Mutex
	policy      sandbox.NetworkPolicy
	aliases     aliases
	connections map[*connection]struct{}
	refused     []string // by the worker; the firewall has its own
}

// A connection is one of the sandbox's that has been accepted. The gateway's mu guards its first fields.
type connection struct {
	to       sandbox.Destination
	tried    []target
	stopDial func()
	sockets  []*net.TCPConn
	dialled  chan struct{} // closed once no more sockets will be made for it

	accepted   *net.TCPConn
	outside    atomic.Pointer[tunnel.Socket]
	delivered  atomic.Bool // its program has ended its data, and there is no more to wait for
	leavePlace func()      // safe to call twice
}

// A target is an address that a destination has resolved to.
type target struct {
	netip.Addr
	isNode bool
}

func allows(policy sandbox.NetworkPolicy, to sandbox.Destination, at target) bool {
	if at.isNode {
		policy = policy.WithoutPublic()
	}
	return policy.Allows(to, at.Addr)
}

// Open takes over the sockets, and sets the first policy. Unless it fails, the caller must call Serve.
func (h *Host) Open(box Sandbox, sockets Sockets, policy sandbox.NetworkPolicy) (_ *Gateway, err error) {
	defer func() { sockets.Close() }()
	g := &Gateway{box: box, firewall: &firewall{socket: sockets.Firewall, peers: box.Peers}, descriptors: &account{Host: h}, connections: map[*connection]struct{}{}}
	g.relay = newRelay(g.descriptors)
	if err := g.Set(policy); err != nil {
		return nil, err
	}
	listener, err := net.FileListener(sockets.Listener)
	if err != nil {
		return nil, err
	}
	resolver, err := net.FilePacketConn(sockets.Resolver)
	if err != nil {
		return nil, errors.Join(err, listener.Close())
	}
	g.listener, g.resolver, sockets.Firewall = listener.(*net.TCPListener), resolver.(*net.UDPConn), nil
	g.diagnostics, sockets.Diagnostics = sockets.Diagnostics, nil
	return g, nil
}

// Set replaces the policy, one call at a time. When it returns, each connection that the new one does not allow has been reset.
func (g *Gateway) Set(policy sandbox.NetworkPolicy) error {
	if err := g.firewall.set(policy); err != nil {
		return err
	}
	var cut []*connection
	g.mu.Lock()
	g.policy = policy
	for c := range g.connections {
		if !policy.Matches(c.to) || slices.ContainsFunc(c.tried, func(at target) bool { return !allows(policy, c.to, at) }) {
			cut = append(cut, c)
		}
	}
	g.mu.Unlock()
	for _, c := range cut {
		c.stopDial()
		<-c.dialled
		for _, socket := range c.sockets {
			_ = socket.SetLinger(0) // even if its data has ended, what is unsent stays so
			socket.Close()
		}
	}
	return nil
}

// Refused names the first destinations that the sandbox was refused. A name that it could not look up has no port.
func (g *Gateway) Refused() []string {
	inKernel := g.firewall.refused()
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, inside := range inKernel {
		g.noteRefusalLocked(g.destinationLocked(inside).String())
	}
	return slices.Sorted(slices.Values(g.refused))
}

func (g *Gateway) noteRefusal(what string) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.noteRefusalLocked(what)
}

func (g *Gateway) noteRefusalLocked(what string) {
	if len(g.refused) < sandbox.MaxRefused && !slices.Contains(g.refused, what) {
		g.refused = append(g.refused, what)
	}
}

// destinationLocked says what a program means by an address.
func (g *Gateway) destinationLocked(inside netip.AddrPort) sandbox.Destination {
	to := sandbox.Destination{Name: g.aliases.nameOf(inside.Addr()), Port: inside.Port()}
	if local := (sandbox.Destination{Name: "localhost", Port: to.Port}); inside.Addr() == localhost && g.policy.Allows(local, localhost) {
		return local
	}
	if to.Name == "" {
		to.Address = inside.Addr()
	}
	return to
}

// Serve returns when the sandbox has ended and all that it sent has been passed on. If ctx ends first, it resets the connections.
func (g *Gateway) Serve(ctx context.Context) {
	var working sync.WaitGroup
	defer g.firewall.socket.Close()
	defer g.diagnostics.Close()
	defer working.Wait()
	working.Go(g.resolve)

	defer g.listener.Close()
	defer context.AfterFunc(ctx, func() { g.listener.Close() })()
	defer context.AfterFunc(g.box.Live, func() { _ = g.listener.SetDeadline(time.Now()) })()
	pace := rate.NewLimiter(eventsPerS, eventsPerS)
	open, carried := make(chan struct{}, maxConnections), make(chan struct{}, maxCarried)
	var released time.Time
	heldUp := func(length time.Duration) {
		if time.Since(released) >= acceptPause {
			g.releaseClosed() // which may have the descriptors
			released = time.Now()
		}
		g.box.HeldUp(length)
	}
	// A program may connect, send and exit before its connection has been accepted.
	for ended := false; ctx.Err() == nil && (!ended || hasWaiting(g.listener)); {
		conn, err := g.accept(ctx)
		switch {
		case err == nil:
			inside := g.box.End(conn)
			_ = pace.Wait(ctx) // if that has ended, so will the dial
			g.take(open)
			g.take(carried)
			if !g.descriptors.take(ctx, heldUp) {
				inside.Close()
				return
			}
			working.Go(func() {
				g.connect(ctx, conn, inside, sync.OnceFunc(func() { <-open }))
				g.descriptors.give()
				<-carried
			})
		case errors.Is(err, os.ErrDeadlineExceeded):
			ended = true
			_ = g.listener.SetDeadline(time.Time{})
		default:
			ctxtime.Sleep(ctx, acceptPause)
		}
	}
}

// An accept fails for want of a descriptor even if no connection has come, and that holds up nothing.
func (g *Gateway) accept(ctx context.Context) (*net.TCPConn, error) {
	conn, err := g.listener.AcceptTCP()
	if err != nil && isShortage(err) && hasWaiting(g.listener) {
		return despiteShortage(ctx, g.box, g.listener.AcceptTCP)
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

func (g *Gateway) connect(ctx context.Context, accepted *net.TCPConn, inside End, leavePlace func()) {
	defer leavePlace()
	dialling, stopDial := context.WithCancel(ctx)
	defer stopDial()
	c := &connection{stopDial: stopDial, sockets: []*net.TCPConn{accepted}, dialled: make(chan struct{}), accepted: accepted, leavePlace: leavePlace}
	g.mu.Lock()
	c.to, g.connections[c] = g.destinationLocked(accepted.LocalAddr().(*net.TCPAddr).AddrPort()), struct{}{}
	matches := g.policy.Matches(c.to) // or else its name must not even be looked up
	g.mu.Unlock()
	defer g.forget(c)

	conn, err := net.Conn(nil), errForbidden
	if matches {
		conn, err = despiteShortage(dialling, g.box, func() (net.Conn, error) { return g.dial(dialling, c) })
	}
	if errors.Is(err, errForbidden) {
		g.noteRefusal(c.to.String())
	}
	if err != nil {
		close(c.dialled)
		inside.Close() // a reset, so that it does not read as an empty answer
		return
	}
	tcp := conn.(*net.TCPConn)
	outside := tunnel.NewSocket(tcp, tcp)
	c.sockets = append(c.sockets, tcp)
	c.outside.Store(outside)
	close(c.dialled)
	defer context.AfterFunc(ctx, func() {
		inside.Close()
		outside.Close()
	})()
	tunnel.JoinWith[End](inside, outside, func(to, from End) (readErr, writeErr error) {
		readErr, writeErr = g.relay.pass(to, from)
		if socket, _ := to.(*tunnel.Socket); socket == outside && readErr == nil && writeErr == nil {
			awaitDelivery(ctx, outside)
			c.delivered.Store(true)
		}
		return readErr, writeErr
	})
}

func (g *Gateway) forget(c *connection) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if delete(g.connections, c); len(g.connections) == 0 {
		g.relay.closePipes()
	}
}

var errForbidden = errors.New("the sandbox may not reach that address")

func (g *Gateway) dial(ctx context.Context, c *connection) (net.Conn, error) {
	// Control sees each address that the name resolves to, just before it is tried.
	dialer := net.Dialer{Timeout: dialTimeout, Control: func(network, address string, socket syscall.RawConn) error {
		resolved, err := netip.ParseAddrPort(address)
		if err != nil {
			return err
		}
		at := target{Addr: resolved.Addr()}
		if at.isNode, err = port.IsNode(at.Addr); err != nil {
			return err
		}
		g.mu.Lock()
		defer g.mu.Unlock()
		if !allows(g.policy, c.to, at) {
			return errForbidden
		}
		if !slices.Contains(c.tried, at) {
			c.tried = append(c.tried, at)
		}
		return port.MarkAsSandboxes(network, socket)
	}}
	return dialer.DialContext(ctx, "tcp", c.to.String())
}
