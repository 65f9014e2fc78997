// Package lease is a worker's side of one incarnation: what it has yet to publish, and how long its
// sandboxes may live. It does no I/O and reads no clock.
package lease

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A publish is closed at either of these, so that it always fits an entry of the log.
	maxChanges, fullChangeBytes = 2048, 256 << 10
	// After this long with no answer, the publishes on their way echo too old a one to renew for long.
	longSilence = timing.PublishEvery * 3 / 2
	// maxBacklog is longer than any outage of the ledger that a lease survives, since creates go on through those.
	maxBacklog = timing.FenceWithin
)

// A Lease is not safe for concurrent use.
//
// A worker does not wait more than PublishEvery for an answer before it publishes again, so a slow
// link takes one round trip off the lease, not two. Each publish therefore has all the changes that
// are yet to be acknowledged, and can stand in for any before it.
type Lease struct {
	// FullBytes of changes close a publish. The simulation lowers it, since its workers have few sandboxes.
	FullBytes int

	incarnation uint32
	name        string
	deadline    time.Time

	number, echo uint64
	sent         []sent // the publishes up to number that a lease could still be counted from
	answeredAt   time.Time
	due          time.Time
	cancels      uint64

	order   []uint64 // sandboxes with news that is yet to be acknowledged, oldest first
	news    map[uint64]news
	unsent  int
	backlog time.Duration // as of the latest publish
	settled uint64
	voided  uint64 // how many numbers below settled were voided
	fates   []fate // for each minted seq from settled on
}

// A fate is what has become of a sequence number.
type fate uint8

const (
	open fate = iota
	published
	void
)

type sent struct {
	at      time.Time
	cancels uint64
}

type news struct {
	change  *nodev1.Change
	firstIn uint64 // the first publish that had this step, if any has
	// pinned is set once a publish has had any step of the sandbox. The settled mark may have passed it then, and that
	// publish may never arrive, so every later one must have the sandbox too.
	pinned bool
	// leftOutAt is when a publish first had no room for it.
	leftOutAt time.Time
}

// New returns the lease of an incarnation that has just joined. It has yet to be renewed.
func New(name string, joined *nodev1.JoinResponse) *Lease {
	return &Lease{
		FullBytes: fullChangeBytes, incarnation: joined.Incarnation, name: name, cancels: joined.Cancels,
		news: map[uint64]news{}, settled: max(joined.FirstSeq, 1),
	}
}

// Deadline is when the sandboxes must be killed. It is zero before the first renewal.
func (l *Lease) Deadline() time.Time { return l.deadline }

// Accepting reports whether a new sandbox may be accepted.
func (l *Lease) Accepting(now time.Time) bool { return l.deadline.Sub(now) > timing.AcceptMargin }

// Mint returns the next sequence number. It must later be noted or voided.
func (l *Lease) Mint() uint64 {
	l.fates = append(l.fates, open)
	return l.settled + uint64(len(l.fates)) - 1
}

// Void says that a candidate lost its claim, so that nobody will ever be told of it.
func (l *Lease) Void(seq uint64) { l.close(seq, void) }

func (l *Lease) close(seq uint64, as fate) {
	if seq >= l.settled {
		l.fates[seq-l.settled] = as
	}
	for len(l.fates) > 0 && l.fates[0] != open {
		if l.fates[0] == void {
			l.voided++
		}
		l.fates, l.settled = l.fates[1:], l.settled+1
	}
}

// Note queues a sandbox's latest step, in place of any that is yet to be acknowledged.
func (l *Lease) Note(change *nodev1.Change) {
	old, queued := l.news[change.Seq]
	if !queued {
		l.order = append(l.order, change.Seq)
	}
	if !queued || old.firstIn != 0 {
		l.unsent++
	}
	l.news[change.Seq] = news{change: change, pinned: old.pinned, leftOutAt: old.leftOutAt}
}

// Waiting reports whether there are changes that no publish has had.
func (l *Lease) Waiting() bool { return l.unsent > 0 }

// AllTaken reports whether the ledger has acknowledged every change.
func (l *Lease) AllTaken() bool { return len(l.order) == 0 }

// Unanswered reports whether the latest publish is still on its way. News should wait for it.
func (l *Lease) Unanswered() bool { return l.echo < l.number }

// Due is when to publish again, news or not, and answered or not.
func (l *Lease) Due() time.Time { return l.due }

// Next returns the next publish. It may be repeated, but not changed.
func (l *Lease) Next(now time.Time) *nodev1.PublishRequest {
	l.number, l.sent, l.due = l.number+1, append(l.sent, sent{now, l.cancels}), now.Add(timing.PublishEvery)
	for now.Sub(l.sent[0].at) > timing.EchoAge+timing.Lease {
		l.sent = l.sent[1:]
	}
	req := &nodev1.PublishRequest{Incarnation: l.incarnation, Name: l.name, Number: l.number, Echo: l.echo, Cancels: l.cancels}
	bytes := 0
	for _, seq := range l.order[:min(len(l.order), maxChanges)] {
		n := l.news[seq]
		if bytes >= l.FullBytes && !n.pinned {
			break // the pinned come first
		}
		bytes += n.change.SizeVT()
		req.Changes = append(req.Changes, n.change)
		if n.firstIn == 0 {
			n.firstIn, n.pinned = l.number, true
			l.news[seq], l.unsent = n, l.unsent-1
			l.close(seq, published)
		}
	}
	l.backlog = l.leaveOut(l.order[len(req.Changes):], now)
	req.Settled, req.Voided, req.BacklogMs = l.settled, l.voided, uint32(l.backlog.Milliseconds())
	return req
}

// leaveOut dates the news that a publish has no room for, and returns how long the oldest has waited.
func (l *Lease) leaveOut(seqs []uint64, now time.Time) time.Duration {
	if len(seqs) == 0 {
		return 0
	}
	for _, seq := range slices.Backward(seqs) {
		n := l.news[seq]
		if !n.leftOutAt.IsZero() {
			break
		}
		n.leftOutAt = now
		l.news[seq] = n
	}
	return now.Sub(l.news[seqs[0]].leftOutAt) + timing.PublishEvery // it came at some time since the publish before
}

// Backlogged reports whether news has long been coming faster than publishes carry it, so that no sandbox should be added.
func (l *Lease) Backlogged() bool { return l.backlog > maxBacklog }

// Acknowledged takes the answers to publishes, in any order, and reports whether the incarnation goes
// on. The caller must cancel the runs that this leaves in the answer before the next publish.
func (l *Lease) Acknowledged(resp *nodev1.PublishResponse, now time.Time) bool {
	if resp.Ended || !l.deadline.IsZero() && !now.Before(l.deadline) {
		return false
	}
	asked, ok := l.find(resp.Number)
	if !ok {
		resp.CancelledRuns = nil
		return true
	}
	l.renew(resp, asked.at)
	if asked.cancels == l.cancels {
		l.cancels = resp.Cancels
	} else {
		resp.CancelledRuns = nil // it has heard some of them, and the next answer will have the rest
	}
	if resp.Number <= l.echo {
		return true
	}

	if !resp.Renewed || !l.answeredAt.IsZero() && now.Sub(l.answeredAt) > longSilence {
		l.due = now // there is a fresh acknowledgement to echo
	}
	l.echo, l.answeredAt = resp.Number, now
	if resp.ChangesDeferred {
		return true
	}
	l.order = slices.DeleteFunc(l.order, func(seq uint64) bool {
		firstIn := l.news[seq].firstIn
		if firstIn == 0 || firstIn > l.echo {
			return false
		}
		delete(l.news, seq)
		return true
	})
	return true
}

func (l *Lease) find(number uint64) (sent, bool) {
	if later := l.number - number; later < uint64(len(l.sent)) {
		return l.sent[len(l.sent)-1-int(later)], true
	}
	return sent{}, false
}

// renew counts from the sending, since the ledger may have begun its own count at any time after that.
func (l *Lease) renew(resp *nodev1.PublishResponse, sentAt time.Time) {
	length := time.Duration(resp.PartMs) * time.Millisecond
	if resp.Renewed {
		length = timing.Lease
	} else if echoed, ok := l.find(resp.PartAfter); ok {
		length = max(length, timing.Lease-max(0, sentAt.Sub(echoed.at)-timing.EchoAge))
	}
	// Part of a lease is worth nothing before the first, when there are no sandboxes to save.
	if until := sentAt.Add(length); until.After(l.deadline) && (resp.Renewed || !l.deadline.IsZero()) {
		l.deadline = until
	}
}
