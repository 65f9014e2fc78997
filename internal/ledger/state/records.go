package state

import (
	"bytes"
	"time"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A record is one sandbox. A cell holds millions, so it is small and has no pointers.
type record struct {
	seq      uint64
	key      sandbox.Key
	specHash uint64
	run      uint32
	// Where its result is. Segment 0 means nowhere yet. While the sandbox lives, offset has the low bits of
	// the number of the log's entry that recorded it.
	segment, offset, length uint32
	size                    uint32 // once decoded
	// When it was lost, or its result was stored or given up on, in seconds of the cell's clock. Once it has expired, when that was.
	// Until it is closed, when it was first recorded.
	closedS    uint32
	exitCode   int32
	stateByte  uint8
	reason     uint8
	resultLost bool
	// An expired record is kept only while its key is, and in case its result comes late. To every reader it is gone.
	expired bool
	// expiryNoted is set once the store's notes say that it has expired, which they must before any reader is told so.
	expiryNoted bool
	// An adopted record has only a witness's word for its run and key.
	adopted bool
	// A guessed loss is in the feed, but the sandbox may have read exited in an earlier life. So it has no status.
	guessed bool
	paused  bool
}

func (r *record) state() apiv1.State { return apiv1.State(r.stateByte) }

// gone reports whether a sandbox with no record has had one, or never will.
func (inc *incarnation) gone(seq uint64) bool { return seq < inc.Last.Settled || inc.Counted.Has(seq) }

// recordFor finds or adds a sandbox's record. It returns nil if the record has been and gone.
func (s *State) recordFor(inc *incarnation, c *nodev1.Change) *record {
	if r, found := inc.search(c.Seq); found {
		return r
	}
	wasAbandoned := inc.takeAbandoned(c.Seq)
	if !wasAbandoned && inc.gone(c.Seq) {
		return nil
	}
	run := s.runNamed(c.Run)
	run.Records++
	r := inc.records.insert(record{
		seq: c.Seq, key: sandbox.KeyFrom(c.Key), specHash: c.SpecHash, run: run.Number,
		stateByte: uint8(apiv1.State_accepted), expired: inc.expiredEarlier(c.Seq),
	})
	if !r.expired {
		inc.keepLabels(c)
	}
	if !r.expired && s.head.Upgraded {
		r.closedS, r.offset = uint32(s.steadyMs()/1000)+1, uint32(s.head.Entries)
	}
	return r
}

func (inc *incarnation) keepLabels(c *nodev1.Change) {
	if len(c.Labels) == 0 {
		return
	}
	if inc.labels == nil {
		inc.labels = map[uint64][]byte{}
	}
	inc.labels[c.Seq], _ = (&ledgerv1.Labels{Labels: c.Labels}).MarshalVT() // it cannot fail
}

func (inc *incarnation) hasLabel(r *record, name string) bool {
	if !bytes.Contains(inc.labels[r.seq], []byte(name)) { // which spares most records the decoding
		return false
	}
	_, has := inc.labelsOf(r)[name]
	return has
}

func (inc *incarnation) labelsOf(r *record) map[string]string { return decodeLabels(inc.labels[r.seq]) }

func decodeLabels(encoded []byte) map[string]string {
	var labels ledgerv1.Labels
	_ = labels.UnmarshalVT(encoded) // keepLabels encoded them
	return labels.Labels
}

// move makes every change of a sandbox's state, and only ever forward.
func (s *State) move(r *record, to apiv1.State) bool {
	from := r.state()
	if from >= apiv1.State_exited || to <= from || to > apiv1.State_lost {
		return false
	}
	r.stateByte = uint8(to)
	if to >= apiv1.State_exited && r.segment == 0 {
		r.offset = 0
	}
	if to == apiv1.State_lost {
		r.closedS = s.clockS()
	}
	for _, counts := range [...]*apiv1.Counts{s.head.Counts, s.runsByNumber[r.run].Counts} {
		if from == apiv1.State_running {
			counts.Running--
		}
		switch to {
		case apiv1.State_running:
			counts.Running++
		case apiv1.State_exited:
			counts.Exited++
		case apiv1.State_lost:
			counts.Lost++
		}
	}
	return true
}

// step applies what a worker says of one sandbox. An incarnation that has ended can no longer say
// how its sandboxes ended, since they have already read lost.
func (s *State) step(inc *incarnation, c *nodev1.Change) *record {
	if c.GetState() < apiv1.State_running || c.GetState() > apiv1.State_lost {
		return nil
	}
	if inc.isAbandoned(c.Seq) { // it has already read lost
		return nil
	}
	r := s.recordFor(inc, c)
	switch {
	case r == nil:
	case inc.closed() && !inc.Exited.Has(c.Seq):
		s.moveToLost(inc, r)
	case c.State == apiv1.State_lost:
		if r.state() < apiv1.State_exited {
			s.lose(inc, r)
			r.keepEviction(c.Eviction)
			r.keepNotice(c.Notice)
		}
	case c.State == apiv1.State_exited:
		s.exit(inc, r, c)
	default:
		s.move(r, c.State)
		r.paused = c.Paused
	}
	return r
}

func (s *State) exit(inc *incarnation, r *record, c *nodev1.Change) {
	if r.guessed {
		s.takeBack(r)
		inc.UnnotedLosses.Remove(r.seq)
	}
	if s.move(r, apiv1.State_exited) {
		r.exitCode, r.reason = c.ExitCode, uint8(c.Reason)
		s.head.Backlog++
		if !inc.Exited.Has(r.seq) {
			inc.UnnotedExits = inc.UnnotedExits.WithRecent(r.seq)
		}
	}
}

// takeBack undoes the end of a sandbox whose status nobody has been given.
func (s *State) takeBack(r *record) {
	for _, counts := range [...]*apiv1.Counts{s.head.Counts, s.runsByNumber[r.run].Counts} {
		if r.state() == apiv1.State_lost {
			counts.Lost--
		} else {
			counts.Exited--
		}
	}
	r.stateByte, r.guessed, r.exitCode, r.reason = uint8(apiv1.State_accepted), false, 0, 0
}

// mayHaveExited reports whether a sandbox with no known end may have read exited in an earlier life.
func (inc *incarnation) mayHaveExited(seq uint64) bool { return inc.InDoubt || inc.Exited.Has(seq) }

func (s *State) moveToLost(inc *incarnation, r *record) bool {
	if !s.move(r, apiv1.State_lost) {
		return false
	}
	r.guessed, inc.UnnotedLosses = inc.mayHaveExited(r.seq), inc.UnnotedLosses.WithRecent(r.seq)
	return true
}

func (s *State) lose(inc *incarnation, r *record) {
	if s.moveToLost(inc, r) {
		s.appendFeed(inc.number(), r, itemLost)
	}
}

// loseForSure is lose, for a sandbox that is known never to have read exited.
func (s *State) loseForSure(inc *incarnation, r *record) {
	s.lose(inc, r)
	if r.guessed && !inc.Exited.Has(r.seq) {
		r.guessed, inc.UnnotedLosses = false, inc.UnnotedLosses.WithRecent(r.seq)
	}
}

func (s *State) loseResult(inc *incarnation, r *record) {
	if r.awaitsResult() {
		r.resultLost, r.closedS = true, s.clockS()
		s.head.Backlog--
		inc.UnnotedLosses = inc.UnnotedLosses.WithRecent(r.seq)
		s.appendFeed(inc.number(), r, itemResultLost)
	}
}

// closed reports whether the feed has been told what became of the sandbox.
func (r *record) closed() bool {
	return r.segment != 0 || r.resultLost || r.state() == apiv1.State_lost
}

func (r *record) awaitsResult() bool {
	return r.state() == apiv1.State_exited && r.segment == 0 && !r.resultLost
}

func (s *State) id(inc *incarnation, r *record) sandbox.ID {
	return sandbox.ID{Cell: uint32(s.cfg.Cell), Incarnation: inc.number(), Seq: r.seq}
}

// clockS rounds up, and allows for one step of the clock that was really a leap.
func (s *State) clockS() uint32 { return uint32((s.steadyMs()+maxClockStep.Milliseconds())/1000) + 1 }

// find returns what became of a sandbox, with its incarnation and record if they are still kept.
func (s *State) find(id sandbox.ID) (nodev1.AuditResponse_Fate, *incarnation, *record) {
	if s.forgotten(id.Incarnation) {
		return nodev1.AuditResponse_ORPHANED, nil, nil
	}
	inc := s.incarnations[id.Incarnation]
	if inc == nil {
		return nodev1.AuditResponse_EXPIRED, nil, nil
	}
	switch r, found := inc.search(id.Seq); {
	case found && r.expired:
		return nodev1.AuditResponse_EXPIRED, inc, nil
	case found:
		return nodev1.AuditResponse_KEPT, inc, r
	case inc.isAbandoned(id.Seq):
		return nodev1.AuditResponse_ORPHANED, inc, nil
	case inc.gone(id.Seq) || inc.expiredEarlier(id.Seq):
		return nodev1.AuditResponse_EXPIRED, inc, nil
	case inc.Ended && !s.cloneMayRun(inc, id.Seq):
		return nodev1.AuditResponse_ORPHANED, inc, nil
	}
	return nodev1.AuditResponse_PENDING, inc, nil
}

// Audit says what became of each sandbox.
func (s *State) Audit(req *nodev1.AuditRequest) *nodev1.AuditResponse {
	resp := &nodev1.AuditResponse{RetentionMs: s.Retention().Milliseconds()}
	for i, id := range req.Ids {
		fate, inc, r := s.find(sandbox.IDOf(id))
		if inc != nil && i < len(req.Runs) && s.adoptedElsewhere(inc, adoption{id.GetSeq(), req.Runs[i]}) {
			fate = nodev1.AuditResponse_ORPHANED
		}
		if inc == nil && fate == nodev1.AuditResponse_EXPIRED && s.mayBeOfAnEarlierCell(id.GetIncarnation()) {
			fate = nodev1.AuditResponse_PENDING
		}
		keptFor := s.keptFor(fate, inc, r)
		if fate == nodev1.AuditResponse_EXPIRED && inc != nil {
			if expired, found := inc.search(id.GetSeq()); found && s.keyKeptFor(expired) > 0 {
				fate, keptFor = nodev1.AuditResponse_JUST_EXPIRED, s.keyKeptFor(expired)
			} else if left := s.earlierKeysKeptFor(); inc.Earlier && left > 0 {
				fate, keptFor = nodev1.AuditResponse_JUST_EXPIRED, left
			}
		}
		resp.Fates, resp.KeptForMs = append(resp.Fates, fate), append(resp.KeptForMs, keptFor.Milliseconds())
	}
	return resp
}

// keptFor is how much longer a sandbox is sure to be kept. It is negative only if this life saw the sandbox expire.
func (s *State) keptFor(fate nodev1.AuditResponse_Fate, inc *incarnation, r *record) time.Duration {
	switch {
	case fate == nodev1.AuditResponse_EXPIRED && inc != nil && inc.number() >= s.head.FirstIncarnation:
		return -time.Millisecond
	case fate != nodev1.AuditResponse_KEPT:
		return 0
	case !r.closed():
		return s.Retention()
	}
	// One that is closed is told apart by a time that is less than the retention.
	return min(max(0, s.Retention()-s.age(int64(r.closedS)*1000)), s.Retention()-time.Millisecond)
}

// Status reads one sandbox, and leaves its labels encoded.
func (s *State) Status(id sandbox.ID, now time.Time) *nodev1.Status {
	fate, inc, r := s.find(id)
	switch {
	case s.awaitsNews(fate, inc, id.Seq, r):
		return &nodev1.Status{Error: sandbox.Unavailable("cell %d has been repaired, and has yet to learn what became of %s", id.Cell, id)}
	case inc == nil && (id.Incarnation < s.head.FirstIncarnation || id.Incarnation >= s.head.NextIncarnation):
		return &nodev1.Status{Error: sandbox.NotFound("there is no sandbox %s", id)}
	}
	switch fate {
	case nodev1.AuditResponse_EXPIRED:
		return &nodev1.Status{Error: sandbox.Expired("sandbox %s finished more than %s ago", id, s.Retention())}
	case nodev1.AuditResponse_PENDING:
		r = &record{seq: id.Seq, stateByte: uint8(apiv1.State_accepted)}
	case nodev1.AuditResponse_ORPHANED:
		r = &record{seq: id.Seq, stateByte: uint8(apiv1.State_lost)}
	}
	if s.overdue(inc, r, now) {
		return &nodev1.Status{Error: sandbox.Unavailable("the ledger has yet to hear from the worker of %s or give it up", id), HeldUp: true}
	}
	status := &nodev1.Status{Sandbox: s.describe(inc, r, now), Labels: inc.labels[r.seq], Result: s.extent([]item{r.item(id.Incarnation, itemResult)})}
	if !inc.Ended {
		status.Address = inc.Worker.Address
		status.HeldUp = fate == nodev1.AuditResponse_PENDING && (inc.ChangesTaken < inc.Last.Number || inc.Last.BacklogMs > 0)
	}
	return status
}

// overdue reports whether a sandbox's state is too old to give out. It may have been fenced, and its verdict be late.
func (s *State) overdue(inc *incarnation, r *record, now time.Time) bool {
	return r.state() < apiv1.State_exited && s.publishedAge(inc, now) > timing.OverdueAfter
}

// Statuses answers a batch. It returns nil if a replica that caught up earlier could answer more of it.
func (s *State) Statuses(req *nodev1.StatusRequest, now time.Time) *nodev1.StatusResponse {
	resp := &nodev1.StatusResponse{}
	for _, id := range req.Ids {
		status := s.Status(sandbox.IDOf(id), now)
		if inc := s.liveIncarnation(id.Incarnation); inc != nil && status.Error.GetRetryable() {
			if !s.warm(now) {
				return nil
			}
			resp.VerdictNear = resp.VerdictNear || now.Sub(inc.renewedAt) > timing.VerdictNearAfter
		}
		resp.Statuses = append(resp.Statuses, status)
	}
	return resp
}

// stateOf is a record's state, unless the news of its start has overtaken the change that will bring that.
func (inc *incarnation) stateOf(r *record) apiv1.State {
	if r.state() == apiv1.State_accepted && inc.Last.Started.Has(r.seq) {
		return apiv1.State_running
	}
	return r.state()
}

// describe leaves out the labels.
func (s *State) describe(inc *incarnation, r *record, now time.Time) *apiv1.Sandbox {
	var exitCode *int32
	if r.state() == apiv1.State_exited {
		exitCode = new(r.exitCode)
	}
	return &apiv1.Sandbox{
		Id:           s.id(inc, r).String(),
		Worker:       inc.Worker.Name,
		State:        inc.stateOf(r),
		Stale:        r.state() < apiv1.State_exited && s.stale(inc, now),
		Run:          s.runName(r.run),
		ExitCode:     exitCode,
		Reason:       apiv1.Reason(r.reason),
		ResultStored: r.segment != 0 && !r.resultLost,
		ResultLost:   r.resultLost,
		Eviction:     r.eviction(),
		Notice:       r.notice(s.id(inc, r)),
		Paused:       r.paused && r.state() == apiv1.State_running,
	}
}

// Incarnations lists the numbers of all that are kept, in order.
func (s *State) Incarnations() []uint32 { return s.numbers.Keys() }
