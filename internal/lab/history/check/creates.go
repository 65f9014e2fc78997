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
		j.require(exactlyOnce, len(losses) == 1, "the feed gave a loss twice", losses[0], losses[len(losses)-1])
		if bound[id] == nil {
			// A worker may give up on a candidate that no client heard of, but only under a fault.
			j.require(lossExplained, j.unsettled.touch(0, losses[0].At.Add(j.e)), "an unknown ID was lost before any fault", losses[0])
		}
	}
}

// replies applies P3 and P5 to the errors that a key's creates got.
func (j *judge) replies(s *sandbox) {
	onlyRefused := true
	for _, c := range s.creates {
		onlyRefused = onlyRefused && c.Code == apiv1.Error_refused
		wasBound := s.bound.Add(j.e) < c.Sent
		switch {
		case c.Purpose == history.Mismatch:
			excused := !wasBound || c.Code == apiv1.Error_unavailable && !j.calm(c.Sent, c.Returned)
			j.require(mismatchFails, c.Code == apiv1.Error_conflict || excused, "a different request did not get a conflict", s.accepted, c)
		case c.Code != history.OK:
			retryable := c.Retryable && (c.Code == apiv1.Error_refused || c.Code == apiv1.Error_unavailable)
			j.require(refusalRetryable, retryable, "a good request got an error that is not retryable", c)
		}
		if wasBound && c.Purpose != history.Mismatch {
			excused := c.Code == apiv1.Error_unavailable && !j.calm(c.Sent, c.Returned)
			j.require(retryFinds, c.Code == history.OK || excused, "a retry did not get the sandbox that its key had", s.accepted, s.proc, c)
		} else if j.calm(c.Sent, c.Returned) {
			j.require(answered, c.Code != apiv1.Error_unavailable, "a create's outcome was unknown, with no fault to explain it", c)
		}
	}
	if onlyRefused {
		j.require(refusalStartsNothing, s.id == "", "a key that was refused got a sandbox", s.offer, s.proc, first(s.delivered))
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

	if p == nil {
		ended := len(s.losses) > 0 || s.resultWith(apiv1.Reason_killed, apiv1.Reason_failed_to_start)
		j.require(acceptedRuns, ended || s.blind, "an accepted sandbox neither started nor visibly ended", c, first(s.delivered))
		if by := c.Returned.Add(startWithin + j.e); ended && !s.blind && !s.worker.troubled.touch(s.sent, by) {
			waited := len(s.losses) > 0 || s.resultWith(apiv1.Reason_killed) && !s.killedBy(by)
			j.require(notQueued, !waited, "an accepted sandbox was still waiting to start when it was lost or killed", c, first(s.delivered), first(s.losses))
		}
		return
	}
	j.require(acceptedRuns, p.Worker == c.Worker, "a sandbox ran on another worker than its reply gave", c, p)
	if !s.worker.troubled.touch(s.sent, p.Started.Add(j.e)) {
		j.require(notQueued, p.Started <= c.Returned.Add(startWithin+j.e), "an accepted sandbox waited to start", c, p)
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
