package state

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/results/feedindex"
	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A worker kills all of a run's sandboxes that it has when it hears of the cancellation. It cannot tell which were created
// first, since creates do not pass through the ledger. Two things make a cancellation spare the sandboxes created after it
// returns: its caller waits until every worker has heard of it or is gone, and no copy of its request can take effect
// after that. See journal/killing-a-run.md.

const (
	// cancelWindow is far shorter than its caller waits, so a request cannot take effect after that has given up.
	cancelWindow = timing.CancelWindow
	// cancelMemory is the least that a cancellation is remembered, in case its call is retried.
	cancelMemory = time.Minute
	// The names in one answer. Those of a renewal fit its first packets, and the memory that every call has.
	renewalNoticeBytes, bulkNoticeBytes = 2 << 10, 256 << 10
	noticeOverheadBytes                 = 3
	// maxOldCancels bounds the nonces that a run keeps of the cancellations that have expired.
	maxOldCancels = 64
	// maxKillingRuns bounds what is kept of one worker's list.
	maxKillingRuns = 1024
	// A worker that can keep its lease hears of a cancellation within hearWithin, unless it needs a bulk publish for that.
	hearWithin = timing.LostAfter
)

type cancelKey struct {
	run   string
	nonce uint64
}

func cancelKeyOf(req *nodev1.CancelRunRequest) cancelKey {
	return cancelKey{req.GetRun(), req.GetNonce()}
}

// Cancels counts the run cancellations so far.
func (s *State) Cancels() uint64 { return s.head.CancelsDropped + uint64(len(s.head.Cancels)) }

// Now returns the moment that a cancellation, which is about to be requested, gives as its beginning.
func (s *State) Now(now time.Time) *nodev1.Moment {
	return &nodev1.Moment{ClockMs: s.ClockMs(now), Cancels: s.Cancels()}
}

// cancelsAfter returns the cancellations that follow the first so many.
func (s *State) cancelsAfter(count uint64) []*ledgerv1.Cancel {
	return s.head.Cancels[min(max(count, s.head.CancelsDropped), s.Cancels())-s.head.CancelsDropped:]
}

func (s *State) cancelRun(req *nodev1.CancelRunRequest) {
	if s.CancelNumber(req) != 0 || s.KnowsOfKill(&nodev1.KeptKill{Cell: uint32(s.cfg.Cell), Run: req.Run, Nonce: req.Nonce}) ||
		s.head.ClockMs-req.Began.GetClockMs() > cancelWindow.Milliseconds() {
		return
	}
	// A cancellation of this run that was logged after this one began has already covered it. Workers are not told again,
	// since that one's caller may be using the run anew.
	cancel := &ledgerv1.Cancel{Request: req, AtMs: s.steadyMs(), Overtaken: s.latestCancels[req.Run] > req.Began.GetCancels()}
	if req.Resume != nil && s.head.Map != nil && !s.AwaitsFirstPanel() { // until then its map may lack cells
		cancel.Cells = new(uint32(len(s.head.Map.Cells)))
	}
	s.abandonKills(req.Resume)
	s.endPause(cancel)
	s.addCancel(cancel)
}

func (s *State) addCancel(c *ledgerv1.Cancel) {
	s.head.Cancels = append(s.head.Cancels, c)
	s.indexCancel(c, s.Cancels())
}

// cancelOf returns nil unless some attempt of a call has been logged.
func (s *State) cancelOf(run string, nonce uint64) *ledgerv1.Cancel {
	if number := s.cancelNumbers[cancelKey{run, nonce}]; number != 0 {
		return s.cancelsAfter(number - 1)[0]
	}
	return nil
}

// abandonKills logs as done the kills that a call names, so that no copy of them does anything more.
func (s *State) abandonKills(call *nodev1.SetRunPausedRequest) {
	for _, nonce := range call.GetAbandonedKills() {
		if s.cancelOf(call.Run, nonce) == nil {
			s.addCancel(&ledgerv1.Cancel{Request: &nodev1.CancelRunRequest{Run: call.Run, Nonce: nonce}, AtMs: s.steadyMs(), Overtaken: true})
		}
		s.cancelOf(call.Run, nonce).Cells = new(uint32(0))
	}
}

func (s *State) indexCancel(c *ledgerv1.Cancel, number uint64) {
	s.cancelNumbers[cancelKeyOf(c.Request)] = number
	if resume := c.Request.GetResume(); resume != nil {
		s.killResumes[c.Request.Run] = append(s.killResumes[c.Request.Run], resume)
	}
	if !c.Overtaken {
		s.latestCancels[c.Request.GetRun()] = number
		s.latestKills[feedindex.Fingerprint(c.Request.GetRun())] = number
	}
}

// tellCancels puts in an answer the cancellations that its worker has yet to hear of. If they would hold up a renewal, it
// gets none. It fetches them with a bulk publish instead.
func (s *State) tellCancels(req *nodev1.PublishRequest, resp *nodev1.PublishResponse) {
	room := renewalNoticeBytes
	if req.Bulk {
		room = bulkNoticeBytes
	}
	cancels := s.cancelsAfter(req.Cancels)
	for len(cancels) > 0 && room > 0 {
		if c := cancels[0]; !c.Overtaken {
			resp.CancelledRuns = append(resp.CancelledRuns, c.Request.Run)
			room -= len(c.Request.Run) + noticeOverheadBytes
		}
		cancels = cancels[1:]
	}
	resp.Cancels, resp.MoreCancels = s.Cancels()-uint64(len(cancels)), len(cancels) > 0
	if resp.MoreCancels && !req.Bulk {
		resp.CancelledRuns, resp.Cancels = nil, req.Cancels
	}
}

// CancelNumber answers a cancellation that has been applied. They count from 1, and 0 means too late.
func (s *State) CancelNumber(req *nodev1.CancelRunRequest) uint64 {
	return s.cancelNumbers[cancelKeyOf(req)]
}

// KillProgress is how far the workers have got with all cancellations. It takes one pass over the
// workers, and then answers for any number of runs, until the state changes.
type KillProgress struct {
	heardByAll uint64
	killing    map[uint32]int // by fingerprint: a run that shares one only waits longer
}

// KillProgress returns the present progress. A silent worker holds it up until its verdict, since it may still be
// accepting sandboxes.
func (s *State) KillProgress() KillProgress {
	p := KillProgress{s.cancelsHeardByAll(), s.killing}
	if s.lastLifeMayRun() {
		p.heardByAll = 0 // the last life's workers hear of nothing, and only their fences kill their sandboxes
	}
	return p
}

// hearKills takes a worker's word on the cancellations that it has heard of, and the runs that it is still killing. If
// those are too many to keep, it is as if it had yet to hear, and callers wait until it has killed some.
func (s *State) hearKills(inc *incarnation, req *nodev1.PublishRequest) {
	if len(req.KillingRuns) > maxKillingRuns {
		return
	}
	s.countKilling(inc, -1)
	neverTold := func(run uint32) bool { return s.latestKills[run] <= inc.CancelsBefore }
	inc.Last.Cancels, inc.Last.KillingRuns = max(req.Cancels, inc.CancelsBefore), slices.DeleteFunc(slices.Clone(req.KillingRuns), neverTold)
	s.countKilling(inc, 1)
}

// holdsKillsUp reports whether a worker has kept a cancellation waiting for too long. Its lease is then not renewed, so its fence
// kills its sandboxes and its verdict ends the wait. Otherwise one that has been taken over could make callers wait for ever.
func (s *State) holdsKillsUp(inc *incarnation, req *nodev1.PublishRequest) bool {
	nextIsOlder := func(count uint64, age time.Duration) bool {
		next := s.cancelsAfter(count)
		return len(next) > 0 && s.age(next[0].AtMs) > age
	}
	return !req.Bulk && !req.Bare && nextIsOlder(req.Cancels, hearWithin) || nextIsOlder(inc.Last.Cancels, timing.CancelWithin) ||
		slices.ContainsFunc(inc.Last.KillingRuns, func(run uint32) bool { return nextIsOlder(s.latestKills[run]-1, timing.CancelWithin) })
}

// countKilling adds a live worker's runs to those that are being killed, or takes them away.
func (s *State) countKilling(inc *incarnation, by int) {
	for _, run := range inc.Last.KillingRuns {
		s.killing[run] += by
		if s.killing[run] == 0 {
			delete(s.killing, run)
		}
	}
}

// CarriedOut reports whether every worker has heard of a run's cancellation and done its killing.
func (p KillProgress) CarriedOut(run string, number uint64) bool {
	return number <= p.heardByAll && p.killing[feedindex.Fingerprint(run)] == 0
}

func (s *State) cancelsHeardByAll() uint64 {
	heard := s.Cancels()
	for _, inc := range s.live {
		heard = min(heard, inc.Last.Cancels)
	}
	return heard
}

// Workers counts the live incarnations, each of which is told of every cancellation.
func (s *State) Workers() int { return len(s.live) }

func (s *State) expireCancels(retention time.Duration) {
	heard := s.cancelsHeardByAll()
	for s.head.CancelsDropped < heard && s.age(s.head.Cancels[0].AtMs) > max(cancelMemory, retention) {
		req := s.head.Cancels[0].Request
		if run := feedindex.Fingerprint(req.Run); s.latestKills[run] == s.head.CancelsDropped+1 {
			if s.killing[run] > 0 {
				return
			}
			delete(s.latestKills, run)
		}
		s.head.Cancels[0], s.head.Cancels = nil, s.head.Cancels[1:]
		s.head.CancelsDropped++
		delete(s.cancelNumbers, cancelKeyOf(req))
		s.forgetResume(req)
		if run := s.runs[req.Run]; run != nil && req.Resume != nil { // another cell may keep a copy of it for this one
			run.OldCancels = append(run.OldCancels[max(0, len(run.OldCancels)+1-maxOldCancels):], req.Nonce)
		}
		if s.latestCancels[req.Run] == s.head.CancelsDropped {
			delete(s.latestCancels, req.Run)
		}
	}
}

func (s *State) forgetResume(oldest *nodev1.CancelRunRequest) {
	switch resumes := s.killResumes[oldest.Run]; {
	case oldest.Resume == nil:
	case len(resumes) == 1:
		delete(s.killResumes, oldest.Run)
	default:
		s.killResumes[oldest.Run] = resumes[1:]
	}
}
