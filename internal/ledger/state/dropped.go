package state

import (
	"slices"

	nodev1 "github.com/swarmbox/swarmbox/proto/node/v1"
)

// A ledger that goes on from an old disk lists segments that the lost history has since expired and deleted. Their readers would
// wait for as long as the disk was old. So notes say how far each life's segments have expired, and the new life expires them too.

// maxDroppedLives bounds the header and the notes.
const maxDroppedLives = 16

func sameSegment(a, b *nodev1.Segment) bool { return nameOf(a) == nameOf(b) }

// wasDropped reports whether a segment has expired, or a later one of its life has.
func (s *State) wasDropped(segment *nodev1.Segment) bool {
	return slices.ContainsFunc(s.head.LatestDropped, func(latest *nodev1.Segment) bool {
		return latest.GetFolder() == segment.GetFolder() && latest.GetBornMs() >= segment.GetBornMs()
	})
}

// noteDropped leaves notes out. No feed refers to them, and each that expired would cause another.
func (s *State) noteDropped(segment *nodev1.Segment) {
	if segment == nil || segment.Notes || s.wasDropped(segment) {
		return
	}
	others := slices.DeleteFunc(slices.Clone(s.head.LatestDropped), func(latest *nodev1.Segment) bool { return latest.GetFolder() == segment.Folder })
	others = others[max(0, len(others)+1-maxDroppedLives):]
	s.head.LatestDropped, s.head.DroppedUnnoted = append(others, segment), true
}

// ageDroppedMarks makes the marks from before this life due to expire, as far as all of their segments have done so in another.
func (s *State) ageDroppedMarks() {
	h := s.head
	if h.Recovery == nil {
		return
	}
	lastDropped, firstKept := uint32(0), h.SegmentsDropped+1
	for _, stored := range h.Segments {
		if !stored.Name.GetNotes() && !stored.Revived {
			if !s.wasDropped(stored.Name) {
				break
			}
			lastDropped = firstKept
		}
		firstKept++
	}
	dueMs := s.steadyMs() - (s.keptResults() + segmentGrace).Milliseconds() - 1
	for _, mark := range h.Marks {
		if lastDropped == 0 || mark.GetSegments() >= firstKept || mark.GetAtMs() > h.Recovery.BeganMs {
			return
		}
		mark.AtMs = min(mark.AtMs, dueMs)
		if mark.Segments >= lastDropped { // a later mark may have losses that are not as old
			return
		}
	}
}
