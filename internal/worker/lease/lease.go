// Package lease is a worker's side of one incarnation: what it has yet to publish, and how long its
// sandboxes may live. It does no I/O and reads no clock.
package lease

import (
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const maxChanges = 2048

// A Lease is not safe for concurrent use.
type Lease struct {
	incarnation uint32
	name        string
	duration    time.Duration
	deadline    time.Time

	number, echo uint64
	sentAt       time.Time
	cancels      uint64

	order   []uint64 // sandboxes with news, oldest first
	changes map[uint64]*nodev1.Change
	settled uint64
	closed  []bool // for each minted seq from settled on, whether it has been published or voided
}

// New returns the lease of an incarnation that has just joined. It has yet to be renewed.
func New(name string, joined *nodev1.JoinResponse) *Lease {
	return &Lease{incarnation: joined.Incarnation, name: name, duration: timing.Lease, cancels: joined.Cancels, changes: map[uint64]*nodev1.Change{}, settled: 1}
}

// Deadline is when the sandboxes must be killed. It is zero before the first renewal.
func (l *Lease) Deadline() time.Time { return l.deadline }

// Allow makes later renewals leave a host this long to kill all of its sandboxes.
func (l *Lease) Allow(killTime time.Duration) {
	l.duration = max(timing.Lease-killTime, timing.ShortestLease)
}

// Accepting reports whether a new sandbox may be accepted.
func (l *Lease) Accepting(now time.Time) bool { return l.deadline.Sub(now) > timing.AcceptMargin }

// Mint returns the next sequence number. It must later be noted or voided.
func (l *Lease) Mint() uint64 {
	l.closed = append(l.closed, false)
	return l.settled + uint64(len(l.closed)) - 1
}

// Void says that a candidate lost its claim, so that nobody will ever be told of it.
func (l *Lease) Void(seq uint64) { l.close(seq) }

func (l *Lease) close(seq uint64) {
	if seq >= l.settled {
		l.closed[seq-l.settled] = true
	}
	for len(l.closed) > 0 && l.closed[0] {
		l.closed, l.settled = l.closed[1:], l.settled+1
	}
}

// Note queues a sandbox's latest step, in place of any that is still waiting.
func (l *Lease) Note(change *nodev1.Change) {
	if l.changes[change.Seq] == nil {
		l.order = append(l.order, change.Seq)
	}
	l.changes[change.Seq] = change
}

// Waiting reports whether there are changes to publish.
func (l *Lease) Waiting() bool { return len(l.order) > 0 }

// Next returns the next publish, which must be repeated unchanged until it is acknowledged.
func (l *Lease) Next(now time.Time) *nodev1.PublishRequest {
	l.number, l.sentAt = l.number+1, now
	req := &nodev1.PublishRequest{Incarnation: l.incarnation, Name: l.name, Number: l.number, Echo: l.echo, Cancels: l.cancels}
	n := min(len(l.order), maxChanges)
	for _, seq := range l.order[:n] {
		req.Changes = append(req.Changes, l.changes[seq])
		delete(l.changes, seq)
		l.close(seq)
	}
	l.order = l.order[n:]
	req.Settled = l.settled
	return req
}

// Acknowledged takes the answer to the last publish, and reports whether the incarnation goes on.
// The caller must cancel the answer's runs before the next publish.
func (l *Lease) Acknowledged(resp *nodev1.PublishResponse, now time.Time) bool {
	if resp.Ended || !l.deadline.IsZero() && !now.Before(l.deadline) {
		return false
	}
	l.echo, l.cancels = l.number, resp.Cancels
	if resp.Renewed {
		// From the sending, since the ledger may have begun its own count at any time after that.
		l.deadline = l.sentAt.Add(l.duration)
	}
	return true
}
