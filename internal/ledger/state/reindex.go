package state

import (
	"time"

	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// Each life writes its segments under a folder of its own. A new life has collectors read those of the other folders, and commit
// them again. It may delete such a segment only after that, and after a whole result retention of its own.

// spentMemory is how long collectors have to delete an earlier life's expired segments. Any that are left then stay in the store.
const spentMemory = 24 * time.Hour

// NeedsReindex reports whether the store has yet to be indexed again in this life.
func (s *State) NeedsReindex() bool { return s.head.Recovery != nil && !s.head.Recovery.Indexed }

// AwaitsNotes reports whether a life that follows a loss has yet to read the store's notes, or give up on those that are damaged.
func (s *State) AwaitsNotes() bool { return s.NeedsReindex() && !s.head.Recovery.NotesRead }

// Unindexed returns those of the segments that are an earlier life's, and that this one has not been told of.
func (s *State) Unindexed(segments []*nodev1.Segment) *nodev1.Segments {
	unindexed := &nodev1.Segments{}
	for _, segment := range segments {
		if s.unindexed(segment) {
			unindexed.Segments = append(unindexed.Segments, segment)
		}
	}
	return unindexed
}

// unindexed holds for as long as late results are taken, since a segment may have been missing or unreadable at first.
func (s *State) unindexed(segment *nodev1.Segment) bool {
	name := nameOf(segment)
	return s.head.Recovery != nil && segment != nil && name.folder != s.head.Folder && !s.segments[name] && !s.spent[name]
}

// noteReindexed takes a collector's word on how much of the store it has read.
func (s *State) noteReindexed(req *nodev1.ReindexRequest) {
	if r := s.head.Recovery; r != nil && req.Life == s.Life() {
		if !r.RecentRead && !r.Indexed {
			r.RecentReadMs = s.steadyMs()
		}
		r.NotesRead = r.NotesRead || req.NotesRead || req.Done
		r.RecentRead = r.RecentRead || req.RecentRead && !r.RetentionGrew && r.NotedRetentionMs <= s.Retention().Milliseconds()
		r.Indexed = r.Indexed || req.DoneInPart || req.Done
		r.AllRead = r.AllRead || req.Done
	}
}

// awaitsOwner reports whether notes that have yet to be read may show a result to be a forgery. Its worker then ships it again.
func (s *State) awaitsOwner(e *nodev1.CommitRequest_Entry) bool {
	return s.notesMayName(e.GetIncarnation())
}

// notesMayName reports whether unread notes may say whose an incarnation is.
func (s *State) notesMayName(number uint32) bool {
	if !s.AwaitsNotes() {
		return false
	}
	inc := s.incarnations[number]
	return inc == nil || inc.Earlier && len(inc.Secret) == 0
}

// reindex is commit for a segment of an earlier life. That may have repeats, and results that were refused.
func (s *State) reindex(req *nodev1.CommitRequest) {
	if !s.unindexed(req.Segment) {
		return
	}
	s.segments[nameOf(req.Segment)] = true
	s.head.Segments = append(s.head.Segments, &ledgerv1.StoredSegment{Name: req.Segment, Revived: s.wasDropped(req.Segment)})
	s.readNotes(req.Notes)
	s.feedResults(req.Entries, func(e *nodev1.CommitRequest_Entry, segment uint32) *record {
		if inc := s.shipper(e); inc != nil && (s.outlived(req) || inc.expiredEarlier(e.Exit.Seq)) {
			return s.storeOutlived(inc, e, segment)
		}
		return s.store(e, segment)
	})
}

// storeOutlived is store for a result that is only to be in the feed. A day of records would not fit a ledger's memory.
func (s *State) storeOutlived(inc *incarnation, e *nodev1.CommitRequest_Entry, segment uint32) *record {
	if _, found := inc.search(e.Exit.Seq); found || e.Damaged || inc.gone(e.Exit.Seq) {
		return s.store(e, segment)
	}
	// The incarnation has lost its settled mark, so without this a repeat from a spool or a segment would count again.
	inc.Counted = inc.Counted.With(e.Exit.Seq)
	run := s.runNamed(e.Exit.Run)
	s.head.Counts.Exited++
	s.head.Counts.Stored++
	run.Counts.Exited++
	run.Counts.Stored++
	return &record{seq: e.Exit.Seq, run: run.Number, segment: segment, offset: e.Offset, length: e.Length, size: max(e.Size, e.Length)}
}

// noteSpent lets an expired segment be deleted, if it is an earlier life's.
func (s *State) noteSpent(segment *nodev1.Segment) {
	if segment.GetFolder() != s.head.Folder {
		s.spent[nameOf(segment)] = true
		s.head.Spent, s.head.SpentMs = append(s.head.Spent, segment), s.steadyMs()
	}
}

func (s *State) expireSpent() {
	if s.age(s.head.SpentMs) > spentMemory {
		s.head.Spent = nil
		clear(s.spent)
	}
}

// outlived reports whether a stored segment's results must have passed the retention of their records before the last life ended.
func (s *State) outlived(req *nodev1.CommitRequest) bool {
	return time.Duration(req.AgeMs)*time.Millisecond > s.Recent()
}

// Recent is how long before its life's last segment another may have been born, and still have results whose records were kept.
func (s *State) Recent() time.Duration { return s.Retention() + commitWindow }

// hasReadAllOf reports whether no unread segment can bear on an incarnation's statuses. Its notes say that those of old ones have expired.
func (s *State) hasReadAllOf(inc *incarnation) bool {
	return s.head.Recovery.AllRead || s.head.Recovery.RecentRead && len(inc.Secret) > 0
}
