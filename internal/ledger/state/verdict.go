package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// This file decides when an incarnation ends. models/lease.pml checks its rules.
//
// A renewal is an entry of the log, so it waits for disks. A worker whose publish is unanswered therefore also asks for an
// extension, which is a linearizable read and waits for none. It is granted unless the log has made the incarnation a suspect.
// That entry is the quorum's promise to extend no more, and outlasts any restart. Every extension was asked for before it was
// committed, so a verdict waits for two things: the last renewal's lease, and one extension's length after the suspicion.
// A renewal lifts the suspicion, and voids any verdict that was proposed before it.
//
// A ledger that could not commit suspects late. Each replica then logs when it was last asked, and once all have, the wait counts
// from the latest of those times.

// A silence is logged once it has outlasted logSilenceAfter, and again each time that it has grown by logSilenceEvery.
const logSilenceAfter, logSilenceEvery = 2 * timing.PublishEvery, timing.PublishEvery

// carrySilenceEvery takes the place of both in a replica's first seconds.
const carrySilenceEvery = timing.CommitTime

// AskedToExtend reports whether a worker may have an extension, as far as this state knows, and puts off its suspicion if so.
// A worker that cannot hear, or that the log is getting on without, must come to its fence and its verdict on time.
func (s *State) AskedToExtend(req *nodev1.PublishRequest, now time.Time) bool {
	inc := s.publisher(req)
	if inc == nil || s.sinceHeard(req, now) > timing.EchoAge || s.quiet(inc) || now.Sub(inc.renewedAt) > timing.ExtendWithin {
		return false
	}
	for { // requests run side by side, and the time must never go back
		if last := inc.askedAt.Load(); last != nil && !now.After(*last) || inc.askedAt.CompareAndSwap(last, &now) {
			return true
		}
	}
}

// Suspicions says whose extensions an entry of the log may end.
type Suspicions struct {
	all          bool
	incarnations []uint32 // in order
}

// Include reports whether the entry may end this incarnation's.
func (s Suspicions) Include(incarnation uint32) bool {
	_, found := slices.BinarySearch(s.incarnations, incarnation)
	return s.all || found
}

// SuspicionsIn reads an entry that has not been applied.
func SuspicionsIn(entry []byte) (s Suspicions) {
	batch, err := ReadEntry(entry)
	s.all = err != nil
	for _, c := range batch.GetCommands() {
		switch {
		case c.Found != 0 || c.AcceptRollback != nil:
			s.all = true
		case c.Silence.GetSuspects():
			s.incarnations = append(s.incarnations, c.Silence.Incarnation)
		case c.Join != nil:
			s.incarnations = append(s.incarnations, c.Join.Previous)
		case c.Publish.GetRequest().GetLeaving():
			s.incarnations = append(s.incarnations, c.Publish.Request.Incarnation)
		}
	}
	slices.Sort(s.incarnations)
	return s
}

// Extends reports whether an extension is granted. The state must have any suspicion that was committed before it was asked for.
func (s *State) Extends(req *nodev1.PublishRequest) bool {
	inc := s.publisher(req)
	return inc != nil && !inc.Suspect && !s.RolledBack()
}

// choreDelay lets the leader propose first.
func choreDelay(leader bool) time.Duration {
	if leader {
		return 0
	}
	return timing.FollowerDelay
}

func (s *State) verdicts(now time.Time, leader bool) (commands []*ledgerv1.Command) {
	for _, inc := range s.live {
		if s.verdictDue(inc, now.Add(-choreDelay(leader))) {
			commands = append(commands, &ledgerv1.Command{Verdict: &ledgerv1.Verdict{Incarnation: inc.number(), Renewed: inc.Renewed}})
		}
	}
	return commands
}

func (s *State) verdictDue(inc *incarnation, now time.Time) bool {
	silence := now.Sub(inc.renewedAt)
	return inc.extensionsAreOver(now) &&
		(silence >= timing.LostAfter || silence >= timing.HurriedLostAfter && (inc.Retired || s.publishedAge(inc, now) >= timing.HurryAge))
}

func (inc *incarnation) extensionsAreOver(now time.Time) bool {
	return inc.Suspect && now.Sub(inc.suspectedAt) >= timing.SuspectFor
}

func (s *State) verdict(v *ledgerv1.Verdict) {
	if inc := s.liveIncarnation(v.Incarnation); inc != nil && inc.Renewed == v.Renewed {
		s.end(inc)
		s.awaitOrphans()
	}
}

// silences returns the commands that make suspects, and log how long workers have been silent. A replica counts by its own
// clock, so without them each restart would begin the counts again, and put the verdict off.
func (s *State) silences(now time.Time, leader bool) (commands []*ledgerv1.Command) {
	for _, inc := range s.live {
		if silence := cmp.Or(s.unaskedToLog(inc, now), inc.silenceToLog(now, choreDelay(leader)), s.silenceToCarry(inc, now)); silence != nil {
			commands = append(commands, &ledgerv1.Command{Silence: silence})
		}
	}
	return commands
}

// unaskedToLog returns nil unless a late suspicion holds a verdict up, and this replica has yet to say when it was last asked.
// It knows nothing of what was asked before it caught up.
func (s *State) unaskedToLog(inc *incarnation, now time.Time) *ledgerv1.Silence {
	_, said := inc.unaskedSince[uint32(s.cfg.Replica)]
	if !inc.Suspect || said || !s.HasCaughtUp() || inc.extensionsAreOver(now) || inc.suspectedAt.Sub(inc.renewedAt) <= timing.HurriedLostAfter-timing.SuspectFor {
		return nil
	}
	unasked := &ledgerv1.Unasked{Replica: uint32(s.cfg.Replica), Ms: inc.sinceAskedOr(s.caughtUpAt, now).Milliseconds()}
	return &ledgerv1.Silence{Incarnation: inc.number(), Renewed: inc.Renewed, Unasked: unasked}
}

// sinceAskedOr returns the time since the worker last asked this replica for an extension, or since t if that is later.
func (inc *incarnation) sinceAskedOr(t, now time.Time) time.Duration {
	if asked := inc.askedAt.Load(); asked != nil && asked.After(t) {
		t = *asked
	}
	return now.Sub(t)
}

func (s *State) noteUnasked(inc *incarnation, unasked *ledgerv1.Unasked, now time.Time) {
	if inc.unaskedSince == nil {
		inc.unaskedSince = map[uint32]time.Time{}
	}
	inc.unaskedSince[unasked.Replica] = now.Add(-milliseconds(unasked.Ms))
	if len(inc.unaskedSince) == s.cfg.Replicas {
		inc.suspectedAt = earlier(inc.suspectedAt, slices.MaxFunc(slices.Collect(maps.Values(inc.unaskedSince)), time.Time.Compare))
	}
}

// silenceToLog returns nil if nothing is due.
func (inc *incarnation) silenceToLog(now time.Time, delay time.Duration) *ledgerv1.Silence {
	silence, unheard := now.Sub(inc.renewedAt), inc.sinceAskedOr(inc.renewedAt, now)
	suspects := !inc.Suspect && unheard >= timing.SuspectAfter+delay
	grown := unheard >= logSilenceAfter && silence >= max(logSilenceAfter, milliseconds(inc.SilentMs)+logSilenceEvery)+delay
	verdictIsNear := silence >= timing.HurriedLostAfter && inc.extensionsAreOver(now.Add(logSilenceEvery)) // an entry could hold it up
	if !suspects && (!grown || verdictIsNear) {
		return nil
	}
	return inc.silence(now, suspects)
}

// silenceToCarry is for a replica that has just started, and may stop again before anything else is due. The cell's clock
// only picks the workers. What is logged is what the replica has measured.
func (s *State) silenceToCarry(inc *incarnation, now time.Time) *ledgerv1.Silence {
	longSilent := milliseconds(s.ClockMs(now)-inc.Arrivals[len(inc.Arrivals)-1].AtMs) >= timing.QuietAfter
	grown := now.Sub(inc.renewedAt) >= milliseconds(inc.SilentMs)+carrySilenceEvery
	if !s.HasCaughtUp() || s.warm(now) || !longSilent || !grown || inc.extensionsAreOver(now) && now.Sub(inc.renewedAt) >= timing.LostAfter {
		return nil
	}
	return inc.silence(now, false)
}

func (inc *incarnation) silence(now time.Time, suspects bool) *ledgerv1.Silence {
	logged := &ledgerv1.Silence{Incarnation: inc.number(), Renewed: inc.Renewed, Ms: now.Sub(inc.renewedAt).Milliseconds(), Suspects: suspects}
	if inc.Suspect {
		logged.SuspectMs = now.Sub(inc.suspectedAt).Milliseconds()
	}
	return logged
}

func milliseconds(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

// noteSilence counts from now the times that were measured earlier, so no verdict comes sooner than their proposer's would.
func (s *State) noteSilence(silence *ledgerv1.Silence, now time.Time) {
	inc := s.liveIncarnation(silence.Incarnation)
	if inc == nil {
		return
	}
	if silence.Suspects && (inc.Renewed == silence.Renewed || inc.LateMs > 0) {
		inc.suspect(now)
	}
	if inc.Renewed != silence.Renewed {
		return
	}
	inc.SilentMs, inc.SuspectMs = max(inc.SilentMs, silence.Ms), max(inc.SuspectMs, silence.SuspectMs)
	inc.renewedAt = earlier(inc.renewedAt, now.Add(-milliseconds(inc.SilentMs)))
	inc.suspectedAt = earlier(inc.suspectedAt, now.Add(-milliseconds(inc.SuspectMs)))
	if silence.Unasked != nil && inc.Suspect {
		s.noteUnasked(inc, silence.Unasked, now)
	}
}

func earlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}

func (inc *incarnation) suspect(now time.Time) {
	if !inc.Suspect {
		inc.Suspect, inc.suspectedAt = true, now
	}
}

// resumeCounts is for an incarnation that has been restored from a checkpoint.
func (inc *incarnation) resumeCounts(now time.Time) {
	inc.renewedAt, inc.suspectedAt = now.Add(-milliseconds(inc.SilentMs)), now.Add(-milliseconds(inc.SuspectMs))
}

// onlySilences reports whether an entry says nothing but that workers are silent.
func onlySilences(batch *ledgerv1.Batch) bool {
	return len(batch.Commands) > 0 && !slices.ContainsFunc(batch.Commands, func(c *ledgerv1.Command) bool { return c.Silence == nil })
}

// retire is for an incarnation whose worker says that its sandboxes are dead. A clone of a running machine says so just as its
// original would, so the verdict still waits for the lease. But nothing renews that any more.
func (s *State) retire(inc *incarnation, now time.Time) {
	inc.Retired = true
	inc.suspect(now)
}

// serving returns the live incarnations that are not retired.
func (s *State) serving() []*incarnation {
	return slices.DeleteFunc(slices.Clone(s.live), (*incarnation).GetRetired)
}

// end closes all of an incarnation's sandboxes, and tells their feeds.
func (s *State) end(inc *incarnation) {
	inc.Ended, inc.EndedMs = true, s.steadyMs()
	s.countKilling(inc, -1)
	inc.Last.KillingRuns = nil
	s.live = slices.DeleteFunc(s.live, func(other *incarnation) bool { return other == inc })
	if inc.Suspect { // every verdict's is, but for those in a log of 0.4.0
		for r := range inc.records.all() {
			s.closeLiveRecord(inc, r)
		}
		s.awaitResults(inc)
	} else {
		s.closeRecords(inc)
	}
}
