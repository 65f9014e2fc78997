package state

import (
	"cmp"
	"iter"
	"slices"

	"github.com/swarmbox/swarmbox/internal/sandbox"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Segments say how sandboxes exited. Only the ledger knows which were lost, which have expired, which have exited with no
// segment to show for it, whose each incarnation is, and who the witnesses are.
// So collectors copy that into the store as notes, which are kept as long as results are, and a new life reads those first.
// A loss does not expire until it has been noted, so either its witnesses or the store can always tell a new life of it.
// Nothing reads expired until that has been noted too.

const (
	// One set of notes has about so many bytes and so many numbers at most, which bounds the entry of the log that commits it.
	maxNotesBytes, maxNotedSeqs = 32 << 10, 64 << 10
	// Exits never stop coming, so they are noted only in every so many seconds: one, and another for each so many workers.
	workersPerNotedSecond = 100
	// An incarnation can outlive its notes, so they are renewed so many times in each result retention.
	renewalsPerRetention = 3
	// maxUnexpired bounds the exceptions in a renewed note: abandoned candidates, and sandboxes that have outlived later ones.
	maxUnexpired = 2 * keptAbandoned
)

// closed reports whether the ledger is sure that the incarnation has ended, and of which sandboxes it lost.
func (inc *incarnation) closed() bool { return inc.Ended && !inc.Recovering && !inc.InDoubt }

// expiredEarlier reports whether an earlier life has noted that a sandbox expired.
func (inc *incarnation) expiredEarlier(seq uint64) bool {
	return seq < inc.ExpiredBelow && !inc.Unexpired.Has(seq) || inc.Expired.Has(seq)
}

func (s *State) owesNote(inc *incarnation) bool {
	switch {
	case !inc.UnnotedLosses.Empty() || !inc.UnnotedExpiries.Empty():
		return true
	case !inc.UnnotedExits.Empty() && s.exitsAreDue(inc):
		return true
	case inc.closed() && !inc.EndNoted:
		return true
	}
	return s.renewalIsDue(inc)
}

// renewalIsDue holds for a new incarnation, and later for all of them at the same moments.
func (s *State) renewalIsDue(inc *incarnation) bool {
	everyMs := max(1000, s.ResultRetention().Milliseconds()/renewalsPerRetention)
	return inc.NotedMs == nil || *inc.NotedMs/everyMs != s.steadyMs()/everyMs
}

// exitsAreDue holds for all incarnations at the same moments, so that they share an object.
func (s *State) exitsAreDue(inc *incarnation) bool {
	everyMs := int64(1+len(s.live)/workersPerNotedSecond) * 1000
	return inc.GetNotedMs()/everyMs != s.steadyMs()/everyMs
}

// NotesDue reports whether DueNotes has anything.
func (s *State) NotesDue() bool {
	for _, inc := range s.incarnations {
		if s.owesNote(inc) {
			return true
		}
	}
	return s.owesMap() || s.owesPauses() || s.owesPanel() || s.owesRetentions() || s.head.DroppedUnnoted
}

// DueNotes returns as many of the notes that the store lacks as fit in one object. The incarnations that were noted longest ago
// get the room, or a slow store would never come to the last of them.
func (s *State) DueNotes() *nodev1.Notes {
	var owing []*incarnation
	s.numbers.Scan(func(number uint32) bool {
		if inc := s.incarnations[number]; s.owesNote(inc) {
			owing = append(owing, inc)
		}
		return true
	})
	slices.SortStableFunc(owing, func(a, b *incarnation) int { return cmp.Compare(a.GetNotedMs(), b.GetNotedMs()) })
	notes, room := &nodev1.Notes{}, noteRoom{maxNotesBytes, maxNotedSeqs}
	for _, inc := range owing {
		if !room.left() {
			break
		}
		notes.Incarnations = append(notes.Incarnations, s.noteOf(inc, &room))
	}
	slices.SortFunc(notes.Incarnations, func(a, b *nodev1.Notes_Incarnation) int { return cmp.Compare(a.Number, b.Number) })
	if s.owesPauses() {
		notes.Pauses = s.pausesToNote()
	}
	if s.owesMap() {
		notes.Map = s.head.Map
	}
	if len(notes.Incarnations) > 0 || s.owesPanel() || s.owesRetentions() || s.head.DroppedUnnoted {
		notes.Panel, notes.LatestDropped = s.panelToNote(), s.head.LatestDropped
		notes.RetentionMs, notes.ResultRetentionMs = s.Retention().Milliseconds(), s.ResultRetention().Milliseconds()
	}
	return notes
}

type noteRoom struct{ bytes, seqs int }

func (r *noteRoom) left() bool { return r.bytes > 0 && r.seqs > 0 }

func (s *State) noteOf(inc *incarnation, room *noteRoom) *nodev1.Notes_Incarnation {
	note := &nodev1.Notes_Incarnation{Number: inc.number(), Worker: inc.Worker.Name, Secret: inc.Secret}
	if s.renewalIsDue(inc) {
		note.ExpiredBelow, note.Unexpired = inc.expiredBelow(maxUnexpired)
		note.Expired, note.Exited = inc.expiredUnsettled(), inc.unexpiredExits()
	} else {
		note.ExpiredBelow, _ = inc.expiredBelow(0)
	}
	if inc.ExpiredBelow > note.ExpiredBelow { // this note will outlast those of the earlier life
		note.ExpiredBelow, note.Unexpired = inc.ExpiredBelow, inc.Unexpired.CloneVT()
	}
	if inc.Earlier && s.renewalIsDue(inc) {
		room.seqs -= s.repeatEarlier(inc, note)
	}
	s.noteForgotten(inc, note)
	room.bytes -= note.SizeVT()
	for seq := range inc.UnnotedLosses.All() {
		r := inc.records.get(seq)
		loss := &nodev1.Change{
			Seq: seq, Key: slices.Clone(r.key[:]), SpecHash: r.specHash, Run: s.runName(r.run), Labels: inc.labelsOf(r),
			State: r.state(), ExitCode: r.exitCode, Reason: apiv1.Reason(r.reason),
		}
		note.Losses = append(note.Losses, loss)
		if r.guessed {
			note.Guessed = note.Guessed.With(seq)
		}
		room.bytes -= loss.SizeVT()
		if !room.left() {
			return note
		}
	}
	note.Expired, note.Exited = room.take(note.Expired, inc.UnnotedExpiries), room.take(note.Exited, inc.UnnotedExits)
	note.Ended = inc.closed() && room.left()
	return note
}

// repeatEarlier adds to a renewal what is known of an earlier life's sandboxes that have no record, and returns how many
// it looked at.
func (s *State) repeatEarlier(inc *incarnation, note *nodev1.Notes_Incarnation) (looked int) {
	mark := note.ExpiredBelow
	for _, seqs := range [...]iter.Seq[uint64]{note.Unexpired.All(), inc.Expired.From(mark), inc.Counted.From(mark), inc.Exited.From(mark)} {
		for seq := range seqs {
			if len(note.Expired.GetWords())+len(note.Exited.GetWords()) >= 2*maxUnexpired {
				return looked
			}
			looked++
			fate, _, _ := s.find(sandbox.ID{Incarnation: inc.number(), Seq: seq})
			if fate == nodev1.AuditResponse_EXPIRED {
				note.Expired = note.Expired.With(seq)
			} else if inc.Exited.Has(seq) {
				note.Exited = note.Exited.With(seq)
			}
		}
	}
	return looked
}

// take adds as much of a set to another as there is room for.
func (r *noteRoom) take(taken, set *nodev1.SeqSet) *nodev1.SeqSet {
	for seq := range set.All() {
		if r.seqs <= 0 {
			break
		}
		taken = taken.With(seq)
		r.seqs--
	}
	r.bytes -= taken.SizeVT()
	return taken
}

// expiredBelow returns a number below which every sandbox reads expired, but for at most so many exceptions.
func (inc *incarnation) expiredBelow(most int) (below uint64, except *nodev1.SeqSet) {
	below = inc.Last.Settled
	var unexpired []uint64
	for _, records := range [...]*table{&inc.abandoned, &inc.records} {
		enough := len(unexpired) + most + 1
		for r := range records.all() {
			if r.seq >= below || len(unexpired) == enough {
				break
			}
			if !r.expired {
				unexpired = append(unexpired, r.seq)
			}
		}
	}
	slices.Sort(unexpired)
	if len(unexpired) > most {
		below, unexpired = unexpired[most], unexpired[:most]
	}
	for _, seq := range unexpired {
		except = except.With(seq)
	}
	return below, except
}

// expiredUnsettled returns the expired sandboxes that the settled mark has not passed. It never will, if the incarnation has ended.
func (inc *incarnation) expiredUnsettled() (expired *nodev1.SeqSet) {
	for r := range inc.records.from(inc.Last.Settled) {
		if len(expired.GetWords()) == maxUnexpired {
			break
		}
		if r.expired {
			expired = expired.With(r.seq)
		}
	}
	return expired
}

// unexpiredExits returns the sandboxes that still read exited. They outlast their first notes if results are kept for less long.
func (inc *incarnation) unexpiredExits() (exited *nodev1.SeqSet) {
	for r := range inc.records.all() {
		if len(exited.GetWords()) == maxUnexpired {
			break
		}
		if !r.expired && r.state() == apiv1.State_exited {
			exited = exited.With(r.seq)
		}
	}
	return exited
}

// noted is called once some notes are in the store. The state may have moved on since they were read.
func (s *State) noted(notes *nodev1.Notes) {
	if m := notes.GetMap(); m != nil {
		s.head.NotedMapVersion, s.head.MapNotedMs = m.Version, s.steadyMs()
	}
	if list := notes.GetPauses(); list != nil {
		s.head.NotedPauses, s.head.PausesNotedMs = &nodev1.Notes_Pauses{LatestOrder: list.LatestOrder, Version: list.Version}, s.steadyMs()
	}
	s.head.NotedRetentions = cmp.Or(retentionsIn(notes), s.head.NotedRetentions)
	if notes.GetPanel() != nil {
		s.head.NotedPanel = notes.Panel
	}
	if slices.EqualFunc(notes.GetLatestDropped(), s.head.LatestDropped, sameSegment) {
		s.head.DroppedUnnoted = false
	}
	for _, note := range notes.GetIncarnations() {
		inc := s.incarnations[note.GetNumber()]
		if inc == nil || !validNote(note) {
			continue
		}
		inc.NotedMs, inc.EndNoted = new(s.steadyMs()), inc.EndNoted || note.Ended && inc.closed()
		for _, loss := range note.Losses {
			if r := inc.records.get(loss.GetSeq()); r != nil && r.state() == loss.GetState() && r.guessed == note.Guessed.Has(r.seq) {
				inc.UnnotedLosses.Remove(r.seq)
			}
		}
		for seq := range note.Expired.All() {
			inc.UnnotedExpiries.Remove(seq)
			if r := inc.records.get(seq); r != nil {
				r.expiryNoted = true
				s.expireIfDue(inc, r)
			}
		}
		for seq := range note.Exited.All() {
			inc.UnnotedExits.Remove(seq)
		}
	}
}

func validNote(note *nodev1.Notes_Incarnation) bool {
	return note != nil && note.Guessed.Valid() && note.Expired.Valid() && note.Unexpired.Valid() && note.Exited.Valid() && !slices.Contains(note.Losses, nil)
}

func validSets(inc *ledgerv1.Incarnation) bool {
	return inc.Counted.Valid() && inc.Expired.Valid() && inc.UnnotedLosses.Valid() && inc.UnnotedExpiries.Valid() &&
		inc.Unexpired.Valid() && inc.Exited.Valid() && inc.UnnotedExits.Valid() &&
		inc.Unstored.Valid() && inc.LossesRead.Valid() && inc.Withheld.Valid() && inc.Last.GetStarted().Valid()
}

// readNotes takes those of an earlier life, in any order.
func (s *State) readNotes(notes *nodev1.Notes) {
	s.readPanel(notes.GetPanel())
	s.setMap(notes.GetMap())
	for _, segment := range notes.GetLatestDropped() {
		s.noteDropped(segment)
	}
	s.readRetentions(notes)
	s.readPauses(notes.GetPauses())
	for _, note := range notes.GetIncarnations() {
		s.recall(note.GetNumber(), note.GetWorker())
		inc := s.incarnations[note.GetNumber()]
		if inc == nil || !inc.Earlier || !validNote(note) {
			continue
		}
		if len(inc.Secret) == 0 && len(note.Secret) > 0 { // it is the word of the life that it joined, and outranks any worker's
			inc.Worker, inc.Secret = &nodev1.WorkerInfo{Name: note.Worker, Incarnation: note.Number}, note.Secret
		}
		inc.EndNoted = inc.EndNoted || note.Ended
		s.readExpiries(inc, note)
		s.readForgotten(inc, note)
		for seq := range note.Exited.All() {
			inc.Exited = inc.Exited.WithRecent(seq)
		}
		for _, loss := range note.Losses {
			s.readLoss(inc, loss, note.Guessed.Has(loss.Seq))
		}
	}
}

// readExpiries takes a sandbox as expired if any note says so.
func (s *State) readExpiries(inc *incarnation, note *nodev1.Notes_Incarnation) {
	expired := slices.Collect(note.Expired.All())
	for seq := range inc.Unexpired.All() {
		if seq >= note.ExpiredBelow {
			break
		}
		if !note.Unexpired.Has(seq) {
			expired = append(expired, seq)
		}
	}
	for seq := range note.Unexpired.All() {
		if seq >= inc.ExpiredBelow {
			inc.Unexpired = inc.Unexpired.With(seq)
		}
	}
	for r := range inc.records.from(inc.ExpiredBelow) {
		if r.seq >= note.ExpiredBelow {
			break
		}
		if !note.Unexpired.Has(r.seq) {
			s.markExpired(inc, r)
		}
	}
	inc.ExpiredBelow = max(inc.ExpiredBelow, note.ExpiredBelow)
	for _, seq := range expired {
		inc.Unexpired.Remove(seq)
		if !inc.expiredEarlier(seq) {
			inc.Expired = inc.Expired.WithRecent(seq)
		}
		if r := inc.records.get(seq); r != nil {
			s.markExpired(inc, r)
		}
	}
}

func (s *State) readLoss(inc *incarnation, loss *nodev1.Change, guessed bool) {
	r := s.recordFor(inc, loss)
	if r == nil {
		return
	}
	s.lossIsNoted(inc, r)
	switch {
	case guessed && inc.Recovering: // its result may yet come
		return
	case guessed:
		s.lose(inc, r)
		return
	case loss.State == apiv1.State_exited:
		s.exit(inc, r, loss)
		s.loseResult(inc, r)
	case r.state() == apiv1.State_exited && r.segment != 0 && !s.head.Recovery.NotesRead: // its result came late, and nobody has read it as exited
		s.takeBack(r)
		s.move(r, apiv1.State_lost)
	default:
		inc.Exited.Remove(r.seq) // a life that had yet to read this note may have noted an exit, which it gave to nobody
		s.loseForSure(inc, r)
	}
	if r.state() == loss.State {
		inc.UnnotedLosses.Remove(r.seq)
	}
}
