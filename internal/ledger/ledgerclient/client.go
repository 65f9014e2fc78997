// Package ledgerclient reaches a cell's ledger through whichever replica answers.
package ledgerclient

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/backoff"
	"github.com/swarmbox/swarmbox/internal/async/batch"
	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/async/progress"
	"github.com/swarmbox/swarmbox/internal/async/retry"
	"github.com/swarmbox/swarmbox/internal/rpc"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/topology"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// Patience is how long a call usually waits for one replica before it also asks the next.
	Patience = 500 * time.Millisecond
	// These pace a call once every replica has failed it.
	retryAfter, longestRetryAfter = 100 * time.Millisecond, 500 * time.Millisecond
	// A call that is timed by progress.Watch is not hedged for this long after it has moved.
	movingFor = 2 * time.Second
)

// Cells has a client for each cell. Nothing is dialled until it is used.
type Cells []*Cell

// New returns clients for all cells.
func New(network rpc.Network, ledgers topology.Ledgers) Cells {
	cells := make(Cells, len(ledgers))
	for i, addresses := range ledgers {
		cells[i] = newCell(network, i, addresses)
		cells[i].locate = topology.Moved(network.MovedLedgers).Of
	}
	return cells
}

func newCell(network rpc.Network, number int, addresses []string) *Cell {
	c := &Cell{network: network, env: network.Env(), number: uint32(number), addresses: addresses, conns: make([]rpc.Conn, len(addresses))}
	c.locate, c.dialled = topology.Moved(nil).Of, make([]string, len(addresses))
	c.throttle.Reserve = retry.LoneReserve * float64(len(addresses))
	c.statuses = newStatusQueue(c)
	c.preferred.Store(int32(network.Env().Uint64() % uint64(len(addresses))))
	return c
}

// Close closes every connection.
func (cells Cells) Close() {
	for _, c := range cells {
		c.mu.Lock()
		for _, conn := range c.conns {
			if conn != nil {
				_ = conn.Close()
			}
		}
		c.mu.Unlock()
	}
}

// A Cell is a client of one cell's replicas.
type Cell struct {
	network   rpc.Network
	env       env.Env
	number    uint32
	addresses []string // as they are listed
	locate    func(listed string) (present string)
	preferred atomic.Int32 // the replica that answered last
	leader    atomic.Int32 // one more than the last that Follow was given
	statuses  *batch.Queue[*statusRead]

	mu       sync.Mutex
	conns    []rpc.Conn
	dialled  []string // the address of each
	throttle retry.Throttle
}

// Addresses returns where the replicas are now.
func (c *Cell) Addresses() []string {
	present := make([]string, len(c.addresses))
	for i := range present {
		present[i] = c.Address(i)
	}
	return present
}

// Address returns where one is.
func (c *Cell) Address(replica int) string { return c.locate(c.addresses[replica]) }

// Replica returns a client of one replica.
func (c *Cell) Replica(i int) nodev1.LedgerClient {
	c.mu.Lock()
	defer c.mu.Unlock()
	if address := c.Address(i); address != c.dialled[i] {
		if old := c.conns[i]; old != nil {
			c.env.Go(func() { _ = old.Close() })
		}
		c.conns[i], c.dialled[i] = c.network.DialNode(rpc.Target{Address: address, Cell: c.number}), address
	}
	return nodev1.NewLedgerClient(c.conns[i])
}

// Preferred returns the replica that answered last.
func (c *Cell) Preferred() int { return int(c.preferred.Load()) }

// ByPreference returns clients of all replicas, starting with the one that answered last.
func (c *Cell) ByPreference() []nodev1.LedgerClient {
	replicas := make([]nodev1.LedgerClient, len(c.addresses))
	first := int(c.preferred.Load())
	for i := range replicas {
		replicas[i] = c.Replica((first + i) % len(replicas))
	}
	return replicas
}

// Follow prefers a new leader, which answers a round trip sooner than the others. It does so once for
// each, since the leader may be out of this node's reach.
func (c *Cell) Follow(leader string) {
	if i := int32(slices.Index(c.Addresses(), leader)); i >= 0 && c.leader.Swap(i+1) != i+1 {
		c.preferred.Store(i)
	}
}

// A Method is a unary call, such as nodev1.LedgerClient.Status.
type Method[Req, Resp any] func(nodev1.LedgerClient, context.Context, Req, ...grpc.CallOption) (Resp, error)

// Call is Hedge with the usual patience.
func Call[Req, Resp any](ctx context.Context, c *Cell, method Method[Req, Resp], req Req) (Resp, error) {
	return Hedge(ctx, c, Patience, method, req)
}

// Hedge asks the replica that answered last, and the next one whenever that fails, or is slow and the
// throttle allows. It returns the first answer or final error, and otherwise keeps trying until ctx ends.
// The request may be carried out more than once, and must not be changed afterwards.
func Hedge[Req, Resp any](ctx context.Context, c *Cell, patience time.Duration, method Method[Req, Resp], req Req) (Resp, error) {
	return ask(ctx, c, patience, 0, c.takeToken, method.with(c, req))
}

// Insist is Hedge with no throttle. It is for calls that come at a fixed rate and must get through, as a lease's do.
func Insist[Req, Resp any](ctx context.Context, c *Cell, patience time.Duration, method Method[Req, Resp], req Req) (Resp, error) {
	return InsistOn(ctx, c, patience, method.with(c, req))
}

// InsistOn is Insist for a caller that needs to know which replica it is asking.
func InsistOn[Resp any](ctx context.Context, c *Cell, patience time.Duration, call func(ctx context.Context, replica int) (Resp, error)) (Resp, error) {
	return ask(ctx, c, patience, retryAfter, func() bool { return true }, call)
}

func (m Method[Req, Resp]) with(c *Cell, req Req) func(context.Context, int) (Resp, error) {
	return func(ctx context.Context, replica int) (Resp, error) { return m(c.Replica(replica), ctx, req) }
}

func (c *Cell) takeToken() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.throttle.Allow(c.env.Now())
}

func (c *Cell) succeeded() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.throttle.Earn(c.env.Now(), 1)
}

// ask pauses for at most urgent, if that is set, for as long as a harmless cut lasts.
func ask[Resp any](ctx context.Context, c *Cell, patience, urgent time.Duration, mayHedge func() bool, call func(context.Context, int) (Resp, error)) (Resp, error) {
	type reply struct {
		replica int
		resp    Resp
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	n := len(c.addresses)
	replies := make(chan reply, n)
	asking := make([]bool, n)
	first := c.preferred.Load()
	next := int(first)
	askNext := func() (asked bool) {
		for range n {
			i := next
			next = (next + 1) % n
			if !asking[i] {
				asking[i] = true
				c.env.Go(func() {
					resp, err := call(ctx, i)
					replies <- reply{i, resp, err}
				})
				return true
			}
		}
		return false
	}

	askNext()
	askAt := c.env.Now().Add(patience) // zero while every replica is being asked
	pauses := backoff.Backoff{First: retryAfter, Urgent: urgent, Longest: longestRetryAfter, Env: c.env}
	var none Resp
	lastErr := errors.New("no answer")
	for failures, failed := 0, false; ; {
		r, err := env.ReceiveBy(ctx, c.env, replies, askAt)
		switch {
		case err == env.ErrDeadline && !failed && progress.MovedWithin(ctx, movingFor):
			askAt = c.env.Now().Add(patience) // a second copy would only share the narrow link with the first
		case err == env.ErrDeadline:
			if found := int(c.preferred.Load()); found != int(first) && !asking[found] && failures == 0 {
				next = found // another call has paid to find a replica that answers
			} else if !failed && slices.Contains(asking, false) && !mayHedge() {
				askAt = c.env.Now().Add(max(patience, retryAfter))
				continue
			}
			failed, askAt = false, time.Time{}
			if askNext() {
				askAt = c.env.Now().Add(patience)
			}
		case err != nil:
			return none, sandbox.Unavailable("the ledger at %v is unavailable: %s", c.Addresses(), apiv1.ErrorOf(lastErr).Message)
		case r.err == nil:
			c.preferred.CompareAndSwap(first, int32(r.replica))
			c.succeeded()
			return r.resp, nil
		case !apiv1.ErrorOf(r.err).Retryable:
			return none, r.err
		default:
			asking[r.replica], lastErr, failed = false, r.err, true
			failures++
			askAt = c.env.Now()
			if failures >= n {
				askAt = askAt.Add(pauses.Next())
			}
		}
	}
}
