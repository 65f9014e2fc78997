package client

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// A burst can be far more than a fleet starts at once, and the rest is refused. Those creates are sent again as fast as
// the fleet accepts them: they wait in line for tokens, and each that finds room pays for more. See journal/burst.md.

const (
	// successesForRoom is what a refused create earns when it is accepted, beside its refund: half a token.
	// So the number that are out grows by half in each round trip, until a third of them are refused.
	successesForRoom = 5
	// lookForTokenEvery finds the tokens that come back with time.
	lookForTokenEvery = 100 * time.Millisecond
)

// A createKind has a line of its own. A create of another priority or size may find room where those before it find none.
type createKind struct{ priority, cpuMillis, memoryMiB uint32 }

func kindOf(req *apiv1.CreateRequest) createKind {
	return createKind{req.Priority, sandbox.CPURequestMillis(req), sandbox.MemoryRequestMiB(req)}
}

// A refusedLine has the refused creates of one kind whose pauses are over, oldest first.
type refusedLine struct {
	first  chan struct{} // full while one looks for a token
	length int
}

// refusedLines take turns with the tokens. The pool's lock guards the map, which has no empty line.
type refusedLines struct {
	byKind map[createKind]*refusedLine
	earned chan struct{}
}

func newRefusedLines() refusedLines {
	return refusedLines{map[createKind]*refusedLine{}, make(chan struct{}, 1)}
}

func (p *pool) joinLine(kind createKind) (line *refusedLine, leave func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if line = p.refused.byKind[kind]; line == nil {
		line = &refusedLine{first: make(chan struct{}, 1)}
		p.refused.byKind[kind] = line
	}
	line.length++
	return line, func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if line.length--; line.length == 0 {
			delete(p.refused.byKind, kind)
		}
	}
}

// awaitSpareToken leaves tokens for other retries, since on a full fleet refused creates would take them all.
// If it returns false, e is the call's error.
func (c *Client) awaitSpareToken(ctx context.Context, kind createKind, firstRefusal time.Time, e *Error) bool {
	patience := time.NewTimer(c.config.RetryRefusedFor - time.Since(firstRefusal))
	defer patience.Stop()
	line, leave := c.joinLine(kind)
	defer leave()
	select {
	case line.first <- struct{}{}:
	default:
		select {
		case line.first <- struct{}{}:
		case <-patience.C:
			return false
		case <-ctx.Done():
			e.cause = ctx.Err()
			return false
		}
	}
	defer func() { <-line.first }()
	for c.open.Err() == nil {
		if c.takeToken(true) {
			return true
		}
		select {
		case <-c.refused.earned:
		case <-time.After(lookForTokenEvery):
		case <-patience.C:
			return false
		case <-ctx.Done():
			e.cause = ctx.Err()
			return false
		}
	}
	return false
}
