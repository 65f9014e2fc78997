package wire

import (
	"context"
	"errors"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/async/ctxtime"
	"github.com/swarmbox/swarmbox/internal/rpc/redial"
	"github.com/swarmbox/swarmbox/internal/timing"
)

const (
	// dialPatience is how long a dial goes on before calls stop waiting for it.
	dialPatience = 2 * time.Second
	// giveUpAfter ends the dialling of an address that nobody has called for so long.
	giveUpAfter = 30 * time.Second
)

// redials paces dials that fail quickly, as when nothing listens.
var redials = backoff.Backoff{First: 50 * time.Millisecond, Urgent: 500 * time.Millisecond, Longest: time.Second}

var errClosed = status.Error(codes.Canceled, "the connection has been closed")

// A Conn is a grpc.ClientConnInterface for one address. It connects on first use, and again when it
// has to. Calls wait for that, but once it has failed or is slow, they fail at once until it succeeds.
type Conn struct {
	config    Config
	address   string
	wanted    Identity
	deadAfter time.Duration
	ctx       context.Context // ends at Close
	cancel    context.CancelFunc

	mu       sync.Mutex // lock order: this, then a link's
	link     *link
	lastID   uint32
	dialling *dialling // nil unless it is
	cutAt    time.Time // when a link last timed out
}

// A dialling is the attempts at one link.
type dialling struct {
	since    time.Time // when the peer went out of reach
	wantedAt time.Time
	failure  error
	failed   chan struct{} // closed at the first failure
	over     chan struct{}
}

// Dial returns a connection to the wanted node at an address. It is dropped, and dialled afresh, once
// its packets go unacknowledged for deadAfter.
func Dial(config Config, address string, wanted Identity, deadAfter time.Duration) *Conn {
	c := &Conn{config: config, address: address, wanted: wanted, deadAfter: deadAfter}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	return c
}

// Connect dials ahead of the first call.
func (c *Conn) Connect() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link == nil {
		c.want()
	}
}

// Busy says whether a call is open.
func (c *Conn) Busy() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link == nil {
		return false
	}
	c.link.mu.Lock()
	defer c.link.mu.Unlock()
	return len(c.link.calls) > 0
}

// Close ends every call.
func (c *Conn) Close() error {
	c.cancel()
	c.mu.Lock()
	l := c.link
	c.mu.Unlock()
	if l != nil {
		l.close(errClosed)
	}
	return nil
}

// enter gives a call a link and a number. If it is patient, it waits for one as long as it may.
func (c *Conn) enter(call *call, patient bool) error {
	for c.ctx.Err() == nil {
		c.mu.Lock()
		if c.link != nil && c.add(call) {
			c.mu.Unlock()
			return nil
		}
		d := c.want()
		failure, failed := d.failure, d.failed
		c.mu.Unlock()
		if patient {
			failed = nil
		} else if failure != nil {
			return failure
		}
		select {
		case <-d.over:
		case <-failed:
		case <-call.ctx.Done():
			return status.FromContextError(call.ctx.Err()).Err()
		}
	}
	return errClosed
}

// add fails if the link has broken. It is called with mu held.
func (c *Conn) add(call *call) bool {
	l := c.link
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.broken != nil {
		return false
	}
	c.lastID++
	for l.calls[c.lastID] != nil { // a stream can outlast four billion calls
		c.lastID++
	}
	if l.peer != "" {
		call.hold = l.openHold(0)
	}
	call.link, call.id, l.calls[c.lastID] = l, c.lastID, call
	return true
}

// want is called with mu held, when there is no link that works.
func (c *Conn) want() *dialling {
	c.dropLink()
	if c.dialling == nil {
		since := time.Now()
		if since.Sub(c.cutAt) < timing.PublishEvery {
			since = c.cutAt.Add(-c.deadAfter)
		}
		c.dialling = &dialling{since: since, failed: make(chan struct{}), over: make(chan struct{})}
		go c.run(c.dialling)
	}
	c.dialling.wantedAt = time.Now()
	return c.dialling
}

// dropLink is called with mu held.
func (c *Conn) dropLink() {
	if c.link != nil && c.link.timedOut.Load() {
		c.cutAt = time.Now()
	}
	c.link = nil
}

// run dials until it has a link or nobody wants one, and then reads that link.
func (c *Conn) run(d *dialling) {
	slow := time.AfterFunc(dialPatience, func() { c.fail(d, errors.New("no answer")) })
	var l *link
	for pauses := redials; ; {
		next := time.Now().Add(pauses.Next())
		var err error
		l, err = c.dial(d.since)
		if err == nil || !c.fail(d, err) || !ctxtime.Sleep(c.ctx, time.Until(next)) {
			break
		}
	}
	slow.Stop()
	c.mu.Lock()
	c.link, c.dialling = l, nil
	c.mu.Unlock()
	close(d.over)
	if l != nil {
		c.read(l)
	}
}

// fail reports whether a link is still wanted.
func (c *Conn) fail(d *dialling, err error) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if d.failure == nil {
		close(d.failed)
	}
	d.failure = status.Errorf(codes.Unavailable, "connecting to %s: %v", c.address, err)
	return time.Since(d.wantedAt) < giveUpAfter
}

func (c *Conn) dial(since time.Time) (*link, error) {
	ctx, cancel := context.WithTimeout(c.ctx, giveUpAfter)
	defer cancel()
	conn, err := redial.Dial(ctx, c.address, since)
	if err != nil {
		return nil, err
	}
	defer context.AfterFunc(c.ctx, func() { _ = conn.Close() })()
	return newLink(&c.config, conn, true, c.wanted, c.deadAfter)
}

func (c *Conn) read(l *link) {
	if c.ctx.Err() != nil { // Close came too soon to see it
		l.close(errClosed)
	}
	l.read(func(f frame, call *call) error {
		switch {
		case f.kind == kindMoving:
			l.moving()
		case f.kind == kindClock && len(f.body) == 8:
			l.clock.hear(f.body)
		case f.kind != kindEnd:
			return errProtocol
		case call != nil:
			call.end(decodeError(f.body))
		}
		return nil
	})
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.link == l {
		c.dropLink()
	}
}
