package state

import (
	"slices"
	"time"

	"github.com/swarmbox/swarmbox/internal/timing"
	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A life that follows another asks everyone before it answers for the earlier one. That is its recovery:
//
//  1. It seats no witness until the last life's can decide nothing more (lastpanel.go). The new ones merge the old ones' maps.
//  2. Collectors index the store again (notes.go, reindex.go), and workers hand in their spools and the sandboxes that they lost.
//  3. Only then does it call anything lost. Until then an earlier incarnation is recovering, and its sandboxes get 503.
//     One that has notes does not wait for the old segments, which can take hours.
//  4. If a worker stays away or has lost its disk, or part of the store cannot be read, the incarnations that this bears on are in doubt. Their
//     sandboxes reach their feeds as lost, so that no reader waits for ever. But they may have read exited, so they still get 503.
//
// Every step follows from the log alone, so all replicas take it together, and a restart goes on from where it was.

const (
	// lastLifeEndsWithin is how long the last life's sandboxes take to be fenced. It is also time enough to publish
	// those that its witnesses decided before they stopped.
	lastLifeEndsWithin = timing.FenceWithin
	// absentWorkerWait is how long a new life waits for a worker before it tells the feeds that its sandboxes are lost.
	absentWorkerWait = deafWitnessGrace
	// listsWaitForNews bounds the wait for a worker that says it has more news. Lists then leave its earlier sandboxes out, and say stale.
	listsWaitForNews = 2 * absentWorkerWait
	// maxNewDirectories bounds the header. Beyond it, any worker's directory may be new.
	maxNewDirectories = 16 << 10
)

// beginRecovery is called when a life begins that is not the cell's first.
func (s *State) beginRecovery() {
	s.noteRunLost()
	last := s.head.Recovery // notes that this log has had are not read again
	s.head.Recovery = &ledgerv1.Recovery{BeganMs: s.steadyMs(), NotedPanels: last.GetNotedPanels(), NotedRetentionMs: last.GetNotedRetentionMs(), Suspects: last.GetSuspects()}
	s.head.Recovery.Pauses = s.pausesStamp()
	s.readPanel(s.panelToNote())
	for _, number := range s.Incarnations() {
		inc := s.incarnations[number]
		inc.Earlier, inc.Last.KillingRuns = true, nil
		if !inc.closed() {
			s.awaitNews(inc)
		}
	}
	s.live = nil
	clear(s.killing)
}

// awaitNews ends an earlier life's incarnation, and leaves it open what became of its sandboxes.
func (s *State) awaitNews(inc *incarnation) {
	inc.Ended, inc.EndedMs = true, s.steadyMs()
	r := s.head.Recovery
	inc.Recovering, inc.InDoubt = !r.Over, r.Over
	if r.Over {
		r.InDoubt = append(r.InDoubt, inc.number())
	} else {
		r.Recovering = append(r.Recovering, inc.number())
	}
}

// forgotten reports whether an incarnation may be an earlier life's, of which this one has yet to hear.
func (s *State) forgotten(number uint32) bool {
	ofThisLife := number >= s.head.LifeFirstIncarnation && number < s.head.NextIncarnation
	return s.head.Recovery != nil && number != 0 && !ofThisLife && s.incarnations[number] == nil
}

// recall records a forgotten incarnation as a worker's. The first to be named keeps it, unless notes name another.
func (s *State) recall(number uint32, worker string) {
	if inc := s.incarnations[number]; inc != nil && inc.Earlier && inc.Worker.Name == "" {
		inc.Worker = &nodev1.WorkerInfo{Name: worker, Incarnation: number}
	}
	if !s.forgotten(number) {
		return
	}
	inc := &incarnation{appliedAt: []time.Time{s.appliedAt}, Incarnation: &ledgerv1.Incarnation{
		Worker: &nodev1.WorkerInfo{Name: worker, Incarnation: number}, Earlier: true,
		Last: &nodev1.PublishRequest{}, Arrivals: []*ledgerv1.Arrival{{}},
	}}
	s.addIncarnation(inc)
	s.awaitNews(inc)
}

// hearOfLastLife takes what a worker that has just joined remembers.
func (s *State) hearOfLastLife(inc *incarnation, req *nodev1.JoinRequest) {
	r := s.head.Recovery
	if r == nil {
		return
	}
	s.recall(req.Previous, req.Worker.Name)
	exits := req.PreviousExits.GetIncarnations()
	for _, e := range exits[:min(len(exits), nodev1.MaxExitIncarnations)] {
		s.hearExits(req.Worker.Name, e.GetNumber(), e.GetSeqs())
	}
	s.hearSuspects(req)
	s.hearDirectory(req)
	inc.HasEarlierMap = req.HasMap && s.head.Panel.Inherits()
	if s.AwaitsFirstPanel() && len(req.LastPanel.GetSeats()) > 0 && req.LastPanel.Life != s.Life() {
		inc.LastPanel = req.LastPanel
	}
}

// hearExits keeps sandboxes that have read exited from reading lost, if neither their results nor their notes can be found.
func (s *State) hearExits(worker string, number uint32, exits *nodev1.SeqSet) {
	s.recall(number, worker)
	inc := s.incarnations[number]
	if inc == nil || !inc.Earlier || inc.closed() || inc.Worker.Name != worker || !exits.Valid() || len(exits.GetWords()) > nodev1.MaxExitWords {
		return
	}
	for seq := range exits.All() {
		inc.Exited = inc.Exited.WithRecent(seq)
	}
}

// hearDirectory notes whether a worker has the spool of its earlier incarnations. Without it, an exit that was read and never
// noted has left no trace, and looks like a loss.
func (s *State) hearDirectory(req *nodev1.JoinRequest) {
	r, previous := s.head.Recovery, s.incarnations[req.Previous]
	switch i, known := slices.BinarySearch(r.NewDirectories, req.Worker.Name); {
	case req.NewDirectory && !known && len(r.NewDirectories) < maxNewDirectories:
		r.NewDirectories = slices.Insert(r.NewDirectories, i, req.Worker.Name)
	case known && previous != nil && previous.Earlier: // its old directory is back
		r.NewDirectories = slices.Delete(r.NewDirectories, i, i+1)
	}
}

func (s *State) hasNewDirectory(worker string) bool {
	r := s.head.Recovery
	_, found := slices.BinarySearch(r.NewDirectories, worker)
	return found || len(r.NewDirectories) == maxNewDirectories
}

// advanceRecovery takes whatever steps have become possible. It follows each entry of the log.
func (s *State) advanceRecovery() {
	r := s.head.Recovery
	if r == nil {
		return
	}
	if s.head.Panel.Inherits() {
		s.listEarlierMaps()
	}
	if s.AwaitsFirstPanel() {
		s.followLastWitnesses()
	}
	if (!r.Over || len(r.InDoubt) > 0) && (r.Indexed || r.RecentRead) && !s.lastLifeMayRun() {
		s.closeRecovered()
	}
	if r.Over && s.age(r.BeganMs) > keptWholeFor {
		for _, number := range r.InDoubt {
			s.closeEarlier(s.incarnations[number], false)
		}
		s.head.Recovery = nil
	}
}

// lastLifeMayRun reports whether a sandbox of an earlier life may still be alive.
func (s *State) lastLifeMayRun() bool {
	return s.head.Recovery != nil && s.age(s.head.Recovery.BeganMs) < lastLifeEndsWithin
}

// earlierKeysKeptFor is keyKeptFor for a sandbox of an earlier life, which may have expired just as that ended.
func (s *State) earlierKeysKeptFor() time.Duration {
	if s.head.Recovery == nil {
		return 0
	}
	return timing.KeyKept - s.age(s.head.Recovery.BeganMs)
}

// listEarlierMaps tells the first witnesses which live workers have a map of an earlier life.
func (s *State) listEarlierMaps() {
	var holders []*nodev1.Seat
	for _, inc := range s.live {
		if inc.HasEarlierMap {
			holders = append(holders, &nodev1.Seat{Name: inc.Worker.Name, Address: inc.Worker.Address, Boot: inc.Worker.Boot})
		}
	}
	if !slices.EqualFunc(holders, s.head.Panel.EarlierMaps, (*nodev1.Seat).SameProcess) {
		s.head.Panel = s.head.Panel.CloneVT()
		s.head.Panel.EarlierMaps = holders
	}
}

// closeRecovered gives up the sandboxes of each recovering incarnation of which no more news can be expected.
func (s *State) closeRecovered() {
	r := s.head.Recovery
	waitedOut := s.age(r.BeganMs) >= absentWorkerWait
	hasNews, anyHasNews := map[string]bool{}, false // by the name of each live worker
	for _, inc := range s.live {
		hasNews[inc.Worker.Name] = inc.Last.Number == 0 || inc.Last.EarlierNews
		anyHasNews = anyHasNews || hasNews[inc.Worker.Name]
	}
	sure := func(inc *incarnation) bool {
		news, back := hasNews[inc.Worker.Name]
		return s.hasReadAllOf(inc) && !news && (back && !s.hasNewDirectory(inc.Worker.Name) || inc.EndNoted)
	}
	r.InDoubt = slices.DeleteFunc(r.InDoubt, func(number uint32) bool {
		inc := s.incarnations[number]
		if sure(inc) {
			s.closeEarlier(inc, false)
		}
		return !inc.InDoubt
	})
	r.Recovering = slices.DeleteFunc(r.Recovering, func(number uint32) bool {
		inc := s.incarnations[number]
		news, back := hasNews[inc.Worker.Name]
		if news || !back && !inc.EndNoted && !waitedOut || !r.Indexed && !s.hasReadAllOf(inc) {
			return false
		}
		s.closeEarlier(inc, !sure(inc))
		if inc.InDoubt {
			r.InDoubt = append(r.InDoubt, number)
		}
		return true
	})
	r.Over = r.Over || r.Indexed && waitedOut && !anyHasNews && len(r.Recovering) == 0
}

func (s *State) closeEarlier(inc *incarnation, inDoubt bool) {
	inc.Recovering, inc.InDoubt, inc.EndedMs = false, inDoubt, s.steadyMs()
	s.closeRecords(inc)
}

// Recovering reports whether some sandbox of an earlier life may be missing from a list, or be listed as live.
func (s *State) Recovering() bool {
	r := s.head.Recovery
	return r != nil && (!r.Indexed && !r.RecentRead || len(r.Recovering) > 0 && s.age(r.BeganMs) < listsWaitForNews)
}

// MayLackKeys reports whether the store or a worker's spool may have keys of a home cell that neither this life's records nor
// the witnesses' maps do. A witness that copied the records now would give those keys second sandboxes.
func (s *State) MayLackKeys(home uint32) bool {
	r := s.head.Recovery
	if r == nil || home == uint32(s.cfg.Cell) && s.hasLastMaps() {
		return false
	}
	hasNews := func(inc *incarnation) bool { return inc.Last.EarlierNews }
	return !r.Indexed && !r.RecentRead || s.hasUnreadKeys() || s.age(r.RecentReadMs) < absentWorkerWait && slices.ContainsFunc(s.live, hasNews)
}

// hasUnreadKeys reports whether collectors have passed over a segment whose keys may still have to be kept.
func (s *State) hasUnreadKeys() bool {
	r := s.head.Recovery
	return r.GetIndexed() && !r.RecentRead && !r.AllRead && !r.UnreadKeysAbandoned && s.age(r.BeganMs) <= s.Retention()+deafWitnessGrace
}

// AbandonUnreadKeys returns the command that gives those keys up, or nil if there are none.
func (s *State) AbandonUnreadKeys() *ledgerv1.Command {
	if !s.hasUnreadKeys() {
		return nil
	}
	return &ledgerv1.Command{AbandonUnreadKeys: s.Life()}
}

func (s *State) abandonUnreadKeys(life uint64) {
	if life == s.Life() && s.hasUnreadKeys() {
		s.head.Recovery.UnreadKeysAbandoned = true
	}
}

// awaitsNews reports whether what find has returned may be contradicted by news of an earlier life.
func (s *State) awaitsNews(fate nodev1.AuditResponse_Fate, inc *incarnation, seq uint64, r *record) bool {
	recovery := s.head.Recovery
	switch {
	case recovery == nil || fate == nodev1.AuditResponse_EXPIRED:
		return false
	case inc == nil || inc.Earlier && !recovery.NotesRead:
		return true
	case r == nil && (inc.mayHaveExited(seq) || inc.leftNoTrace()) || r != nil && (r.guessed || s.mayHaveReadLost(inc, r)):
		return true
	case r != nil && r.segment != 0 && r.state() >= apiv1.State_exited:
		return false
	}
	return inc.Recovering || inc.Earlier && !recovery.Indexed && !s.hasReadAllOf(inc)
}

// leftNoTrace reports whether only the number of an earlier incarnation is known. Its sandboxes may have expired long ago.
func (inc *incarnation) leftNoTrace() bool {
	return inc.Earlier && len(inc.Secret) == 0 && len(inc.records) == 0 && inc.Counted.Empty()
}
