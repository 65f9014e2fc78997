package state

import (
	"cmp"
	"maps"
	"slices"
	"time"

	apiv1 "github.com/swarmbox/swarmbox/proto/api/v1"
	ledgerv1 "github.com/swarmbox/swarmbox/proto/ledger/v1"
	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

const (
	// commitWindow is how long after its birth a segment can be committed. Past that, the log has
	// promised never to commit it, and it is safe to delete.
	commitWindow = 10 * time.Minute
	// maxExtentBytes bounds a feed entry, unless one result is larger.
	maxExtentBytes = 4 << 20
	// maxFeedEntries bounds one page of a feed.
	maxFeedEntries = 10_000
)

type segmentName struct {
	bornMs int64
	nonce  uint64
}

func nameOf(s *nodev1.Segment) segmentName { return segmentName{s.GetBornMs(), s.GetNonce()} }

func (s *State) runNamed(name string) *ledgerv1.Run {
	run := s.runs[name]
	if run == nil {
		s.head.LastRun++
		run = &ledgerv1.Run{Number: s.head.LastRun, Name: name, Counts: &apiv1.Counts{}, Expired: s.head.FeedExpired}
		s.runs[name], s.runsByNumber[run.Number] = run, run
	}
	return run
}

// ListRuns counts the sandboxes of one run, or of all.
func (s *State) ListRuns(req *apiv1.ListRunsRequest) *apiv1.ListRunsResponse {
	names := []string{req.Run}
	if req.Run == "" {
		names = slices.Sorted(maps.Keys(s.runs))
	}
	resp := &apiv1.ListRunsResponse{}
	for _, name := range names {
		if run := s.runs[name]; run != nil {
			resp.Runs = append(resp.Runs, &apiv1.Run{Name: name, Counts: run.Counts.CloneVT()})
		}
	}
	return resp
}

func (s *State) appendFeed(r *record, entry *nodev1.FeedEntry) {
	s.head.FeedHead++
	entry.Position = s.head.FeedHead
	run := s.runsByNumber[r.run]
	run.Feed = append(run.Feed, &ledgerv1.FeedItem{Entry: entry, AtMs: s.steadyMs()})
}

// commit makes a segment's results visible. A sandbox's result counts only if no earlier commit
// has one for it: that is the exactly-once.
func (s *State) commit(req *nodev1.CommitRequest) {
	if req.Segment == nil || s.segments[nameOf(req.Segment)] || s.tooOld(req.Segment) {
		return
	}
	s.segments[nameOf(req.Segment)] = true
	s.head.Segments = append(s.head.Segments, &ledgerv1.StoredSegment{Name: req.Segment, Collector: req.Collector, AtMs: s.steadyMs()})
	number := s.head.SegmentsDropped + uint32(len(s.head.Segments))

	var open *nodev1.Extent // the last feed entry, while adjacent results of its run can extend it
	var openRun uint32
	for _, e := range req.Entries {
		r := s.store(e, number)
		switch {
		case r == nil:
		case open != nil && openRun == r.run && open.Offset+open.Length == e.Offset && open.Length+e.Length <= maxExtentBytes:
			open.Length += e.Length
		default:
			open, openRun = s.extent(r), r.run
			s.appendFeed(r, &nodev1.FeedEntry{Results: open})
		}
	}
}

func (s *State) tooOld(segment *nodev1.Segment) bool {
	return s.head.ClockMs-segment.GetBornMs() > commitWindow.Milliseconds()
}

// store notes where a result is, and returns nil if it does not count.
func (s *State) store(e *nodev1.CommitRequest_Entry, segment uint32) *record {
	inc := s.incarnations[e.Incarnation]
	if inc == nil || inc.Worker.Name != e.Worker || e.Exit.GetState() != apiv1.State_exited {
		return nil
	}
	r := s.step(inc, e.Exit) // a result can outrun the publish of its exit
	if r == nil || r.segment != 0 {
		return nil
	}
	if r.awaitsResult() {
		s.head.Backlog--
	}
	r.segment, r.offset, r.length, r.closedS = segment, e.Offset, e.Length, s.clockS()
	s.head.Counts.Stored++
	s.runsByNumber[r.run].Counts.Stored++
	return r
}

// Committed answers a commit that has been applied.
func (s *State) Committed(req *nodev1.CommitRequest) *nodev1.CommitResponse {
	return &nodev1.CommitResponse{TooOld: !s.segments[nameOf(req.Segment)]}
}

func (s *State) extent(r *record) *nodev1.Extent {
	if r.segment <= s.head.SegmentsDropped {
		return nil
	}
	segment := s.head.Segments[r.segment-s.head.SegmentsDropped-1]
	return &nodev1.Extent{Segment: segment.Name, Collector: segment.Collector, Offset: r.offset, Length: r.length}
}

// HasSegments reports whether any committed segment is still kept.
func (s *State) HasSegments() bool { return len(s.head.Segments) > 0 }

// Garbage picks out the segments that nothing refers to, nor ever will.
func (s *State) Garbage(req *nodev1.Segments) *nodev1.Segments {
	garbage := &nodev1.Segments{}
	for _, segment := range req.Segments {
		if !s.segments[nameOf(segment)] && s.tooOld(segment) {
			garbage.Segments = append(garbage.Segments, segment)
		}
	}
	return garbage
}

// FeedHead changes whenever any feed grows.
func (s *State) FeedHead() uint64 { return s.head.FeedHead }

// Feed returns a run's next entries.
func (s *State) Feed(req *nodev1.FeedRequest) *nodev1.FeedResponse {
	run, expired := s.runs[req.Run], s.head.FeedExpired
	if run != nil {
		expired = run.Expired
	}
	if req.After != 0 && req.After < expired {
		return &nodev1.FeedResponse{Position: req.After, Expired: true}
	}

	resp := &nodev1.FeedResponse{Position: max(req.After, s.head.FeedHead)}
	from, _ := slices.BinarySearchFunc(run.GetFeed(), req.After+1, func(item *ledgerv1.FeedItem, position uint64) int {
		return cmp.Compare(item.Entry.Position, position)
	})
	var size uint64
	for _, item := range run.GetFeed()[from:] {
		entry := item.Entry
		if req.Parts > 1 && part(entry.Position, req.Parts) != req.Part {
			continue
		}
		size += uint64(entry.Results.GetLength())
		if len(resp.Entries) == maxFeedEntries || len(resp.Entries) > 0 && size > uint64(req.MaxBytes) {
			resp.Position = entry.Position - 1
			break
		}
		resp.Entries = append(resp.Entries, entry)
	}
	return resp
}

// part scatters positions, since one run's often come at a regular stride.
func part(position uint64, parts uint32) uint32 {
	return uint32((position*0x9e3779b97f4a7c15)>>32) % parts
}
