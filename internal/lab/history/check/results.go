package check

import (
	"slices"

	"github.com/swarmbox/swarmbox/internal/lab/history"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
)

const killedExitCode = 128 + 9

// results applies P10 to what was read.
func (j *judge) results(s *sandbox) {
	for _, l := range s.losses {
		j.require(reachesFeed, l.Run == s.offer.Run, "a loss is in another run's feed", s.offer, l)
	}
	r := first(s.delivered)
	if r == nil {
		return
	}
	j.holds(exactlyOnce, true)
	for i, again := range s.delivered[1:] {
		same := *again
		same.At = r.At
		j.require(exactlyOnce, same == *r && j.startedOver(r.Run, s.delivered[i].At, again.At), "the feed gave a result twice", r, again)
	}
	if why := j.wrongResult(s, r); !j.holds(resultIsTrue, why == "") {
		j.broke(resultIsTrue, why, s.offer, s.proc, r)
	}
	for _, again := range s.again {
		switch {
		case again.Code == history.OK:
			same := *again
			same.At, same.Again = r.At, false
			j.require(resultStays, same == *r, "a result changed", r, again)
		case again.At < r.At:
		case again.Code == apiv1.Error_expired: // A result is kept by ID only as long as its status is.
			kept := s.lastSignOfLife().Add(min(j.retention, j.resultRetention))
			j.require(resultStays, again.At.Add(j.e) > kept, "a result expired within its retention", s.proc, r, again)
		case again.Code == apiv1.Error_result_lost:
			j.require(resultStays, j.damaged(s, again.At), "a result is said to be spoiled, and no fault damaged it", r, again)
		case again.Code == apiv1.Error_unavailable:
			j.require(resultStays, j.during(again.At, again.At, j.noFeed), "a result could not be read again, with no fault to explain it", r, again)
		default:
			j.require(resultStays, false, "a result that had been read is gone", r, again)
		}
	}
}

// wrongResult says what is wrong with a result, if anything.
func (j *judge) wrongResult(s *sandbox, r *history.Result) string {
	p := s.proc
	switch {
	case r.ID != s.id || r.Run != s.offer.Run:
		return "a result has another ID or run than its key's"
	case r.Reason == apiv1.Reason_failed_to_start:
		// Its stderr is the platform's.
	case !r.Intact || r.Bytes > s.offer.ResultBytes:
		return "a result's bytes are not what the payload wrote"
	case r.Reason == apiv1.Reason_completed && (r.Bytes < s.offer.ResultBytes || r.Nonce == 0):
		return "a result is cut short"
	case r.Nonce != 0 && (p == nil && !s.blind || p != nil && p.Nonce != r.Nonce):
		return "a result came from a process that no observer saw"
	case p != nil && p.Alive > r.At.Add(j.e):
		return "a result was read while its process, or a descendant, was alive"
	}
	return j.wrongExit(s, r.Reason, r.ExitCode, r.At)
}

// wrongExit says why an exit that was reported at some time cannot be true, if it cannot.
func (j *judge) wrongExit(s *sandbox, reason apiv1.Reason, code int32, at history.Time) string {
	finished := s.proc != nil && s.proc.Finished != 0
	switch reason {
	case apiv1.Reason_completed:
		if !finished && !s.blind {
			return "a process that did not finish is said to have completed"
		}
		if code != s.offer.ExitCode {
			return "the exit code is not the payload's"
		}
	case apiv1.Reason_killed:
		if !s.killedBy(at.Add(j.e)) {
			return "a sandbox that no client killed is said to have been killed"
		}
		if code != killedExitCode && !((finished || s.blind) && code == s.offer.ExitCode) {
			return "a killed sandbox has the exit code of a normal end"
		}
	case apiv1.Reason_failed_to_start:
		if s.proc != nil || !j.during(s.sent, min(at, s.bound.Add(startWithin)), s.worker.faults.maybe(drags)) {
			return "a sandbox that did start, or had no reason not to, is said to have failed to start"
		}
	default:
		return "the payload cannot end for the reason " + reason.String()
	}
	return ""
}

// delivery applies P10 to what should have been read.
func (j *judge) delivery(s *sandbox) {
	w, r, l := s.worker, first(s.delivered), first(s.losses)
	exit, witness := j.recorded(s)
	if witness != nil {
		due := j.storedBy(w, exit, resultWithin)
		switch {
		case r != nil:
			j.require(resultInTime, r.At <= due, "a result was read over 60 s late", witness, s.fault(), r)
		case l != nil && (j.storedBy(w, exit, shipWithin) >= forever || j.mayHaveErased(s, exit) || j.damaged(s, forever)):
		case l == nil && due > j.meta.End:
			// Whether the readers stopped too soon is for the rule below.
		case due > j.meta.End:
			j.require(resultInTime, false, "a recorded exit had not been read when the readers stopped, before it was due", witness, s.fault(), l)
		default:
			j.require(resultInTime, false, "a recorded exit was never read", witness, s.fault(), l)
		}
	}

	// Readers need not wait for a sandbox that no client heard of, until it is due.
	due := forever
	if p := s.proc; p != nil && p.Gone != 0 {
		due = j.lossDue(w, p.Gone, j.knownBy(w, p.Started) <= p.Gone)
	} else if p == nil && !s.blind {
		due = j.lossDue(w, w.slowed.after(s.bound, startWithin), false)
	}
	if r == nil && l == nil && (s.accepted == nil && due > j.meta.End || j.noReading.touch(forever, forever)) {
		return
	}
	j.require(reachesFeed, r != nil || l != nil, "an accepted ID never reached the feed", s.accepted, s.proc, s.fault())
	if r == nil && l != nil && !l.Exited {
		j.require(reachesFeed, l.At <= due, "a loss reached the feed over 60 s late", s.proc, s.fault(), l)
	}
}

// lossDue returns when the loss of a sandbox that was gone at t must be in the feed. Only the
// witnesses know of one that was never published.
func (j *judge) lossDue(w *worker, t history.Time, published bool) history.Time {
	obstacles := w.lossObstacles
	if !published {
		obstacles = union(obstacles, j.noWitness)
	}
	return min(obstacles.clearFrom(t, resultWithin).Add(resultWithin), obstacles.lingering(aftermath).after(t, resultWithin)).Add(j.e)
}

func (s *sandbox) firstReadExited() (first *history.Read) {
	for _, r := range s.reads {
		if r.Code == history.OK && r.State == apiv1.State_exited && (first == nil || r.Returned < first.Returned) {
			first = r
		}
	}
	return first
}

// recorded returns the time of an exit that the worker has surely recorded, and what shows it.
// It returns no record if there was none.
func (j *judge) recorded(s *sandbox) (exit history.Time, witness history.Record) {
	exit = forever
	if r := s.firstReadExited(); r != nil {
		exit, witness = r.Returned, r
	}
	if l := first(s.losses); l != nil && l.Exited && l.At < exit {
		exit, witness = l.At, l
	}
	p := s.proc
	if p == nil || p.Gone == 0 {
		return exit, witness
	}
	if len(s.delivered) > 0 || p.Finished != 0 && j.undisturbed(s.worker, p.Finished) && !j.racedNewLife(s.worker, p) {
		witness = p
	}
	return min(exit, p.Gone), witness
}

// undisturbed says whether a worker had a second in which to record an exit at t. A cut does not
// stop it from recording, until the fence may have come.
func (j *judge) undisturbed(w *worker, t history.Time) bool {
	return !j.touches(w.halted, t, recordWithin) && !slices.ContainsFunc(w.fences, func(i interval) bool {
		return t.Add(recordWithin+j.e) > i.from.Add(earliestFence) && t < i.until.Add(maxStatusLag)
	})
}
