package state

import (
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// A worker lets news wait this long for each worker in its cell, up to maxLinger. That holds a cell to about a
	// thousand publishes a second, or one a second for each worker if it has more.
	lingerPerWorker = time.Millisecond
	maxLinger       = timing.PublishEvery
	// maxArrivals is more publishes than a worker has on their way at once.
	maxArrivals = 16
	// warmAfter is long enough for every reachable worker to publish, and then to echo the answer.
	warmAfter = 2 * timing.LogPause
)

type incarnation struct {
	*ledgerv1.Incarnation
	records table
	// abandoned has the abandoned candidates that have no record. Only their numbers and times are set.
	abandoned table
	labels    map[uint64][]byte // encoded, since a Go map takes several times their size
	// adoptions has the runs that were told of a loss, other than the one that its record names.
	adoptions map[adoption]bool

	// renewedAt is when this replica applied the last renewal, less that renewal's lateness. The worker counts its lease
	// from when it sent the publish, which is earlier, so its lease always ends first.
	renewedAt time.Time
	// proposed is the last renewal that came to this replica.
	proposed atomic.Pointer[proposal]
	// appliedAt is when this replica applied each of Arrivals.
	appliedAt []time.Time
	// suspectedAt is when this replica applied its suspicion, and askedAt when its worker last asked it for an extension.
	suspectedAt time.Time
	askedAt     atomic.Pointer[time.Time]
	// unaskedSince has, for each replica that has said so during this suspicion, a time since which it has granted no extension.
	unaskedSince map[uint32]time.Time
	// These are when this replica applied its join, and the first and last publishes of its latest stall. Only seating uses them.
	joinedAt, stalledSince, stalledAt time.Time
}

// A proposal says that a publish, and all before it, had been sent by some time.
type proposal struct {
	number uint64
	at     time.Time
}

func (inc *incarnation) number() uint32 { return inc.Worker.Incarnation }

// echoed returns the index in Arrivals of the publish whose answer the worker last heard, which is its echo. If that
// publish was overtaken and never applied, it returns the one before.
func (inc *incarnation) echoed(echo uint64) (i int) {
	for i+1 < len(inc.Arrivals) && inc.Arrivals[i+1].Number <= echo {
		i++
	}
	return i
}

func (inc *incarnation) arrive(p *ledgerv1.Publish, now time.Time) {
	drop := func(from, to int) {
		inc.Arrivals, inc.appliedAt = slices.Delete(inc.Arrivals, from, to), slices.Delete(inc.appliedAt, from, to)
	}
	drop(0, inc.echoed(p.Request.Echo))
	if len(inc.Arrivals) >= maxArrivals {
		drop(1, 2)
	}
	inc.Arrivals = append(inc.Arrivals, &ledgerv1.Arrival{Number: p.Request.Number, AtMs: p.ArrivedMs})
	inc.appliedAt = append(inc.appliedAt, now)
}

// renew moves the lease forward. A late publish counts as if it had been applied EchoAge after its echo. The lateness can
// be measured from the publish's arrival or from the echo's, and both the ledger and the worker use whichever gives the
// longer lease, since a slow link makes a publish look later than it was.
func (inc *incarnation) renew(p *ledgerv1.Publish, now time.Time) {
	i := inc.echoed(p.Request.Echo)
	inc.Renewed, inc.LateMs, inc.Echoed = p.Request.Number, p.LateMs, inc.Arrivals[i].Number
	inc.SilentMs = 0
	if p.LateMs == 0 { // a worker that cannot hear goes on publishing, and must stay a suspect
		inc.Suspect, inc.SuspectMs, inc.unaskedSince = false, 0, nil
	}
	late := min(time.Duration(p.LateMs)*time.Millisecond, max(0, now.Sub(inc.appliedAt[i])-timing.EchoAge))
	// One that was in flight through a pause of the ledger has no lease left to give. This replica's silences tell the others.
	if came := inc.proposed.Load(); came != nil && came.number >= p.Request.Number && inc.sinceAskedOr(came.at, now) > timing.Lease {
		late = max(late, now.Sub(came.at))
	}
	if from := now.Add(-late); from.After(inc.renewedAt) {
		inc.renewedAt = from
	}
}

func (s *State) liveIncarnation(number uint32) *incarnation {
	if inc := s.incarnations[number]; inc != nil && !inc.Ended {
		return inc
	}
	return nil
}

// publisher returns the incarnation that a publish renews, or nil if it may not.
func (s *State) publisher(req *nodev1.PublishRequest) *incarnation {
	inc := s.liveIncarnation(req.GetIncarnation())
	if inc == nil || inc.Retired || inc.Worker.Name != req.Name || forks(req, inc.Last) {
		return nil
	}
	return inc
}

func (s *State) join(c *ledgerv1.Command, now time.Time) {
	req, certificate := c.Join, c.Certificate
	if req.Worker == nil || s.IsStranger(req) || s.Joined(req) != nil {
		return
	}
	if old := s.liveIncarnation(req.Previous); old != nil && succeeds(req, old) {
		if c.Retires {
			s.retire(old, now)
		} else {
			s.end(old)
		}
	}
	if s.HasTooManyWorkers(certificate) {
		return
	}
	for s.incarnations[s.head.NextIncarnation] != nil { // an earlier life's
		s.head.NextIncarnation++
	}
	worker := req.Worker.CloneVT()
	worker.Incarnation, worker.Certificate = s.head.NextIncarnation, certificate
	s.head.NextIncarnation++
	inc := &incarnation{
		Incarnation: &ledgerv1.Incarnation{
			Worker:        worker,
			JoinNonce:     req.Nonce,
			Certificate:   certificate,
			Secret:        req.Secret,
			CancelsBefore: s.Cancels(),
			Last:          &nodev1.PublishRequest{Cancels: s.Cancels()},
			Arrivals:      []*ledgerv1.Arrival{{AtMs: s.head.ClockMs}},
		},
		renewedAt: now,
		joinedAt:  now,
		appliedAt: []time.Time{now},
	}
	s.addIncarnation(inc)
	s.live = append(s.live, inc)
	s.readdress(worker)
	s.hearOfLastLife(inc, req)
}

// succeeds reports whether a join comes from the same process as an incarnation, or from one that has taken over its directory.
// A copy of that directory must not cost the original its lease.
func succeeds(req *nodev1.JoinRequest, old *incarnation) bool {
	return !req.PreviousMayLive && old.Worker.Name == req.Worker.Name && old.Worker.Address == req.Worker.Address
}

// WorkerOf returns nil unless the incarnation is live.
func (s *State) WorkerOf(number uint32) *nodev1.WorkerInfo {
	if inc := s.liveIncarnation(number); inc != nil {
		return inc.Worker
	}
	return nil
}

func (s *State) addIncarnation(inc *incarnation) {
	s.incarnations[inc.number()] = inc
	s.numbers.Insert(inc.number())
}

// Joined answers a join that has been applied, and returns nil if it has no live incarnation.
func (s *State) Joined(req *nodev1.JoinRequest) *nodev1.JoinResponse {
	for _, inc := range slices.Backward(s.live) {
		if inc.JoinNonce == req.Nonce && !inc.Retired && inc.Worker.Name == req.Worker.GetName() {
			return &nodev1.JoinResponse{
				Incarnation: inc.number(), Cancels: inc.Last.Cancels, Panel: s.head.Panel, FirstSeq: s.firstSeq(inc), CellId: s.CellID(),
				ResultRetentionMs: s.ResultRetention().Milliseconds(),
			}
		}
	}
	return nil
}

// Publish returns the command for a publish that has just arrived. The lease is renewed in full only if the worker has
// heard from the ledger within EchoAge. A worker that cannot hear is about to fence itself, so its publishes must not
// delay the verdict. They are marked with how late they are, and renew by that much less.
func (s *State) Publish(req *nodev1.PublishRequest, now time.Time) *ledgerv1.Command {
	late := min(max(0, s.sinceHeard(req, now)-timing.EchoAge), timing.Lease)
	if inc := s.publisher(req); inc != nil && late < timing.Lease {
		inc.proposed.Store(&proposal{req.Number, now})
	}
	publish := &ledgerv1.Publish{Request: req, LateMs: uint32(late.Milliseconds()), ArrivedMs: s.ClockMs(now)}
	return &ledgerv1.Command{Publish: publish, Retires: req.Leaving}
}

// DeferChanges takes the changes out of a publish, which then only renews its lease. It alters the request.
func DeferChanges(p *ledgerv1.Publish) {
	p.Request.Changes, p.Request.KillingRuns, p.ChangesDeferred = nil, nil, true
}

// sinceHeard returns the age of the latest answer from the ledger that a publish says its worker has heard.
func (s *State) sinceHeard(req *nodev1.PublishRequest, now time.Time) time.Duration {
	inc, since := s.incarnations[req.Incarnation], time.Duration(math.MaxInt64)
	switch {
	case inc == nil || req.Echo > inc.Last.Number:
		return 0 // acknowledged by a replica that is ahead of this one
	case req.Echo >= inc.Arrivals[0].Number:
		since = now.Sub(inc.appliedAt[inc.echoed(req.Echo)])
	}
	if req.HeardClockMs > 0 {
		// A reading that is far ahead is from before the whole ledger restarted.
		since = min(since, (time.Duration(s.ClockMs(now)-req.HeardClockMs) * time.Millisecond).Abs())
	}
	return since
}

func (s *State) publish(c *ledgerv1.Command, now time.Time) {
	p, req := c.Publish, c.Publish.Request
	inc := s.publisher(req)
	if inc == nil {
		return
	}
	// A bulk publish may have been overtaken by bare ones, and its changes still count.
	if !p.ChangesDeferred && !req.Bare && req.Number > inc.ChangesTaken {
		s.takeChanges(inc, req)
	}
	if req.Number < inc.Last.Number {
		return
	}
	if int64(p.LateMs) < timing.Lease.Milliseconds() && req.Number > inc.Renewed && !s.holdsKillsUp(inc, req) && !c.Retires {
		s.noteRenewalGap(inc, now)
		inc.renew(p, now)
		s.noteRenewal(inc.renewedAt)
	}
	if req.Number == inc.Last.Number {
		return
	}
	inc.arrive(p, now)
	changes, taken := req.Changes, inc.Last
	req.Changes = nil
	inc.Last = req.CloneVT()
	req.Changes = changes
	if !req.Started.Valid() || len(req.Started.GetWords()) > nodev1.MaxStartedWords {
		inc.Last.Started = nil
	}
	// These fields describe the sandboxes, so they are taken only with the changes.
	inc.Last.Settled, inc.Last.Voided, inc.Last.Cancels, inc.Last.KillingRuns = taken.Settled, taken.Voided, taken.Cancels, taken.KillingRuns
	inc.Last.Pauses = taken.Pauses
	inc.Last.Stalled, inc.Last.StartsLate = req.Stalled || p.ChangesDeferred, req.StartsLate || p.ChangesDeferred
	inc.noteStall(now)

	s.hearWitness(inc)
	switch {
	case c.Retires && inc.hasOpenRecords():
		s.retire(inc, now)
	case req.Leaving:
		s.end(inc)
		s.noteDrained(inc)
	}
}

// takeChanges applies what a publish says of its worker's sandboxes.
func (s *State) takeChanges(inc *incarnation, req *nodev1.PublishRequest) {
	for _, change := range req.Changes {
		if change.GetAbandoned() {
			s.abandon(inc, change.Seq)
			continue
		}
		if _, recorded := inc.search(change.GetSeq()); !recorded && change.GetRun() == "" {
			continue // the step that named it went with a rollback, and its result will name it again
		}
		if change.GetState() == apiv1.State_accepted && !inc.isAbandoned(change.Seq) { // its start is slow
			s.recordFor(inc, change)
		}
		r := s.step(inc, change)
		if r != nil && change.ResultLost {
			s.loseResult(inc, r)
		}
	}
	if s.accountedFor(inc, inc.Last, req) {
		inc.Last.Settled, inc.Last.Voided = req.Settled, req.Voided
	}
	s.hearKills(inc, req)
	inc.hearPauses(req.Pauses)
	inc.ChangesTaken = req.Number
}

// accountedFor reports whether each number between two publishes' settled marks has a record, or was voided or abandoned. Below
// the mark, a result with no record is taken to have been counted long ago, and its worker deletes it. So the worker's word is not enough.
func (s *State) accountedFor(inc *incarnation, from, to *nodev1.PublishRequest) bool {
	first := max(from.Settled, s.firstSeq(inc), 1)
	if to.Settled < first || to.Voided < from.Voided {
		return false
	}
	return inc.records.between(first, to.Settled)+inc.abandoned.between(first, to.Settled)+to.Voided-from.Voided >= to.Settled-first
}

// Published answers a publish that has been applied.
func (s *State) Published(req *nodev1.PublishRequest) *nodev1.PublishResponse {
	resp := &nodev1.PublishResponse{Number: req.Number, Panel: s.head.Panel, Cancels: s.Cancels(), SteadyMs: s.steadyMs()}
	inc := s.publisher(req)
	if inc == nil {
		resp.Ended = true
		return resp
	}
	resp.LingerMs, resp.ChangesDeferred = s.lingerMs(), inc.ChangesTaken < req.Number
	resp.Latest = inc.Last.Number
	if inc.Renewed >= req.Number && !tooOldToCompare(req, inc.Last) {
		resp.Renewed = inc.LateMs == 0
		if !resp.Renewed {
			resp.PartMs, resp.PartAfter = uint32(timing.Lease.Milliseconds())-inc.LateMs, inc.Echoed
		}
	}
	s.tellCancels(req, resp)
	s.tellPauses(req, resp)
	return resp
}

func (s *State) lingerMs() uint32 {
	return uint32(min(time.Duration(len(s.live))*lingerPerWorker, maxLinger).Milliseconds())
}

func (s *State) closeRecords(inc *incarnation) {
	for r := range inc.records.all() {
		s.loseResult(inc, r)
		s.closeLiveRecord(inc, r)
	}
}

func (s *State) closeLiveRecord(inc *incarnation, r *record) {
	switch r.state() {
	case apiv1.State_accepted, apiv1.State_running:
		s.lose(inc, r)
	case apiv1.State_lost:
		if !inc.InDoubt {
			s.loseForSure(inc, r)
		}
	}
}

// hasOpenRecords reports whether the feed has yet to be told what became of some sandbox.
func (inc *incarnation) hasOpenRecords() bool {
	for r := range inc.records.all() {
		if !r.closed() {
			return true
		}
	}
	return false
}

// quiet reports whether a worker has been silent while the ledger was listening.
func (s *State) quiet(inc *incarnation) bool {
	return s.appliedAt.Sub(inc.renewedAt) > timing.QuietAfter && s.appliedAt.Sub(s.resumedAt) > timing.QuietAfter
}

// publishedAge bounds how old a live incarnation's published state is. The cell's clock stops while the whole ledger
// is down, and a publish can be held up for any time. So a replica knows no bound until the worker has echoed a publish
// that this replica applied after it had caught up.
func (s *State) publishedAge(inc *incarnation, now time.Time) time.Duration {
	if s.caughtUpAt.IsZero() || inc.appliedAt[0].Before(s.caughtUpAt) {
		return math.MaxInt64
	}
	arrivedMs := inc.Arrivals[0].AtMs
	return time.Duration(s.ClockMs(now)-arrivedMs)*time.Millisecond + s.driftUntil(arrivedMs)
}

// driftUntil bounds how far this replica's clock was behind the one that dated an arrival. Entries keep the replicas'
// clocks together. One that has had none for a while, and then only old ones, has yet to make up what it lost meanwhile.
func (s *State) driftUntil(arrivedMs int64) time.Duration {
	if s.head.ClockMs >= s.resumedAtMs {
		return 0
	}
	return timing.ClockDrift(time.Duration(max(0, arrivedMs-s.pausedAtMs)) * time.Millisecond)
}

// stale reports whether what a live incarnation has published may be further behind than is promised.
func (s *State) stale(inc *incarnation, now time.Time) bool {
	return inc.Last.Stalled || s.startsLate(inc, now)
}

// startsLate reports whether the ledger may also lack some of its sandboxes. A disk that hangs holds up only their exits.
func (s *State) startsLate(inc *incarnation, now time.Time) bool {
	backlog := time.Duration(inc.Last.BacklogMs) * time.Millisecond
	return inc.Last.StartsLate || inc.Last.Bare || s.publishedAge(inc, now) > timing.StaleAfter-backlog
}

// AnyStale reports whether counts may be further behind than is promised. Any worker may have sandboxes of any run.
func (s *State) AnyStale(now time.Time) bool {
	return s.NeedsReindex() || s.Recovering() || s.mayLackOrphans() ||
		slices.ContainsFunc(s.live, func(inc *incarnation) bool { return s.stale(inc, now) })
}

// ListIsStale reports whether a list may lack sandboxes that it should have. Each that it has says whether it is stale.
func (s *State) ListIsStale(req *nodev1.ListRequest, now time.Time) bool {
	if req.State == apiv1.State_exited {
		return s.AnyStale(now)
	}
	return s.mayLackOrphans() || slices.ContainsFunc(s.live, func(inc *incarnation) bool { return s.startsLate(inc, now) })
}

// Lag bounds how far lists are behind, unless they are stale.
func (s *State) Lag(now time.Time) (lag time.Duration) {
	for _, inc := range s.live {
		lag = max(lag, min(s.publishedAge(inc, now), timing.StatusLag)+time.Duration(inc.Last.BacklogMs)*time.Millisecond)
	}
	return lag
}

// JustBack reports whether the replica has restarted, or its log has paused, so lately that its workers may have yet to be heard.
func (s *State) JustBack(now time.Time) bool {
	return !s.warm(now) || now.Sub(s.backAt) <= warmAfter
}

func (s *State) heardSinceCatchUp(inc *incarnation) bool {
	return !s.caughtUpAt.IsZero() && !inc.renewedAt.Before(s.caughtUpAt)
}

// warm reports whether the replica caught up long enough ago for every reachable worker to have been heard since. Until
// then, another replica may be able to answer more reads.
func (s *State) warm(now time.Time) bool {
	return !s.caughtUpAt.IsZero() && now.Sub(s.caughtUpAt) > warmAfter
}
