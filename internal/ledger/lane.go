package ledger

import (
	"context"
	"time"

	"golang.org/x/time/rate"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

const (
	maxWaitingCommands = 16 << 10
	// A batch is closed once it is this large.
	fullBatchBytes = 1 << 20
	burstWrites    = 8
	// A write waits this long for the one before, which is enough unless the network is slow.
	overlapAfter = 250 * time.Millisecond
)

// A lane turns many commands into few writes. An idle lane writes at once, and a busy one at its
// bounded rate, each time with all that has arrived meanwhile.
type lane struct {
	waiting chan proposal
	limiter *rate.Limiter
	append  func(context.Context, []*ledgerv1.Command) error
}

type proposal struct {
	ctx     context.Context
	command *ledgerv1.Command
	done    chan error
}

func newLane(writesPerS rate.Limit, append func(context.Context, []*ledgerv1.Command) error) *lane {
	return &lane{waiting: make(chan proposal, maxWaitingCommands), limiter: rate.NewLimiter(writesPerS, burstWrites), append: append}
}

// propose returns nil once the command has been committed, and applied on this replica.
func (l *lane) propose(ctx context.Context, command *ledgerv1.Command) error {
	p := proposal{ctx, command, make(chan error, 1)}
	select {
	case l.waiting <- p:
	default:
		return sandbox.Unavailable("the ledger has too many writes waiting")
	}
	select {
	case err := <-p.done:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (l *lane) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-l.waiting:
			if l.limiter.Wait(ctx) == nil {
				l.write(ctx, first)
			}
		}
	}
}

func (l *lane) write(ctx context.Context, p proposal) {
	var batch []proposal
	var commands []*ledgerv1.Command
	for size := 0; ; p = <-l.waiting {
		// One whose caller has gone may be old: it must not renew a lease.
		if p.ctx.Err() == nil {
			batch, commands = append(batch, p), append(commands, p.command)
			size += p.command.SizeVT()
		}
		if size >= fullBatchBytes || len(l.waiting) == 0 {
			break
		}
	}
	if len(batch) == 0 {
		return
	}
	written := make(chan struct{})
	go func() {
		defer close(written)
		err := l.append(ctx, commands)
		for _, p := range batch {
			p.done <- err
		}
	}()
	select {
	case <-written:
	case <-time.After(overlapAfter):
	}
}
