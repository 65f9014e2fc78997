// Package renewal makes the calls that get and keep a lease. Their number must not grow when a ledger is slow, or one
// that falls behind once would stay behind:
//
//   - While answers keep coming, however late, a worker makes one call for each publish, and at most one more a second.
//   - When they stop, it tries the other replicas and asks for extensions. But it leaves at most one copy of a publish and two
//     such requests unanswered at a replica, and repeats no publish that has failed while it is getting extensions.
//
// It waits only through package env, so the simulation runs it too. See journal/calls-for-a-lease.md.
package renewal

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/ledger/ledgerclient"
	"github.com/swarmbox/swarmbox/internal/timing"
	"github.com/swarmbox/swarmbox/internal/worker/lease"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A lease in danger asks the replicas in quick succession, since any may be the cause.
	urgentPatience = 20 * time.Millisecond
	// lookEvery is how often a copy of a publish that is held back sees whether it may go.
	lookEvery = 100 * time.Millisecond
	// callsApart lets a call go with each heartbeat, but not with each piece of news.
	callsApart = timing.PublishEvery * 3 / 4
)

// Join asks every replica, so that none has yet to be dialled when the lease depends on it. The longer the worker has
// been trying, the less often it asks again.
func Join(ctx context.Context, e env.Env, ledger *ledgerclient.Cell, req *nodev1.JoinRequest, began time.Time) (*nodev1.JoinResponse, error) {
	return ledgerclient.InsistOn(ctx, ledger, 0, func(ctx context.Context, replica int) (*nodev1.JoinResponse, error) {
		joined, err := ledger.Replica(replica).Join(ctx, req)
		if apiv1.ErrorOf(err).GetRetryable() {
			e.Sleep(ctx, min(e.Now().Sub(began)/8, timing.PublishEvery))
		}
		return joined, err
	})
}

// A Caller makes the calls of one incarnation.
type Caller struct {
	ctx      context.Context // ends with the incarnation
	env      env.Env
	ledger   *ledgerclient.Cell
	replicas []unanswered

	mu           sync.Mutex
	latest       uint64 // the number of the latest publish
	heardClockMs int64
	extendedAt   time.Time // when an extension last brought the clock
	listenedAt   time.Time
}

// unanswered has the calls that one replica has yet to answer. It is guarded by the caller's mu.
type unanswered struct {
	publishes, extensions, clocks int
	askedToExtendAt               time.Time
}

// New returns the caller for an incarnation that ends with ctx.
func New(ctx context.Context, e env.Env, ledger *ledgerclient.Cell) *Caller {
	return &Caller{ctx: ctx, env: e, ledger: ledger, replicas: make([]unanswered, len(ledger.Addresses()))}
}

// Patience is how long a lease's next publish waits for one replica before it goes to another as well.
func Patience(l *lease.Lease, now time.Time) time.Duration {
	switch {
	case l.InDanger(now):
		return urgentPatience
	case l.Unanswered() || l.RoundTrip() > ledgerclient.Patience/2:
		return timing.Lease // the ledger is slow, and a copy would only slow it more
	}
	return ledgerclient.Patience
}

// Stamp completes a new publish. Earlier ones leave the repeating to it.
func (c *Caller) Stamp(req *nodev1.PublishRequest) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.latest, req.HeardClockMs = req.Number, c.heardClockMs
}

// Publish waits for an answer for as long as one could renew the lease. If none comes it returns neither that nor an error.
func (c *Caller) Publish(req *nodev1.PublishRequest, patience time.Duration) (*nodev1.PublishResponse, error) {
	ctx, cancel := c.env.WithTimeout(c.ctx, timing.Lease)
	defer cancel()
	copies, tried := 0, map[*unanswered]bool{} // guarded by mu
	begin := func(to *unanswered) (wait time.Duration) {
		c.mu.Lock()
		defer c.mu.Unlock()
		switch {
		case req.Number < c.latest || tried[to] && c.isExtended():
			return timing.Lease
		case copies > 0 && to.publishes > 0:
			return lookEvery
		}
		copies, to.publishes, tried[to] = copies+1, to.publishes+1, true
		return 0
	}
	end := func(to *unanswered) {
		c.mu.Lock()
		defer c.mu.Unlock()
		copies, to.publishes = copies-1, to.publishes-1
	}
	resp, err := ledgerclient.InsistOn(ctx, c.ledger, patience, func(ctx context.Context, replica int) (*nodev1.PublishResponse, error) {
		to := &c.replicas[replica]
		for wait := begin(to); wait > 0; wait = begin(to) {
			if !c.env.Sleep(ctx, wait) {
				return nil, ctx.Err()
			}
		}
		defer end(to)
		return c.ledger.Replica(replica).Publish(ctx, req)
	})
	if ctx.Err() != nil {
		return nil, nil
	}
	return resp, err
}

// Guard comes before each publish. If the lease is in danger it asks for an extension, and calls granted with the time of
// its request, for each replica that grants it. It asks them all, since one that has not heard from the worker makes it a suspect.
func (c *Caller) Guard(l *lease.Lease, now time.Time, granted func(askedAt time.Time)) {
	askedAt := c.env.Now()
	c.mu.Lock()
	req := l.ExtensionRequest(c.heardClockMs)
	listens := l.Unanswered() && !c.isExtended() && askedAt.Sub(c.listenedAt) >= callsApart
	if listens {
		c.listenedAt = askedAt
	}
	c.mu.Unlock()
	if listens {
		c.env.Go(c.listen)
	}
	if !l.InDanger(now) {
		return
	}
	for i := range c.replicas {
		if to := &c.replicas[i]; c.beginExtension(to, askedAt) {
			c.env.Go(func() {
				ctx, cancel := c.env.WithTimeout(c.ctx, timing.Extension)
				defer cancel()
				now, err := c.ledger.Replica(i).Extend(ctx, req)
				c.mu.Lock()
				to.extensions--
				c.mu.Unlock()
				if err == nil {
					c.hear(now, askedAt)
					granted(askedAt)
				}
			})
		}
	}
}

// beginExtension allows a second request about a heartbeat after the first. On the slowest links, one at a time would
// be granted further apart than an extension lasts.
func (c *Caller) beginExtension(to *unanswered, now time.Time) bool {
	const most = int(timing.SlowRoundTrip / timing.PublishEvery)
	c.mu.Lock()
	defer c.mu.Unlock()
	if to.extensions >= most || to.extensions > 0 && now.Sub(to.askedToExtendAt) < callsApart {
		return false
	}
	to.extensions, to.askedToExtendAt = to.extensions+1, now
	return true
}

// isExtended reports whether the last round of requests got an extension. It is called with mu held.
func (c *Caller) isExtended() bool { return c.env.Now().Sub(c.extendedAt) < timing.LogPause }

// listen gets proof from one replica that the worker can hear its ledger. On a slow network that comes seconds before
// an acknowledgement or an extension, which wait for other replicas. No extension is granted without it, so it
// cannot wait until the lease is in danger.
func (c *Caller) listen() {
	ctx, cancel := c.env.WithTimeout(c.ctx, timing.EchoAge)
	defer cancel()
	order := make([]int, len(c.replicas))
	for n := range order {
		order[n] = (c.ledger.Preferred() + n) % len(order)
	}
	c.mu.Lock()
	slices.SortStableFunc(order, func(a, b int) int { return c.replicas[a].clocks - c.replicas[b].clocks })
	c.mu.Unlock()
	count := func(replica, delta int) {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.replicas[replica].clocks += delta
	}
	for _, i := range order {
		count(i, 1)
		now, err := c.ledger.Replica(i).Clock(ctx, &apiv1.Empty{})
		count(i, -1)
		if err == nil {
			c.hear(now, time.Time{})
		}
		if err == nil || ctx.Err() != nil {
			return
		}
	}
}

func (c *Caller) hear(now *nodev1.Moment, extendedAt time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now.ClockMs > c.heardClockMs {
		c.heardClockMs, c.extendedAt = now.ClockMs, extendedAt
	}
}
