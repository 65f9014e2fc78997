package check

import (
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

// identity applies P2, and P3 within one key.
func (j *judge) identity(s *sandbox) {
	for _, c := range s.creates {
		if c.Code == history.OK && c != s.accepted {
			j.require(oneID, c.ID == s.id && c.Worker == s.accepted.Worker, "two replies name different sandboxes for one key", s.accepted, c)
		}
	}
	for _, p := range s.procs {
		switch {
		case p == s.proc:
			j.holds(oneProcess, true)
			j.require(oneID, p.ID == s.id, "a key ran under another ID than its reply gave", s.accepted, p)
		case p.ID == s.proc.ID:
			j.require(oneProcess, false, "an ID started twice", s.proc, p)
		default:
			j.require(oneID, false, "a key started twice", s.proc, p)
		}
	}
}

// ids applies the rules that need all that is said of one ID, whatever its key.
func (j *judge) ids(b *bucket) {
	bound := make(map[string]*history.Binding, len(b.bindings)/2)
	for _, next := range b.bindings {
		if earlier := bound[next.ID]; earlier == nil {
			bound[next.ID] = next
		} else {
			j.require(distinctIDs, earlier.Key == next.Key, "two keys share an ID", earlier, next)
		}
	}
	for _, id := range j.lostIn[b.number] {
		losses := j.losses[id]
		j.holds(exactlyOnce, true)
		for i, again := range losses[1:] {
			j.require(exactlyOnce, j.startedOver(again.Run, losses[i].At, again.At), "the feed gave a loss twice", losses[0], again)
		}
		if bound[id] == nil {
			j.require(lossExplained, j.mayHaveOrphaned(losses[0].At), "an unknown ID was lost, and no fault explains it", losses[0])
		}
	}
}

// mayHaveOrphaned says whether some worker may lately have given up on a candidate that no client
// heard of, so that it is reported lost at t.
func (j *judge) mayHaveOrphaned(t history.Time) bool {
	return slices.ContainsFunc(slices.Concat(j.anywhere.crashes, j.anywhere.fences), func(f interval) bool {
		return f.from <= t.Add(j.e) && t <= j.lossDue(j.anywhere, lastDeath(f), false)
	})
}

// replies applies P3 and P5 to the errors that a key's creates got.
func (j *judge) replies(s *sandbox) {
	onlyRefused := true
	for _, c := range s.creates {
		onlyRefused = onlyRefused && c.Code == apiv1.Error_refused
		wasBound := s.bound.Add(j.e) < c.Sent
		mayFail := j.mayFailCreate(s, c, wasBound)
		excused := mayFail && c.Code == apiv1.Error_unavailable
		switch {
		case c.Purpose == history.Mismatch:
			j.require(mismatchFails, c.Code == apiv1.Error_conflict || !wasBound || excused, "a different request did not get a conflict", s.accepted, c)
		case c.Code != history.OK:
			retryable := c.Retryable && (c.Code == apiv1.Error_refused || c.Code == apiv1.Error_unavailable)
			j.require(refusalRetryable, retryable, "a good request got an error that is not retryable", c)
		}
		if wasBound && c.Purpose != history.Mismatch {
			j.require(retryFinds, c.Code == history.OK || excused, "a retry did not get the sandbox that its key had", s.accepted, s.proc, c)
		} else if !mayFail {
			j.require(answered, c.Code != apiv1.Error_unavailable, "a create's outcome was unknown, with no fault to explain it", c)
		}
	}
	if onlyRefused {
		j.require(refusalStartsNothing, s.id == "", "a key that was refused got a sandbox", s.offer, s.proc, first(s.delivered))
	}
}

// answerTimes applies P5's bound on the time to an answer of any kind. Only a fault of the scheduler itself excuses it.
func (j *judge) answerTimes(key *sandbox) {
	for _, c := range key.creates {
		inTime := c.Returned.Sub(c.Sent) <= answerWithin || j.during(c.Sent, c.Returned, j.toScheduler[j.schedulerCalled(c.Scheduler)])
		j.require(answeredInTime, inTime, "a create was answered late, and its scheduler had no fault", c)
	}
}

// acceptance applies P1, and P5's bound on the time to start.
func (j *judge) acceptance(s *sandbox) {
	c, p := s.accepted, s.proc
	if c == nil {
		return
	}
	gone, ok := s.worker.absent.find(s.sent, s.sent)
	impossible := ok && gone.from.Add(j.e) < s.sent && c.Returned.Add(j.e) < gone.until
	j.require(acceptedFirst, !impossible, "a new key was accepted in the name of a worker that was stopped or cut off", gone.cause, c)
	if cut, ok := s.worker.silent.find(s.sent, s.sent); ok && cut.from.Add(fenceAfter+j.e) < s.sent {
		j.require(fenced, c.Returned.Add(j.e) >= cut.until, "a worker accepted a new key after 10 s without publishing", cut.cause, c)
	}

	startBy := j.doneBy(s.worker, s.sent, c.Returned, startWithin+j.e)
	if p == nil {
		ended := len(s.losses) > 0 || s.resultWith(apiv1.Reason_killed, apiv1.Reason_failed_to_start)
		j.require(acceptedRuns, ended || s.blind, "an accepted sandbox neither started nor visibly ended", c, first(s.delivered))
		if !ended || s.blind || j.mayHaveTaken(s, startBy) {
			return
		}
		if len(s.losses) > 0 && j.mayHaveAbandoned(s, first(s.losses).At) {
			j.abandonedInTime(s)
			return
		}
		waited := len(s.losses) > 0 || s.resultWith(apiv1.Reason_killed) && !s.killedBy(startBy)
		j.require(notQueued, !waited, "an accepted sandbox was still waiting to start when it was lost or killed", c, first(s.delivered), first(s.losses))
		return
	}
	j.require(acceptedRuns, p.Worker == c.Worker, "a sandbox ran on another worker than its reply gave", c, p)
	j.require(notQueued, p.Started <= startBy, "an accepted sandbox waited to start", s.fault(), c, p)
}

// abandonedInTime bounds the wait of a sandbox whose worker could not learn that it had won its key.
func (j *judge) abandonedInTime(s *sandbox) {
	due := j.knownBy(s.worker, s.bound.Add(decideWithin))
	for _, r := range s.reads {
		waits := r.Code == history.OK && r.State != apiv1.State_lost
		j.require(notQueued, r.Sent <= due || !waits, "an undecided sandbox was not given up after 15 s", s.accepted, r)
	}
}

// outcome returns the last try of the offer and its failovers, or the one that succeeded.
func (s *sandbox) outcome() *history.Create {
	last := s.offer
	for _, c := range s.creates[slices.Index(s.creates, s.offer):] {
		if c.Purpose == history.Failover && last.Code != history.OK && c.Intended == s.offer.Intended {
			last = c
		}
	}
	return last
}
