// Package port bounds what connections can make a node hold, above all before it knows who is calling.
//
// A stranger is a connection that has not authenticated yet. It becomes known when its server admits it. Strangers are
// limited in number, time and bytes, and have their own budget, so they never displace a known connection.
package port

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/memory/budget"
)

const (
	// StrangerTimeout is how long a connection has to be admitted.
	StrangerTimeout = 10 * time.Second
	// maxStrangerBytes has room for a TLS handshake and the largest headers, and for reading ahead.
	maxStrangerBytes = 48 << 10
	// acceptPause is the wait for a place among the strangers, and for a process that is out of file descriptors.
	acceptPause = 20 * time.Millisecond
	// The port counts as making progress, and closes no stranger, while 1/movingPart of the limit on strangers is admitted
	// each second.
	movingPart = 16
)

// Limits are numbers of connections. At either limit, the port closes a connection that has been idle for too long.
type Limits struct {
	Strangers, Known int64
	// PerPeer is how many known connections one peer may have, if it is admitted by name.
	PerPeer int64
	// Grace is how long a stranger is safe from being closed for another. It must be long enough for many honest
	// handshakes at once. But an attacker can hold each connection for as long.
	Grace time.Duration
	// FloodAfter is how long an address that has never been admitted may keep strangers open, before it counts as flooding. The default is Grace.
	// If it is set, it is also how long one such stranger may stay silent.
	FloodAfter time.Duration
}

type listener struct {
	net.Listener
	strangers, known *budget.Budget
	limits           Limits
	admissions       *rate.Limiter // each admission takes a token, so it runs low while the port makes progress
	sources          sources
	open             context.Context
	close            func()
}

// Guard returns a listener whose connections are of type *Conn. While there is no room for another
// stranger it accepts nothing, and newcomers wait in the kernel's queue.
func Guard(plain net.Listener, limits Limits) net.Listener {
	l := &listener{Listener: plain, strangers: budget.New(limits.Strangers), known: budget.NewPerPeer(limits.Known, limits.PerPeer), limits: limits}
	l.sources.byAddress, l.sources.crowded, l.sources.admitted = map[string]*source{}, map[string]bool{}, map[string]bool{}
	moving := limits.Strangers / movingPart
	l.admissions = rate.NewLimiter(rate.Limit(moving), int(moving))
	l.open, l.close = context.WithCancel(context.Background())
	return l
}

func (l *listener) Close() error {
	l.close()
	return l.Listener.Close()
}

func (l *listener) Accept() (net.Conn, error) {
	for {
		plain, err := l.Listener.Accept()
		if err == nil {
			if c := l.place(plain); c != nil {
				return c, nil
			}
		} else if errors.Is(err, net.ErrClosed) || !ctxtime.Sleep(l.open, acceptPause) {
			return nil, err
		}
	}
}

// newStranger returns nil if there is no room.
func (l *listener) newStranger(plain net.Conn) *Conn {
	c := &Conn{Conn: plain, listener: l, came: time.Now(), source: sourceOf(plain), decided: make(chan struct{})}
	c.mu.Lock() // or an eviction could close it before its fields are set
	defer c.mu.Unlock()
	c.hold = l.strangers.Open(1, budget.All, c.Abort)
	if c.hold == nil {
		return nil
	}
	l.sources.add(c)
	c.hold.AwaitPeerFor(l.limits.Grace)
	c.timeUp = time.AfterFunc(StrangerTimeout, c.Abort)
	return c
}

func (l *listener) full() bool { return l.strangers.Used() >= l.limits.Strangers }

func (l *listener) moving() bool { return l.admissions.Tokens() < float64(l.admissions.Burst())/2 }

// A Conn is a guarded connection, below any TLS.
type Conn struct {
	net.Conn
	listener   *listener
	came       time.Time
	source     string
	known      atomic.Bool
	heard      atomic.Int64              // bytes, while it is a stranger
	answeredAt atomic.Pointer[time.Time] // when it was last written to, as a stranger
	decided    chan struct{}             // closed once it is known, or closed

	mu     sync.Mutex
	hold   *budget.Hold
	timeUp *time.Timer
	closed bool
}

// Of finds the Conn below conn, through any wrappers that have a NetConn method, as TLS does.
func Of(conn net.Conn) *Conn {
	for {
		if c, ok := conn.(*Conn); ok {
			return c
		}
		conn = conn.(interface{ NetConn() net.Conn }).NetConn()
	}
}

// Read blocks once a stranger has sent maxStrangerBytes, until it is admitted or closed. Closing it here would lose the
// server's error message.
func (c *Conn) Read(p []byte) (int, error) {
	if c.known.Load() {
		return c.Conn.Read(p)
	}
	if left := maxStrangerBytes - c.heard.Load(); left > 0 {
		defer c.listener.sources.beginSilence(c)()
		n, err := c.Conn.Read(p[:min(int64(len(p)), left)])
		c.heard.Add(int64(n))
		return n, err
	}
	<-c.decided
	return c.Conn.Read(p)
}

func (c *Conn) Write(p []byte) (int, error) {
	if !c.known.Load() {
		c.answeredAt.Store(new(time.Now()))
	}
	return c.Conn.Write(p)
}

// Admit says that the caller is known. It fails if there are too many, and all of them busy.
func (c *Conn) Admit() error { return c.AdmitPeer("") }

// AdmitPeer is Admit for a caller that has a name, and so a limit of its own.
func (c *Conn) AdmitPeer(name string) error {
	if c.known.Load() {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closed || c.known.Load() {
		return nil
	}
	hold := c.listener.known.OpenFor(name, 1, budget.All, c.Abort)
	if hold == nil {
		return budget.ErrShort
	}
	hold.AwaitPeer()
	c.listener.admissions.Allow()
	c.listener.sources.remove(c, true)
	c.timeUp.Stop()
	c.hold.Close()
	c.hold = hold
	c.known.Store(true)
	close(c.decided)
	return nil
}

// SetBusy says whether a known caller has a call under way. An idle one may be closed to make room.
func (c *Conn) SetBusy(busy bool) {
	switch {
	case !c.known.Load(): // after which hold does not change
	case busy:
		c.hold.Busy()
	default:
		c.hold.AwaitPeer()
	}
}

// Abort closes the connection under whoever is using it.
func (c *Conn) Abort() { _ = c.Close() }

// Close gives back the connection's place.
func (c *Conn) Close() error {
	err := c.Conn.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.closed && c.hold != nil {
		c.closed = true
		if !c.known.Load() {
			c.listener.sources.remove(c, false)
		}
		c.timeUp.Stop()
		c.hold.Close()
		if !c.known.Load() {
			close(c.decided)
		}
	}
	return err
}
