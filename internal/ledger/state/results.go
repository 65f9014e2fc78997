package state

import (
	"slices"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// commitWindow is how long after its birth a segment can be committed. Past that, the log has
	// promised never to commit it, and it is safe to delete. A short result retention shortens it.
	commitWindow, minCommitWindow = 10 * time.Minute, 30 * time.Second
	// maxExtentBytes bounds a feed entry, unless one result is larger.
	maxExtentBytes = 4 << 20
)

type segmentName struct {
	bornMs        int64
	nonce, folder uint64
}

func nameOf(s *nodev1.Segment) segmentName {
	return segmentName{s.GetBornMs(), s.GetNonce(), s.GetFolder()}
}

// commit makes a segment's results visible. A sandbox's result counts only if no earlier commit
// has one for it: that is the exactly-once.
func (s *State) commit(req *nodev1.CommitRequest) {
	s.head.ImageStamp = max(s.head.ImageStamp, req.ImageStamp)
	if !slices.ContainsFunc(req.Entries, s.awaitsOwner) && s.keepSegment(req.Segment, req.Collector) {
		s.noted(req.Notes)
		s.feedResults(req.Entries, s.store)
	}
}

// feedResults appends those of the latest segment's results that store counts.
func (s *State) feedResults(entries []*nodev1.CommitRequest_Entry, store func(*nodev1.CommitRequest_Entry, uint32) *record) {
	var size uint32 // of the last feed entry, which adjacent results of its run extend
	for _, e := range entries {
		if e.Exit.GetState() == apiv1.State_exited {
			s.recall(e.Incarnation, e.Worker)
		}
		r := store(e, s.segmentCount())
		if r == nil {
			continue
		}
		kind := itemAdjacent
		if !s.followsTail(r) || size+r.size > maxExtentBytes {
			kind, size = itemResult, 0
		}
		size += r.size
		s.appendFeed(e.Incarnation, r, kind)
	}
}

// keepSegment gives a segment the next number. It returns false if the segment already has one, or its commit window has
// passed.
func (s *State) keepSegment(segment *nodev1.Segment, collector string) bool {
	if segment == nil || s.segments[nameOf(segment)] || s.uncommittable(segment) {
		return false
	}
	s.segments[nameOf(segment)] = true
	s.head.Segments = append(s.head.Segments, &ledgerv1.StoredSegment{Name: segment, Collector: collector})
	return true
}

func (s *State) segmentCount() uint32 { return s.head.SegmentsDropped + uint32(len(s.head.Segments)) }

func (s *State) tooOld(segment *nodev1.Segment) bool {
	return segment.GetBornMs() < max(s.head.CommitFromMs, s.head.ClockMs-commitWindow.Milliseconds())
}

func (s *State) uncommittable(segment *nodev1.Segment) bool {
	return segment.GetFolder() != s.head.Folder || s.tooOld(segment)
}

// OwnerOf returns the name of an incarnation's worker, or "" if that is unknown.
func (s *State) OwnerOf(number uint32) string {
	if inc := s.incarnations[number]; inc != nil {
		return inc.Worker.Name
	}
	return ""
}

// OwnersUnless returns nil if no worker has joined since a version.
func (s *State) OwnersUnless(version uint32) *nodev1.Owners {
	if version == s.head.NextIncarnation {
		return nil
	}
	owners := &nodev1.Owners{Version: s.head.NextIncarnation, Names: map[uint32]string{}}
	for _, inc := range s.live {
		owners.Names[inc.number()] = inc.Worker.Name
	}
	return owners
}

// shipper returns the incarnation that recorded an entry, or nil if the ledger does not know it as its worker's.
func (s *State) shipper(e *nodev1.CommitRequest_Entry) *incarnation {
	inc := s.incarnations[e.Incarnation]
	if inc == nil || e.Exit.GetState() != apiv1.State_exited {
		return nil
	}
	salvaged := e.Worker == "" && inc.Earlier // its segment's index was damaged
	if inc.Worker.Name != e.Worker && !salvaged {
		return nil
	}
	return inc
}

// store notes where a result is, and returns nil if it does not count.
func (s *State) store(e *nodev1.CommitRequest_Entry, segment uint32) *record {
	inc := s.shipper(e)
	if inc == nil {
		return nil
	}
	s.unbury(inc, e.Exit)
	r := s.step(inc, e.Exit) // a result can outrun the publish of its exit
	if r == nil || r.segment != 0 {
		return nil
	}
	if e.Damaged {
		if inc.Ended && !inc.Recovering { // nothing else may ever close it
			s.loseResult(inc, r)
		}
		return nil
	}
	if r.adopted {
		s.reclaim(inc, r, e.Exit)
	}
	if r.awaitsResult() {
		s.head.Backlog--
	}
	r.segment, r.offset, r.length, r.size = segment, e.Offset, e.Length, max(e.Size, e.Length)
	r.resultLost = false
	// An expired one would seem to have just expired, and its key may have another sandbox by now. Nor can notes be taken back.
	if !r.expired && !r.expiryNoted && !inc.UnnotedExpiries.Has(r.seq) {
		r.closedS = s.clockS()
	}
	s.head.Counts.Stored++
	s.runsByNumber[r.run].Counts.Stored++
	return r
}

// Committed answers a commit that has been applied. An entry that is not refused counts, or was counted before.
func (s *State) Committed(req *nodev1.CommitRequest) *nodev1.CommitResponse {
	// An earlier life's segment may have been indexed again while it was still being written, and so only in part.
	resp := &nodev1.CommitResponse{TooOld: !s.segments[nameOf(req.Segment)] || req.Segment.GetFolder() != s.head.Folder}
	resp.StoreProof, resp.Life = s.StoreProof(), s.Life()
	if len(req.Entries) > 0 || len(s.live) > 0 { // an idle ledger may be a restored one, whose latest disks will yet come back
		resp.Receipt = s.Receipt()
	}
	for i, e := range req.Entries {
		if s.shipper(e) == nil {
			resp.Refused = append(resp.Refused, uint32(i))
		}
	}
	return resp
}

// extent says where some adjacent results are, or returns nil if their segment is not kept.
func (s *State) extent(items []item) *nodev1.Extent {
	if items[0].segment <= s.head.SegmentsDropped {
		return nil
	}
	segment := s.head.Segments[items[0].segment-s.head.SegmentsDropped-1]
	e := &nodev1.Extent{Segment: segment.Name, Collector: segment.Collector, Offset: items[0].offset}
	for _, it := range items {
		e.Incarnations, e.Seqs, e.Lengths = append(e.Incarnations, it.incarnation), append(e.Seqs, it.seq), append(e.Lengths, it.length)
		e.Length, e.Size = e.Length+it.length, e.Size+it.size
	}
	return e
}

// Garbage returns the segments that nothing refers to, nor ever will. It returns an earlier life's only once
// that has been indexed in this life, and has expired.
func (s *State) Garbage(req *nodev1.Segments) *nodev1.Segments {
	garbage := &nodev1.Segments{}
	for _, segment := range req.Segments {
		name := nameOf(segment)
		if s.spent[name] || name.folder == s.head.Folder && !s.segments[name] && s.tooOld(segment) {
			garbage.Segments = append(garbage.Segments, segment)
		}
	}
	return garbage
}

// StoreProof returns what shows a collector that its store is not an old copy.
func (s *State) StoreProof() *nodev1.StoreProof {
	h := s.head
	proof := &nodev1.StoreProof{ImageStamp: h.ImageStamp, SegmentVersion: uint64(s.segmentCount()) + uint64(h.SegmentsDropped)}
	if n := len(h.Segments); n > 0 && h.Segments[n-1].Name.GetFolder() == h.Folder {
		proof.Segment = h.Segments[n-1].Name
	}
	return proof
}
