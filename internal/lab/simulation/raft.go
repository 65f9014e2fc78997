package simulation

import (
	"context"
	"time"

	"github.com/swarmbox/swarmbox/internal/ledger/raftlog/core"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
)

// A raftLog stands in for raftlog.Log, which gives the core real sockets and goroutines.
type raftLog struct {
	*core.Replica
	process *process
	cell    *cell
	self    int
	streams [replicas][2]*stream // to each replica, on each connection
}

// A stream delivers envelopes in order.
type stream struct {
	onTheirWay []*ledgerv1.Envelope
	to         *process
	arrivesAt  time.Duration // the last of them
}

func (l *raftLog) Append(_ context.Context, entry []byte) error {
	return l.request(func(done func(error)) { l.Replica.Append(entry, done) })
}

func (l *raftLog) Barrier(context.Context) error { return l.request(l.Replica.Barrier) }

func (l *raftLog) Unapplied(context.Context) (unapplied [][]byte, err error) {
	err = l.request(func(done func(error)) {
		l.Replica.Unapplied(func(entries [][]byte, err error) { unapplied = entries; done(err) })
	})
	return unapplied, err
}

func (l *raftLog) request(start func(done func(error))) (err error) {
	over := false
	start(func(outcome error) { over, err, l.process.stirred = true, outcome, true })
	l.process.Await(func() bool { return over })
	return err
}

func (l *raftLog) Generation() uint64 {
	if l.process.Plant == SameLife {
		return min(l.Replica.Generation(), 1)
	}
	return l.Replica.Generation()
}

// raftHost implements core.Host.
type raftHost struct{ *raftLog }

func (h raftHost) Now() time.Time { return h.process.clock() }

func (h raftHost) After(wait time.Duration, then func()) {
	h.process.afterQuietly(h.process.trueDuration(wait), then)
}

func (h raftHost) Disk(work, then func()) {
	var stall time.Duration
	if h.self != h.cell.spared {
		stall = max(0, h.cell.stalledUntil-h.process.now)
	}
	h.process.afterQuietly(stall+h.process.between(time.Millisecond, 5*time.Millisecond), func() { h.Compute(work, then) })
}

func (h raftHost) Compute(work, then func()) {
	h.process.afterQuietly(h.process.between(0, 100*time.Microsecond), func() {
		work()
		then()
	})
}

func (h raftHost) Fail(err error) {
	h.process.require(false, "recovery", "%s has failed: %v", h.process.name, err)
}

// Send keeps order, but an envelope can be as late as any other message. A short cut holds it up, and a longer one may lose it.
func (h raftHost) Send(peer int, on core.Connection, e *ledgerv1.Envelope) {
	p, to := h.process, h.cell.machines[peer].process
	if to == nil || p.unlucky() {
		return
	}
	held := p.cutFor(to)
	if held > maxDelay || held > deadAfter && p.chance(0.7) {
		return
	}
	s := h.streams[peer][on]
	if s == nil || s.to != to {
		s = &stream{to: to}
		h.streams[peer][on] = s
	}
	s.onTheirWay = append(s.onTheirWay, e)
	delay := held + p.latency()
	if p.unlucky() {
		delay += p.upTo(time.Second)
		if p.chance(p.network.veryLate) {
			delay = max(delay, p.upTo(maxDelay))
		}
	}
	s.arrivesAt = max(s.arrivesAt, p.now+delay)
	to.afterQuietly(s.arrivesAt-p.now, func() {
		next := s.onTheirWay[0]
		s.onTheirWay = s.onTheirWay[1:]
		if r, ok := to.serves.(*replica); ok {
			r.log.Receive(h.self, next)
		}
	})
}
