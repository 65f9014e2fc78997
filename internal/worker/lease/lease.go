// Package lease is a worker's side of one incarnation: what it has yet to publish, and how long its
// sandboxes may live. It does no I/O and reads no clock.
package lease

import (
	"fmt"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A publish is closed at either of these, so that it always fits an entry of the log.
	maxChanges, fullChangeBytes = 2048, 256 << 10
	// A publish of up to this size crosses the slowest link in one trip. A larger one is bulk.
	smallChangeBytes = 8 << 10
	// After an answer with so many bytes of cancelled runs, the next publish is bulk. A renewal's answer has room for twice
	// as many, and to learn from one that it had too little would cost a round trip.
	manyCancelBytes = 1 << 10
	// After this long with no answer, the publishes on their way echo too old a one to renew for long.
	longSilence = timing.PublishEvery * 3 / 2
	// maxBacklog is longer than any outage of the ledger that a lease survives, since creates go on through those.
	maxBacklog = timing.FenceWithin
	// A witness may hold a loser, which can win once its key is freed. By then the ledger must know that it lost, or have
	// ended its incarnation. So one that the settled mark has not passed in this time is abandoned instead.
	voidWithin = timing.KeyKept - timing.LostWithin - timing.PublishEvery
	// describedPublishes covers a whole lease of an idle worker.
	describedPublishes = 12
	// maxSentNs is more publishes than go unapplied in a lease.
	maxSentNs = 32
)

// A Lease is not safe for concurrent use.
//
// A worker does not wait more than PublishEvery for an answer before it publishes again, so a slow
// link takes one round trip off the lease, not two. Each publish therefore has all the changes that
// are yet to be acknowledged, and can stand in for any before it.
//
// A large publish, or one whose answer will be large, could take longer than the lease. It is marked as
// bulk, and goes on another connection. Until it is answered the others are bare, and only renew.
type Lease struct {
	// FullBytes of changes close a publish, and over SmallBytes make it bulk. The simulation lowers both, since its
	// workers have few sandboxes.
	FullBytes, SmallBytes int

	incarnation uint32
	name        string
	deadline    time.Time

	number, echo uint64
	sent         []sent   // the publishes up to number that a lease could still be counted from
	sentNs       []uint32 // as in the latest publish, which shares them
	answeredAt   time.Time
	roundTrip    time.Duration // of the publish that was answered then
	due          time.Time
	bulk         sent // the bulk publish that is on its way, if one is

	cancels     uint64
	moreCancels bool      // the ledger has cancellations that only the answer to a bulk publish has room for
	manyCancels bool      // it may well have
	heardAllAt  time.Time // it has heard of every cancellation that was logged before this
	knowsPauses bool

	order  []uint64 // sandboxes with news that is yet to be acknowledged, oldest first
	news   map[uint64]news
	unsent int
	// recorded has the sandboxes of which the ledger has taken a step, but not the last. It needs their keys, runs and labels no more.
	// So a step is never much larger than the one that it replaces, and those that are pinned still fit a publish.
	recorded map[uint64]bool
	// started has the sandboxes that a bare publish has said are running, until the ledger has taken their news.
	started *nodev1.SeqSet
	// exits has the latest that the ledger has taken.
	exits *nodev1.SeqSet
	// The latest publish that was not bare, and how long the news that it left out had waited.
	lastNextAt time.Time
	backlog    time.Duration
	settled    uint64
	voided     uint64  // how many numbers below settled were voided
	losers     []loser // oldest first, until the settled mark has passed them
	fates      []fate  // for each minted seq from settled on
}

// A fate is what has become of a sequence number.
type fate uint8

const (
	open fate = iota
	published
	void
)

type loser struct {
	seq   uint64
	since time.Time // the first publish after it lost
}

type sent struct {
	number  uint64
	at      time.Time
	cancels uint64
}

type news struct {
	change  *nodev1.Change
	firstIn uint64 // the first publish that had this step, if any has
	// pinned is set once a publish has had any step of the sandbox. The settled mark may have passed it then, and that
	// publish may never arrive, so every later one must have the sandbox too.
	pinned bool
	ran    bool // this step says running, or one that it replaced did
	// The sandbox has had news waiting since no earlier than this.
	since time.Time
}

// New returns the lease of an incarnation that has just joined. It has yet to be renewed.
func New(name string, joined *nodev1.JoinResponse) *Lease {
	return &Lease{
		FullBytes: fullChangeBytes, SmallBytes: smallChangeBytes, incarnation: joined.Incarnation, name: name, cancels: joined.Cancels,
		news: map[uint64]news{}, recorded: map[uint64]bool{}, settled: max(joined.FirstSeq, 1),
	}
}

// Deadline is when the sandboxes must be killed. It is zero before the first renewal.
func (l *Lease) Deadline() time.Time { return l.deadline }

// Accepting reports whether a new sandbox may be accepted. A KillRun that fails counts on every worker having heard of it
// by then, or else accepting nothing that it could kill.
func (l *Lease) Accepting(now time.Time) bool {
	return l.deadline.Sub(now) > timing.AcceptMargin && now.Sub(l.heardAllAt) < timing.HearCancelWithin
}

// KnowsPauses reports whether the ledger has said which runs are paused.
func (l *Lease) KnowsPauses() bool { return l.knowsPauses }

// Mint returns the next sequence number. It must later be noted, voided or abandoned.
func (l *Lease) Mint() uint64 {
	l.fates = append(l.fates, open)
	return l.settled + uint64(len(l.fates)) - 1
}

// Void says that a candidate lost its claim, so that nobody will ever be told of it.
func (l *Lease) Void(seq uint64) {
	l.close(seq, void)
	l.losers = append(l.losers, loser{seq: seq})
}

func (l *Lease) abandonLateLosers(now time.Time) {
	for i := len(l.losers) - 1; i >= 0 && l.losers[i].since.IsZero(); i-- {
		l.losers[i].since = now
	}
	l.losers = slices.DeleteFunc(l.losers, func(c loser) bool {
		late := c.seq >= l.settled && now.Sub(c.since) > voidWithin
		if late {
			l.fates[c.seq-l.settled] = open
			l.Abandon(c.seq)
		}
		return late || c.seq < l.settled
	})
}

// Abandon says that a candidate will never run, although it may have won its key and been given to a client.
func (l *Lease) Abandon(seq uint64) { l.Note(&nodev1.Change{Seq: seq, Abandoned: true}) }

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
	if l.recorded[change.Seq] {
		change = &nodev1.Change{Seq: change.Seq, State: change.State, ExitCode: change.ExitCode, Reason: change.Reason, ResultLost: change.ResultLost, Eviction: change.Eviction, Notice: change.Notice, Paused: change.Paused}
	}
	old, queued := l.news[change.Seq]
	if !queued {
		l.order, old.since = append(l.order, change.Seq), l.lastNextAt
	}
	if !queued || old.firstIn != 0 {
		l.unsent++
	}
	l.news[change.Seq] = news{change: change, pinned: old.pinned, ran: old.ran || change.State == apiv1.State_running, since: old.since}
}

// UnpublishedRun returns the run of a sandbox that has been noted, unless the ledger has acknowledged that.
func (l *Lease) UnpublishedRun(seq uint64) string { return l.news[seq].change.GetRun() }

// Waiting reports whether a publish could now carry changes that none has had, or fetch cancellations.
func (l *Lease) Waiting() bool { return !l.BulkOnItsWay() && (l.unsent > 0 || l.moreCancels) }

// AllTaken reports whether the ledger has acknowledged every change.
func (l *Lease) AllTaken() bool { return len(l.order) == 0 }

// BulkOnItsWay reports whether a bulk publish has yet to be answered.
func (l *Lease) BulkOnItsWay() bool { return l.bulk.number != 0 }

// Unanswered reports whether the latest publish is still on its way. News should wait for it.
func (l *Lease) Unanswered() bool { return l.echo < l.number }

// RoundTrip is how long the latest answer took.
func (l *Lease) RoundTrip() time.Duration { return l.roundTrip }

// InDanger reports whether publishes alone may not keep the lease: their answers have stopped, or come so late that little of it is left.
func (l *Lease) InDanger(now time.Time) bool {
	return l.Unanswered() && (now.Sub(l.answeredAt) > longSilence || l.deadline.Sub(now) < timing.Extension-longSilence)
}

// Due is when to publish again, news or not, and answered or not.
func (l *Lease) Due() time.Time { return l.due }

// Next returns the next publish that has changes. It may be repeated, but not changed.
func (l *Lease) Next(now time.Time) *nodev1.PublishRequest {
	l.abandonLateLosers(now)
	req := l.begin(now)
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
	l.lastNextAt, l.backlog = now, 0
	if leftOut := l.order[len(req.Changes):]; len(leftOut) > 0 {
		l.backlog = min(now.Sub(l.news[leftOut[0]].since), time.Hour)
	}
	req.Settled, req.Voided, req.BacklogMs = l.settled, l.voided, uint32(l.backlog.Milliseconds())
	req.Bulk = bytes > l.SmallBytes || l.moreCancels || l.manyCancels
	if req.Bulk {
		l.bulk = l.sent[len(l.sent)-1]
	}
	return req
}

// NextOrBare is Next, unless a bulk publish is on its way. It then returns one that only renews the lease.
func (l *Lease) NextOrBare(now time.Time) *nodev1.PublishRequest {
	if l.BulkOnItsWay() {
		l.noteStarted()
		req := l.begin(now)
		req.Bare = true
		return req
	}
	slow := l.Unanswered()
	req := l.Next(now)
	if req.Bulk && slow {
		l.due = now // the lease has no time to spare for a publish that may take long
	}
	return req
}

// noteStarted lets starts go ahead of a bulk publish, at a bit each. Exits cannot: the feed needs their runs.
func (l *Lease) noteStarted() {
	for _, seq := range l.order {
		if l.news[seq].ran && len(l.started.GetWords()) < nodev1.MaxStartedWords {
			l.started = l.started.With(seq)
		}
	}
}

func (l *Lease) begin(now time.Time) *nodev1.PublishRequest {
	l.number, l.due = l.number+1, now.Add(timing.PublishEvery)
	l.sent = append(l.sent, sent{l.number, now, l.cancels})
	for now.Sub(l.sent[0].at) > timing.EchoAge+timing.Lease {
		l.sent = l.sent[1:]
	}
	l.sentNs = append([]uint32{uint32(now.UnixNano())}, l.sentNs[:min(len(l.sentNs), maxSentNs-1)]...)
	req := &nodev1.PublishRequest{Incarnation: l.incarnation, Name: l.name, Number: l.number, Echo: l.echo, SentNs: l.sentNs, Cancels: l.cancels}
	if !l.started.Empty() {
		req.Started = l.started.CloneVT()
	}
	return req
}

// Backlogged reports whether news has long been coming faster than publishes carry it, so that no sandbox should be added.
func (l *Lease) Backlogged() bool { return l.backlog > maxBacklog }

// Extended takes an extension that was asked for at a time. Like part of a lease, it is worth nothing before the first,
// nor once the lease has run out.
func (l *Lease) Extended(askedAt, now time.Time) {
	if until := askedAt.Add(timing.Extension); now.Before(l.deadline) && until.After(l.deadline) {
		l.deadline = until
	}
}

// ExtensionRequest is to be sent while the lease is in danger.
func (l *Lease) ExtensionRequest(heardClockMs int64) *nodev1.PublishRequest {
	return &nodev1.PublishRequest{Incarnation: l.incarnation, Name: l.name, Number: l.number, Echo: l.echo, SentNs: l.sentNs, HeardClockMs: heardClockMs}
}

// Overdue reports whether all that was published is too old for any ledger to give out. A ledger dates that by the last
// answer that the worker heard.
func (l *Lease) Overdue(now time.Time) bool { return now.Sub(l.answeredAt) >= timing.LostWithin }

// Describe says how long ago the latest publishes were sent and answered, which shows whether the worker or its ledger was late.
func (l *Lease) Describe(now time.Time) string {
	var ages []time.Duration
	for _, s := range l.sent[max(0, len(l.sent)-describedPublishes):] {
		ages = append(ages, now.Sub(s.at).Round(time.Millisecond))
	}
	answered := "none has been answered"
	if l.echo > 0 {
		answered = fmt.Sprintf("%d was answered %v ago", l.echo, now.Sub(l.answeredAt).Round(time.Millisecond))
	}
	return fmt.Sprintf("those up to %d were sent %v ago, and %s", l.number, ages, answered)
}

// Acknowledged takes the answers to publishes, in any order, and reports whether the incarnation goes
// on. The caller must cancel the runs that this leaves in the answer before the next publish.
func (l *Lease) Acknowledged(resp *nodev1.PublishResponse, now time.Time) bool {
	if resp.Ended || resp.Latest > l.number || !l.deadline.IsZero() && !now.Before(l.deadline) {
		return false
	}
	asked, ok := l.find(resp.Number)
	if !ok {
		resp.CancelledRuns, resp.PausedRuns = nil, nil
		return true
	}
	l.renew(resp, asked.at)
	l.hearCancels(resp, asked)
	if resp.Cancels > l.cancels {
		resp.PausedRuns = nil // they would wake a run whose kill it has yet to hear
	} else {
		l.knowsPauses = l.knowsPauses || !resp.PausesUnknown && !resp.MoreCancels
	}
	if !resp.ChangesDeferred {
		l.dropNews(resp.Number)
	}
	if resp.Number == l.bulk.number {
		l.bulk = sent{}
		if resp.Number < l.number && !resp.ChangesDeferred {
			l.due = now // news has waited for it, and statuses read stale after a bare publish
		}
	}
	if resp.Number <= l.echo {
		return true
	}

	silence := now.Sub(l.answeredAt)
	inBurst := resp.Number < l.number && silence < timing.PublishEvery/2 // whose first answer has been echoed
	if !resp.Renewed && !inBurst || !l.answeredAt.IsZero() && silence > longSilence {
		l.due = now // there is a fresh acknowledgement to echo
	}
	l.echo, l.answeredAt, l.roundTrip = resp.Number, now, now.Sub(asked.at)
	return true
}

func (l *Lease) hearCancels(resp *nodev1.PublishResponse, asked sent) {
	heard := l.cancels - asked.cancels // since it asked
	namesAll := uint64(len(resp.CancelledRuns)) == resp.Cancels-asked.cancels
	if heard == 0 || namesAll && resp.Cancels > l.cancels {
		l.cancels, l.moreCancels = resp.Cancels, resp.MoreCancels
		l.manyCancels = nameBytes(resp.CancelledRuns) > manyCancelBytes
		resp.CancelledRuns = resp.CancelledRuns[heard:]
	} else {
		resp.CancelledRuns = nil // it cannot tell which of them it has heard, and the next answer will have the rest
	}
	if !resp.MoreCancels && resp.Cancels <= l.cancels && asked.at.After(l.heardAllAt) {
		l.heardAllAt = asked.at
	}
}

func nameBytes(runs []string) (bytes int) {
	for _, run := range runs {
		bytes += len(run)
	}
	return bytes
}

// dropNews forgets the steps that a publish had, which the ledger has taken.
func (l *Lease) dropNews(taken uint64) {
	l.sentNs = l.sentNs[:min(uint64(len(l.sentNs)), l.number-taken+1)]
	l.order = slices.DeleteFunc(l.order, func(seq uint64) bool {
		firstIn := l.news[seq].firstIn
		if firstIn == 0 || firstIn > taken {
			return false
		}
		if state := l.news[seq].change.State; state == apiv1.State_accepted || state == apiv1.State_running {
			l.recorded[seq] = true
		} else {
			delete(l.recorded, seq)
		}
		if l.news[seq].change.State == apiv1.State_exited {
			l.exits = l.exits.With(seq).Last(nodev1.MaxExitWords)
		}
		delete(l.news, seq)
		l.started.Remove(seq)
		return true
	})
}

func (l *Lease) find(number uint64) (sent, bool) {
	if l.BulkOnItsWay() && number == l.bulk.number {
		return l.bulk, true
	}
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

// Exits returns the latest sandboxes that the ledger has been told have exited.
func (l *Lease) Exits() *nodev1.SeqSet { return l.exits.CloneVT() }
