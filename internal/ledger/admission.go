package ledger

import (
	"context"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/swarmbox/swarmbox/internal/async/env"
	"github.com/swarmbox/swarmbox/internal/ledger/state"
	"github.com/swarmbox/swarmbox/internal/rpc/wire"
	"github.com/swarmbox/swarmbox/internal/sandbox"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Renewals come first. A renewal needs the CPU, the state's lock, memory and the log, and all other work is
// held to what leaves it those:
//
//   - The CPU and the lock. Other work runs in turns, one at a time, and a turn begins by yielding to
//     every goroutine that can run. Every call but a renewal needs a turn before it starts, and
//     another whenever it looks at the state. So a replica that is short of CPU serves renewals first.
//   - Memory. Other calls are refused once half of the node's budget is in use, however long they then wait.
//   - The log. Only so many bytes of other work are on their way through it. Further writes wait, and
//     further publishes renew without their changes, which stay with the worker.
const (
	// maxAdmissionWait is how long a call waits for its first turn, before it is told to come back.
	maxAdmissionWait = time.Second
	// maxUnappliedBytes applies to workers' changes, and again to all other writes.
	maxUnappliedBytes = 2 << 20
	// maxCommandBytes fits an entry of the log with whatever else is in it, so a larger command fails alone.
	maxCommandBytes = 4 << 20
)

// renewals are the calls that keep a lease.
var renewals = map[string]bool{
	nodev1.Ledger_Join_FullMethodName:    true,
	nodev1.Ledger_Publish_FullMethodName: true,
	nodev1.Ledger_Extend_FullMethodName:  true,
	nodev1.Ledger_Clock_FullMethodName:   true,
}

var errBusy = sandbox.Unavailable("this ledger replica is busy, and renews leases first")

type admission struct {
	turn, longReads places
	// These two count the bytes that this replica has taken for the log and has yet to apply.
	writeBytes  *semaphore.Weighted
	changeBytes *atomic.Int64
	shares      *shares
}

func newAdmission() admission {
	return admission{make(places, 1), make(places, maxLongReads), semaphore.NewWeighted(maxUnappliedBytes), new(atomic.Int64), new(shares)}
}

// places bounds how many do something at once. They get in in the order that they came.
type places chan struct{}

func within[T any](ctx context.Context, e env.Env, p places, do func() (T, error)) (none T, err error) {
	if err := env.Send(ctx, e, p, struct{}{}); err != nil {
		return none, err
	}
	defer func() { <-p }()
	return do()
}

// inTurn is peek for all but renewals.
func inTurn[T any](ctx context.Context, l *ledger, look func(*state.State) T) (T, error) {
	return within(ctx, l.env, l.turn, func() (T, error) {
		runtime.Gosched()
		return peek(l, look), nil
	})
}

// admit surrounds every unary call, so that one which is added later comes after renewals too.
func (l *ledger) admit(next grpc.UnaryServerInterceptor) grpc.UnaryServerInterceptor {
	return func(ctx context.Context, request any, info *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		l.noticeStranger(ctx, request)
		if err := l.refusal(info.FullMethod); err != nil {
			return nil, err
		}
		if !renewals[info.FullMethod] {
			if info.FullMethod != nodev1.Ledger_Announce_FullMethodName && peek(l, func(s *state.State) bool { return s.AwaitsReceipt(l.env.Now()) }) {
				return nil, errStarting
			}
			waiting, cancel := l.env.WithTimeout(ctx, maxAdmissionWait)
			_, err := inTurn(waiting, l, func(*state.State) any { return nil })
			cancel()
			if err != nil {
				return nil, errBusy
			}
		}
		if next == nil {
			return handler(ctx, request)
		}
		return next(ctx, request, info, handler)
	}
}

// renew returns once a publish has been applied, with its changes if the log has room for them.
func (l *ledger) renew(ctx context.Context, command *ledgerv1.Command) error {
	if !l.shares.takePublish(wire.PeerOf(ctx)) {
		return errOverShare
	}
	req := command.Publish.Request
	bytes := req.SizeVT()
	bare := len(req.Changes) == 0 && bytes <= renewalBytes
	fits := bare || bytes <= maxCommandBytes && l.shares.take(wire.PeerOf(ctx), bytes+changeCost*len(req.Changes))
	switch {
	case fits && (len(req.Changes) == 0 || req.Leaving):
	case fits && l.changeBytes.Load() < maxUnappliedBytes:
		l.changeBytes.Add(int64(bytes))
		defer l.changeBytes.Add(-int64(bytes))
	default:
		state.DeferChanges(command.Publish)
		deferredMetric.Inc()
		if !fits && (req.Leaving || req.SizeVT() > renewalBytes) {
			return errOverShare
		}
	}
	return l.leases.Do(ctx, command)
}

// submit returns once any other command has been applied.
func (l *ledger) submit(ctx context.Context, command *ledgerv1.Command) error {
	size := command.SizeVT()
	if size > maxCommandBytes {
		return sandbox.BadRequest("a write to the ledger may have %d bytes, and this has %d", maxCommandBytes, size)
	}
	if !l.shares.take(wire.PeerOf(ctx), size+changeCost*len(command.Adopt.GetWinners())) {
		return errOverShare
	}
	bytes := min(int64(size), maxUnappliedBytes)
	if err := l.writeBytes.Acquire(ctx, bytes); err != nil {
		return err
	}
	defer l.writeBytes.Release(bytes)
	return l.urgent.Do(ctx, command)
}

// write submits a command, and then looks at the state.
func write[T any](ctx context.Context, l *ledger, command *ledgerv1.Command, look func(*state.State) T) (none T, err error) {
	if err := l.submit(ctx, command); err != nil {
		return none, err
	}
	return inTurn(ctx, l, look)
}
